# No oversell was proven if the Redis user may run no script

- **Found by:** a model tester, after [the event loop's case](event-loop-ttl.md).
- **How it showed:** With `ACL SETUSER default -@scripting`, an oversell by `GET` and `DECR` was an anomaly. The release confirmed it.
- **Cause:** The refused pre-image script of an unrelated `SET` stopped all probes for ten minutes, also the plain `PTTL`. The key's time to live stayed unknown, which now withholds the proof.
- **Fix:** A refused script stops only scripts. A refused `PTTL` stops both.
- **Test:** `PreImageSamplerTest.refusedScriptLeavesTheTtlProbes`, and the case `redis-without-scripts` of `cases/finds/clients`.
- **Cost:** Such a server gets the documented `PTTL` probes. A user without `PTTL` still gets only anomalies on keys whose time to live the requests do not set.
