# Verdicts while two collectors are absent

- **Found:** by models, from reading. A first replay without those collectors' reader examples already gave only an anomaly.
- **A report stayed:** Its second replay was dropped if no running collector knew a new reader, although an absent one might know the job that repairs the race. It now waits for them, for up to an hour.
- **An anomaly stayed:** It was replayed after their return only if that was its first retry. Each kept candidate now records whether its own last replay lacked examples, and is retried at most every two minutes while they are back.
- **Tests:** `ReplacedCollectorTest.recheckWaitsForTheCollectorsThatMayKnowARepair` and `proofIsReplayedAfterASecondAbsenceToo`.
