# The restores scenario

`bin/fault-test --scenario restores --decisions --delay-commands`, with seed 1, passes on idle cores and has failed on saturated ones.

## On 32 idle cores

| | With the two fixes below | On `eb2d260f` |
|---|---|---|
| Violations | 0 | 0 |
| Reports, and the slowest | 129, 34 s | 126, 36 s |
| Anomalies, and the slowest | 32, 46 s | 32, 59 s |
| Acknowledged decisions | 653 of 1,171 | 661 of 1,158 |
| Until a restored node was ready | 20 to 35 s | 18 to 35 s |

Each run took nine minutes and 6.6 cores on average. No build without the fixes ran there, so these runs do not show the fixes' effect. The simulation's tests do.

## On four saturated cores

The first two runs shared their cores with builds and other clusters, and the second more so.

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
- **Fixed, a wrong answer:** For 8 s, half a minute after the empty start, [windows were complete](bugs/emitters-missing-from-a-restored-roster.md) although running emitters had not reconnected. No false report followed.
- **Fixed, a loss:** Two probes got no finding between their writers. Both lay in time that [a backfill left out](bugs/backfill-omitted-waiting-anomalies.md).
- **Open, speed:** Anomalies were pending for up to 25 minutes behind ten probes per second. Posts go newest first, and two waited eight minutes. What delays readiness was not measured.

A third run, on `fcc82b30` without those two fixes, had 44 violations: 38 late findings, 3 nodes that were not ready after a merge, and 3 races without a finding of their own.
Those three came after the test's 1,024th path, from which all its races share their code sites. An earlier race's report counts four occurrences, which fits: a site with over eight key patterns has one signature for all.
The test reaches that path only if it runs for over 20 minutes.
