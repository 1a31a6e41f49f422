# A double charge that is queued during the upgrade stays an anomaly

- **Found:** by the model tester of upgrades. An unrefunded double charge waited 130 s in the queue of a `16e159c7` controller, and the upgraded worker made it an anomaly.
- **Cause:** Only a controller with state format 5 searches for refunds while a job waits. After 105 s the collectors have deleted the calls of that time.
- **Why it is open:** While the job waits, only programs of the earlier release hold it and the log, so no change to this one can save the calls. Reporting the charge without them is the false report of a refunded duplicate that `16e159c7` gave.
  The anomaly states the reason, and the changelog has an upgrade step.
- **Case:** `open/operator/charge-queued-in-upgrade`.
