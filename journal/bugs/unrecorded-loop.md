# A loop that one request skipped made a serial order interleave

- **Found by:** one run of `SqlReplayIT` at a load average over 100, which refuted `REPEATED_QUERY`.
- **How it shows:** A request checks for a row, repeats one query three times and inserts. Delay the second request's check until the first has inserted. That flow was refuted in one run each on 085caa3b and on 5b1916c8, and was an anomaly without the loop.
- **Cause:** A repeated query counts as a spin unless the same actor's recording shows the loop ending. The second request never ran the loop. In the reference "B then A", B therefore stopped in its loop, A ran, and B then inserted. That reference has the duplicate row, so the harm matches it.
- **Fix:** A loop's recorded length bounds that site for every actor (`CounterpartsTest`). The flow with the delayed check is then an anomaly, in one run.
- **Second fix:** A loop that no recording shows still counted as a spin (`unrecordedloop` was `refuted`). In a serial order, a repetition now yields only to a later actor that has already started.
  An unstarted one holds no lock, and the same loop must end in the solo run anyway, so no bound is needed. The case is then `confirmed`, in one run. Parallel branches of one request still yield, since they cannot run alone.
- **Rejected:** Discarding a reference that was overtaken. It would leave the race `inconclusive` although its serial order can be run.
- **Test:** `SerialLoopsTest`, and the group `cleared/loops`.
