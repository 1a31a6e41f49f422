# The restores scenario

`bin/fault-test --scenario restores --decisions --delay-commands`, with seed 1, reached its checker twice. Both runs shared four cores with builds and other clusters, and the second more so. It has not run on idle cores.

| | First run | Second run, after the fixes below |
|---|---|---|
| Reports; acknowledged decisions | 311; 633 | 292; 362 |
| Lost decisions or reports, false reports, repeated commands, differing voters, reports without a bundle | 0 | 0 |
| Not ready two minutes after a restore | 3 | 6 |
| Shown after over five minutes, nearly all anomalies | 61 | 67 |
| Timely races that were only anomalies | 8 | 0 |
| Emitters with events left `pending` | 9 | 0 |
| Acknowledged conflicts without a finding | 1 | 2 |
| Reports that were posted twice | 0 | 5 |
| Seconds that were complete without a late batch | 0 | 5 |

- **Fixed after the first:** [The anomalies](bugs/generalized-endpoint.md), and [the pending events](bugs/slow-backup-merge.md). The missing finding came after the test's limit of 1,024 paths.
- **Fixed after the second, and not run again:** The new history had proven five races again, and posted them after the merge. A merge now marks such a variant as posted.
- **Open, a wrong answer:** For 8 s, half a minute after the empty start, windows were complete although running emitters had not reconnected. By reading, the empty roster lets a window complete before the logs' receipts name those emitters. No false report followed.
- **Open, unexplained:** One probe from 11 s before the crash never got a finding. The checker names another, although the final list has its `incomplete` finding.
- **Open, speed:** Anomalies were pending for up to 25 minutes behind ten probes per second. Posts go newest first, and two waited eight minutes. What delays readiness was not measured.
