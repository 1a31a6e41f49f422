# Each minimization cost a warm sandbox

- **Found by:** a model, in the timeline of the 136-bug burst (T2, W19).
- **How it showed:** 647 replays made about 1,180 process starts for six services, and 15 bugs were not reproduced within 300 s.
- **Cause:** a worker opened an extra sandbox while another minimized a proof, and closed that warm one when it ended. A refutation without an anomaly then took 3.9 s instead of 1.1 s.
- **Fix:** the extra sandboxes stay until no job waits. See [the backlog's entry](../harmless-backlog.md#the-burst-of-shallow-bugs).
- **Test:** `SlotPoolTest`.
- **Cost:** during a backlog, a worker holds up to half as many sandboxes again while a quarter of its memory is available.
- **Still unknown:** whether this caused the earlier fall from 122 to 114 bugs. Those builds were not run again.
