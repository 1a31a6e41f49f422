# A message in a backlog counted as one without a consumer

- **Found by:** two model testers, with a Redis list (core-1, core-2) and with Kafka (messaging-3).
- **How it showed:** with a consumer 10 to 25 s behind, a race that it repairs was `confirmed`, and a double charge that it makes was an unposted anomaly.
- **Cause:** a candidate waited 5 s for a delivery, because most appends have no consumer, and then took the missing one for none.
- **Fix:** a candidate waits up to the horizon for a [known consumer](../known-consumers.md). A delivery that never comes is an omission, so nothing is cleared.
- **Tests:** `WaitingAssemblyTest`, `ConsumerDeclarationTest` and `KafkaRecordingTest`.
- **Cost:** a race is decided only once its messages are handled. If a consumer is down, or has been removed from a service that still runs,
  each candidate with such a message waits 60 s and cannot be refuted.
- **Still unknown:** a consumer that has never had a message, a second Kafka group in one service, a second group of a Redis stream, and a Redis channel whose name has an id.
- **Seen again:** at a load average of 150, `LateConsumerIT`'s correct twin was reported. Its stored candidate lacked both deliveries, because production's consumer took its first message 6.5 s after the publish. That test is about a late consumer in the sandbox, and now waits until production's one polls.
