# Workflows as actors

## Problem

Shops check the stock at the order and decrement it at the payment. No two of the four requests need overlap, and the two decrements
commute, so 0.1.0 had either no witness or a refuted one. A check in a publisher with the write in its consumer failed likewise.

## Finding the earlier request

| Option | Verdict |
|---|---|
| Index the ids in responses | Collectors do not open payloads |
| Search the logs for the writer of each key that the payment reads | Logs have no index by key |
| The shard names the read-only traces before two writes at one site | Chosen: it already links a key's accesses |

The price is one more class for most written keys that also have readers, which is decided without a run if no workflow is found. On a
key with many reads between an order and its payment, the order is not among those named. A limit other than zero is in no class of its
own, so it is found only by sampling.

A wrong link would join a product page to a stranger's purchase, and the page's stale stock would be an anomaly. A returned value alone
is too weak, since a page returns the product's id. The link therefore also needs a record that the first request wrote and only this
side uses. Ids that the client chose were left out for the same reason: a user id is echoed by many unrelated requests.

To rebind an id, each occurrence of the old one is replaced in turn until the parsed request has the expected fields. That needs no
encoder, and leaves a quantity that equals the id alone.

## Parallel branches

The second actor used to be every branch forked after the first, and earlier branches always ran first. An earlier branch could then take
what the witness's two had both won. Making every branch an actor needs 325 references for five. Other branches now stay on the side where
they ended, and up to two overlapping ones become actors in a second plan.

## Order and clocks

Two sequential PUTs were once reported as reordered: raw clocks gave the issue order, and values gave the outside order. Two synchronous
requests now have no issue order, and where one exists, opposing uncertain edges are resolved in its direction.

On separate machines, three recurring races stayed undecided for clock uncertainty. There are three changes, tested by unit and not yet on
separate machines:

- Each collector reports its distance from the median, not the worst pair's. With equal links of latency L the bound grows from 3 L to
  4 L, but a peer with 50 L no longer affects the others.
- The shard chose the shortest conflict, which is the most ambiguous one. It now prefers margins of 20 ms.
- A run whose conflicts all have production's order, by certain times or by the values read, is feasible whatever else is in doubt.

## Results

`bin/fleet verify`, with no false report in any run:

| Rows | Seed | Oracle | Bugs found | Twins |
|---|---|---|---|---|
| 31-33, plain, before the queued order existed | 1 | 0.1.0's | 4 of 4 | 4 |
| 31-33, two copies | 3 | 0.1.0's | 10 of 10 | 10 |
| 31-33, RabbitMQ | 5 | Experiments | 5 of 5 | 5 |
| SQL rows, MariaDB | 2 | 0.1.0's | 11 of 12. The miss had a quantity near the epoch time, which that oracle masks | 20 |
| SQL rows, MariaDB | 4 | Experiments | 11 of 12 | 20 |

The miss on seed 4 was row 34: order 2 had the amount 2, so its id looked like the client's own. An id that the store allocated now counts
regardless, and that flow is confirmed. Its twin was not linked in that run either. It was in the next, and the cause is unknown.

The twins that accept both requests and refuse the second write later end as `benign` or `inconclusive`, not `refuted`: no serial order
leaves their unpaid order or extra delivery.

`bin/bench hot-key`, four seeds alternating with 0.1.0 on a busy machine, in thousands of accesses per CPU-second: 387 to 495 against 387
to 600 on one key, and 657 to 743 against 609 to 788 on Zipf keys. The noise exceeds any difference.
