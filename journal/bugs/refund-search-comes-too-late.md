# A real double charge stayed an anomaly, because its search for refunds came too late

- **Found by:** three model testers, in the [fix of the expired log](expired-refund.md). `16e159c7` reported these races.

  | How it showed | Cause | Fix |
  |---|---|---|
  | A charge before a failed version check waited four minutes in the queue | Only suspicious classes were searched early, and a lost compare-and-set looks harmless | The collector says whether the traces repeat a call to one route with a common id, and each such candidate is searched. Those without an anomaly come last, because equal amounts make many harmless checkouts look so |
  | The controllers were down for 150 s | Storing a candidate, or the first heartbeat, ended the log's pin before the leader had searched | A pin that is over 45 s old lasts 30 s longer in those two cases. The leader no longer pauses for 100 ms between due searches |
  | A charge was queued during an upgrade | Only format 5 searches early | The upgrade adds the searches of queued jobs and pending rechecks |

- **A fourth find:** A worker's pause made a recheck inconclusive, which ended it, and a refunded duplicate stayed a report. The stored search now decides that case, and any other inconclusive recheck is repeated twice.
- **Seen at full size:** A generated candidate whose call could not be decoded made its search fail every 5 s for 20 minutes. Such a search now ends without a result (`RecheckTest.searchOfAMalformedCandidateIsNotRepeated`).
- **What failed:** Delaying every large deletion of the log by 12 s. It also kept the log of a class that had expired, which `RetentionTest` forbids, and gave little time.
- **Cost:** After an outage, or a late candidate with a repeated call, the log shrinks 30 s later.
- **Still open:** A job that waits for over 105 s before the switch to format 5 has no search, and its logs are gone. It is an anomaly until its race recurs. No fix is possible: `16e159c7` stores the same bytes for that job whether or not a refund followed, and has deleted the only record of one.
- **Tests:** `RecheckTest.repeatedCallWithoutAnAnomalyAndAJobFromFormat4GetTheirSearch` and `inconclusiveRecheckIsRepeatedTwice`, `WitnessLookupTest.callsOfOneRouteThatShareAnIdMayBeDuplicates`, `RetentionTest.logOutlastsAControllerOutageLongEnoughForASearch`.
