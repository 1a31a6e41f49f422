# A proof ignored that production handled the message again

- **Found by:** a model tester, with correct Kafka consumers whose compare-and-set fails and is retried (messaging-1, messaging-2).
- **How it showed:** a `high` lost update, if Spring retried the listener from memory, or if the consumer closed without a commit and reconnected.
- **Cause:** only `seek` counted as a retry. The sandbox never repeated the record, and the witness gate looked only at the replayed traces.
- **Fix:** the gate rejects a proof if production delivered a replayed message again, more often than it was published, and that delivery wrote a blamed key.
  That rule alone is not enough: a retry from memory was no delivery, and a redelivery may come after the candidate is assembled. So the agent also records
  both retries as the publish that a `seek` is, and a retry from memory as a delivery. The candidate then waits for it. `seekToBeginning` is a retry in the sandbox too.
- **Tests:** `WitnessGateTest` and `KafkaRecordingTest`.
- **Cost:** a real race in a delivery that is retried in these ways is no report until an occurrence has no retry.
- **Still unknown:** a redelivery after a crash or a rebalance that comes after the assembly, and a plain loop that retries from memory after a poll.
