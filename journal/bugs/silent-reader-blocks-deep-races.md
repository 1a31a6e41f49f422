# A silent instance that only reads a shared key leaves deep races `incomplete`

- **Found by:** a model tester, on `fcc82b30` (promises-3). It is open.
- **How it showed:** A `wallet` instance was cut off from the collectors for 28 s. A deep oversell, lost deposit and double charge were `incomplete`, and stayed so after it returned: six of six races in two runs.
  None of them calls `wallet` or contests one of its keys. They share only reads of `prices:*`, which nothing writes. If `wallet` never reads that pattern, all three are reported.
- **Cause (by reading):** `TraceCompleteness.judgeWindows` intersects every pattern of a trace with every pattern of the silent service, whether or not either has written it.
- **Why it is open:** No fix was tried. A service's patterns do not say which of them it writes, so one needs a change of the protocol. The silent instance's first write of a pattern could also be among its missing events.
- **Effect:** The verdict is open, not wrong, and a later occurrence is judged afresh. With a shared setting or catalog key, one silent instance blocks every deep checkout of that time.
- **Case:** `open/promises/silent-reader-of-shared-key`.
