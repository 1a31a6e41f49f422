# Reactive and coroutine workers are unseen, and their service counts as watched

- **Found by** a model tester of the connectors.
- **Shown by** a `StreamReceiver` or a repeated `BRPOP`, and by workers behind `select` or a `DROP_OLDEST` channel. Each lost an update in every round, under "No alerts".
- **Cause.** Only some sinks and channels marked a worker as fed by requests.
- **Fix.** A background subscription that polls a queue counts as such a worker. So do `onReceive`, `tryReceive`, `onSend`, conflated and broadcast channels, and `StateFlow`.
- **Test.** `AsyncBranchTest` and `CoroutinesIT`.
- **Cost.** These races still have no finding. The service is now "not watched", with an alert, and a replay that meets such an operation is `inconclusive`.
