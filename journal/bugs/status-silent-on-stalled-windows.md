# `status` has no alert while no window is decided, and calls running nodes down

- **Found by** two model testers, at full size and with a proxy that delays the leader's replies by 2.2 s.
- **Shown by** 40,000 open windows without an alert, five running collectors that were `down`, and requests without an answer.
- **Cause.** No alert read the windows. A node was down after 4 s without a report, also when the leader itself had stalled. A status described all emitters under the state's lock,
  and each worker fetched one every 5 s to learn the collectors' addresses.
- **Fix.** An alert after 25 s without a decided window. Heartbeats renew a collector's report, and after a stall of the leader, nodes are `unknown` for 4 s.
  A status copies references under the lock, large ones are shared, and workers call `listNodes`.
- **Test.** `LeaderLoadTest`, and the case `missing-alert`.
- **Cost.** With 500 emitters or more, a status is up to 0.5 s old, and its event counts up to 5 s.
