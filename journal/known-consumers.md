# How a collector knows that a message has a consumer

A candidate must wait for a [lagging consumer](bugs/lagging-consumer.md), but not for the appends that nobody consumes, such as those to an audit list.
The collector that assembles it stores only a share of the batches, so it needs the fleet's knowledge. The options were compared by reading the code; only the last was built.

| Option | Why not |
|---|---|
| Always wait for the horizon | Every race whose request appends to a list would be reported 55 s later |
| Look up earlier deliveries in the logs | They reach back 105 s, and a delivery is recorded when it ends. A quiet consumer with one slow task has none |
| Use the examples of consumers | Only two collectors hold each, and a site does not say whether it consumes a list or reads it |
| Give a delivery an access site without accesses | Collectors of the last release would scan each such batch for an example that never comes |
| **Declare the destination in the batch's message ids, and keep it among the roster's patterns** | Chosen |

The agent declares a destination when a delivery begins, and [when a loop polls](bugs/lagging-consumer.md#a-consumer-that-has-never-had-a-message). Its id has 40 fixed bits, so batches, receipts and the controller's state keep their formats, and older
nodes treat it as an id that nothing looks up or as a pattern that no key has. An assignment gains the list of all consumers, because it had the patterns only of the collector's own emitters.

A waiting assembly looks up only its messages, at most every 5 s, and its class is not offered again meanwhile. At most 1,024 wait, which is half of the room for waiting assemblies.
