# A collector that had died long ago blocked replays at the next failure

- **Found:** in [a run with 42 collectors](../peak.md#the-real-number-of-nodes-with-one-live-cell). One was destroyed, and a zone was cut off 140 s later. For the whole outage, each replay that needed a reader failed with "only 27 of 41 answered", some after four minutes of work.
- **Cause:** Two collectors of different zones may hold both copies of an example, so workers wait 90 s for them and then mark every proof unwitnessed. A collector counted for a day, although the others had copied its examples within seconds. So any two deaths in one day turned all reports into anomalies.
- **Options:** A timeout would presume the repair, and a slow repair is no evidence. The leader's memory does not survive a zone's loss. A worker cannot tell two successive failures from one of two collectors, because it lists the nodes only for a lookup.
- **Fix:** Each collector reports the map epoch of its last repair. When all have repaired under the current map, and the absent ones are one zone or one machine, the leader commits `MarkReplaced`. Workers then no longer ask them. The mark ends when the collector rejoins.
- **Test:** `ReplacedCollectorTest`, and the case `drained-collectors`, which had been a known issue.
- **What remains:** Two collectors of different zones that fail within one repair still count. So does any absent collector while another runs `16e159c7`.
- **A second bug,** found by a model tester with the case `two-absent-collectors`: such an anomaly stayed one after the collectors had returned, although its reason said to start them. The leader now replays it once fewer than two are absent. `ReplacedCollectorTest.proofThatLackedExamplesIsReplayedOnceTheirHoldersReturn` shows that.
