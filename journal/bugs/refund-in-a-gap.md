# Other refunds that a lookup could not see

- **Found by:** a model, by reading, while it fixed [the expired log](expired-refund.md). Each left a refunded duplicate a `high` report.

  | The refund | Fix |
  |---|---|
  | Lay in a declared gap, or with an emitter that ended without sealing or stayed silent | The search records a gap, and the recheck makes the report an anomaly that says so |
  | Went to an instrumented callee. Such a call has no index entry, and often no body | The search reads the requests that this service has served, in all its batches |
  | Preceded four other calls with its id, as a lookup returns only the nearest four | The search reads further pages |
  | Got no reply | It counts, since it may have taken effect |

- **Whose gaps count:** Any emitter may call any host. But one service with a lasting gap, such as a kill switch, would then prevent every report of a duplicate in the fleet, although a service without the agent prevents none.
  The first rule counted a gap only if its service may access the contested key pattern, or if the logs have a call from it to that host. It failed the first real case, whose stateless reconciler made its only call inside the gap.
  The second counted every gap, unless its service also lost events 5 to 15 minutes before the race. A model that reviewed it saw that 400 services always have some gap, and that sampling is one in all of them, so no double charge would be reported.
  The third, which stands, asks three things of a loss:

  | Question | Source |
  |---|---|
  | Is it after this call's reply? | The controllers store each service's lossy seconds |
  | Can it include a call to a third party? | The emitter knows that of every event that it drops or samples out, and its gap says so. Crashes, the kill switch, hook failures and earlier agents are unknown |
  | Can this service call that host? | The roster keeps the hosts that each service has ever called, also by `GET` and also while sampled out. The catalog's settings, a shared key or queue, and unknown key patterns count too. This is the standard by which a silent emitter spoils windows |

- **Sampling:** A payment service calls its provider all the time, so its sampling gaps would still count. Calls to third parties other than `GET` are therefore exempt, up to 64 KiB/s for each emitter. Agents do not know the declarations, so the exemption cannot be limited to effects.
  Sending such a call from a request whose other events were skipped would leak a secret that only those name. So an endpoint that has made one builds all its events, and only then drops them. Its first call in a process is omitted, and makes the gap count.
  Sending hashes of a call's words instead was rejected: short hashes match by chance at 50 calls/s, and long ones reveal card numbers.
- **Formats:** No version rises. A callee is one of 256 destination ids, and a gap's statement is a destination id among its patterns, which earlier collectors ignore.
- **Cost:** A real double charge is only an anomaly until it recurs, if an instance of a possible caller is killed within `max_staleness`. Under sampling, endpoints with such calls save no agent CPU. Neither was measured at full size.
- **Open:** A service's first call to the host, if a crash or the kill switch loses it and nothing else links the two. A gap in the last 10 s before an outage of all controllers of 52 to 105 s is forgotten. Calls of `3e4ec1ee` agents to a third party are still sought in 512 batches.
- **Tests:** `RecheckTest.gapLeavesTheRefundUnknownOnlyIfItMayHideACallToTheProvider`, `EmitterSessionTest.samplingKeepsOutsideWritesUpToARateAndItsGapSaysSo`, `SampledOutTest`, `SealAggregatorTest`, `WitnessLookupTest`, `OffsettingCallTest`. The cases are `finds/history/refund-inside-gap` and `finds/history/unrelated-gap`.
