# A message in a backlog counted as one without a consumer

- **Found by:** two model testers, with a Redis list (core-1, core-2) and with Kafka (messaging-3).
- **How it showed:** with a consumer 10 to 25 s behind, a race that it repairs was `confirmed`, and a double charge that it makes was an unposted anomaly.
- **Cause:** a candidate waited 5 s for a delivery, because most appends have no consumer, and then took the missing one for none.
- **Fix:** a candidate waits up to the horizon for a [known consumer](../known-consumers.md). A delivery that never comes is an omission, so nothing is cleared.
- **Tests:** `WaitingAssemblyTest`, `ConsumerDeclarationTest` and `KafkaRecordingTest`.
- **Cost:** a race is decided only once its messages are handled. If a consumer is down, or has been removed from a service that still runs,
  each candidate with such a message waits 60 s and cannot be refuted.
- **Still unknown:** a consumer that has never polled, a second Kafka group in one service, a second group of a Redis stream, and a Redis channel whose name has an id.
- **Seen again:** at a load average of 150, `LateConsumerIT`'s correct twin was reported. Its stored candidate lacked both deliveries, because production's consumer took its first message 6.5 s after the publish. That test is about a late consumer in the sandbox, and now waits until production's one polls.

## A consumer that has never had a message

- **Cause:** Only a delivery declared its destination. A loop that polls every 10 s, or a Kafka group in its first rebalance, was unknown during the first race.
- **Fix:** A Redis poll declares its keys when its reply reaches the loop, even an empty one. A Kafka consumer's first poll declares the topics that it subscribed to by name.
  A poll that could start no delivery, as in a reactive consumer, declares nothing, since each candidate would wait for it in vain.
- **Tests:** `PollCallTest` and `KafkaRecordingTest.firstPollOfALoopDeclaresItsTopicsBeforeAnyRecord`. No end-to-end case has such a consumer.
- **Cost:** A queue that a service polls only once, as to drain it at its start, makes later candidates wait for the horizon.
- **What no declaration can fix:** A consumer that has not yet polled has done nothing that an agent could record, so its queue equals an audit list. Only waiting for the horizon after every append and publish would cover it, which [delays each such report by 55 s](../known-consumers.md).
  If its repair then is a [later write](../later-repairs.md), the recheck should withdraw the report. That was not run.
- **Not built:** Declarations for Kafka's patterns and assigned partitions, and for RabbitMQ, whose routes a consumer learns only from a delivery.
