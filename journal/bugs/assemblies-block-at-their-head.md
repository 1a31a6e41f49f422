# Waiting assemblies block new ones, and a rejected candidate is lost

- **Found by** the design review, and as a lead by the model tester of the limits.
- **Shown by** the tests below. In a tester's run, one long request held about 80 of a collector's 256 assemblies.
- **Cause.** An assembly in open windows counted against the limit, and at 320 the collector offered nothing. The traces of a request that went on always ended in open windows, which was checked before the timeout.
  Each round of the 5 s wait for a delivery fetched all traces again. A submission that failed with anything but an `IOException` was dropped with a log line.
- **Fix.** Up to 2,048 waiting assemblies do not count. A trace with events past the horizon is partial. The wait looks up only the messages, and fetches the traces once more at its end.
  A rejected candidate is submitted as incomplete without its traces, and its witness is offered again.
- **Test.** `WaitingAssemblyTest`.
- **Cost.** An assembly that has waited long for its windows is checked only once per second.
