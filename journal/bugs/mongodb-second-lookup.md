# A MongoDB server that only the client's resolver knows is not recorded

- **Found by** a model tester of messaging. The list of [the agent's own I/O](../agent-own-io.md) had the same look-up as an unbounded wait.
- **Shown by** a client with its own `InetAddressResolver`: no command was recorded, and no alert was raised.
- **Cause.** The hook resolved the name again through the JVM, and its failure left the connection unrecorded.
- **Fix.** `StreamAddresses` takes the address from the driver's socket or channel.
- **Test.** `MongoClientIT`.
- **Cost.** None.
