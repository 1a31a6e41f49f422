# The context takes a Kafka record over its producer's limit

- **Found by** a model tester of messaging.
- **Shown by** records within about 55 bytes of a `max.request.size` of 64 KiB or less, which only the agent made the producer refuse.
- **Cause.** The header was left out only above a fixed 64 KiB.
- **Fix.** `Send` also compares the record's size with the producer's own limit. After a lead of the same tester, a send that is not recorded no longer leaves an object of the agent in the producer's buffer.
- **Test.** `SendTest`.
- **Cost.** Such a record's context does not cross an unwatched hop. A topic's smaller `max.message.bytes` is still unknown.
