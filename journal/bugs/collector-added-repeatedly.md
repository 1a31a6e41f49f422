# The leader logs "Added collector" several times for one start

- **Found by** a model tester at full size: 102 lines for 42 collectors.
- **Cause,** as far as the code shows. A first heartbeat that timed out was repeated while its `AddCollector` was being committed, and each repetition committed another. The state ignores those, so no further map resulted.
  A collector could also be expired while its heartbeat waited inside the leader. The run's logs were not checked for which of the two happened.
- **Fix.** A heartbeat waits for an admission of its collector that is in progress, and a collector with a running heartbeat is not silent.
- **Test.** `LeaderLoadTest.repeatedFirstHeartbeatAddsItsCollectorOnce` and `collectorThatWaitsForItsReplyIsNotExpired`.
