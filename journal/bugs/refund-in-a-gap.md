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
  Now every gap counts, and that rule applies only to a service that also lost events 5 to 15 minutes before the race.
  The catalog's settings were no help: in the testers' shop, every service has the provider's port and none has its address.
- **Cost:** A real double charge is only an anomaly until it recurs, if a service samples or is killed within `max_staleness`. The leader reads the collectors' defects every 10 s.
- **Open:** The first call in 105 s by a service that has gaps regularly and shares no key pattern. A new leader knows only the gaps of the last 52 s. Calls of `3e4ec1ee` agents to a third party are still sought in 512 batches.
- **Tests:** `RecheckTest.gapLeavesTheRefundUnknownUnlessAnUnrelatedServiceAlwaysHasOne`, `WitnessLookupTest`, `OffsettingCallTest`. The case is `finds/history/refund-inside-gap`.
