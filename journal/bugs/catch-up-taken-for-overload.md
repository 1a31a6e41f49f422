# A catch-up after a zone's loss or return was taken for an overload

- **Found by:** [the fourth peak](../peak.md#the-fourth-peak) (peak-9 in [the list](../bug-status.md)).
- **How it showed:** 7 s after each of the two map changes, two to four of the collectors logged that their analysis was 10 to 12 s behind, and the fleet sampled out 56 million events. Their analysis threads were 43 to 69% busy in those five seconds, and under a third busy ten seconds later.
- **Cause:** The watermark stalls while a zone leaves or returns, so the shards start about 10 s behind. One measurement of 3 s then decided that they would never catch up. It fell into the garbage collections and compilations of the rebuild's start.
  By the code, it could also begin with the shuffle's short lag and end with the shards' long one, which looks like a growing backlog.
- **Fix:** Each of the two stages has its own series, the speed is measured over 9 s, and for 30 s after a map change only a backlog of over 30 s counts.
- **Tests:** `AnalysisLagTest`, and `AnalysisCostTest.slowStartOfACatchUpAfterAFailoverStartsNoSampling`.
- **Cost:** A real overload that begins with a map change is answered up to 30 s later. Its batches wait in the log meanwhile.
