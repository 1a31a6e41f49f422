# Wrong refutations in blind set 6

The first run of set 6 refuted four planted bugs and left two undecided. A public saga application
(belimm/n11-ecommerce-microservices) had a fifth wrong refutation. No cause lay in the schedule search.

| Flow | Cause | Change | Verdict afterwards |
|---|---|---|---|
| `publishorder` | The actors were two deliveries with one `SET` each, and either order is serial. The race lies between their publishers, which were joined only if they had read the contested key | Overwriting deliveries are also replayed with publishers whose writes conflict | `confirmed`, `high` |
| `shippingrefund` | The seed merged the targets of `WHERE parent_id = 7 AND amount = 1200` and `... amount = 1800` into one row, so one return was refused in every run | Two writes that require different values in a column which neither assigns have different rows, unless a unique key identifies the row | `confirmed`, `high` |
| `earlyrelease`, `inflightduplicate` | A request counted as refused if its path and answer differed from its solo run. Here the solo run is the refusal. The successful request was omitted from a reference, and its writes were ignored | A request that fails alone and succeeds in the suspect run stays in every reference | `inconclusive` |
| `partialwatch` | An increment under `WATCH` is a claim. Its computed previous value 0 differed from the absent value that was read, which looked like an unrecorded write | Claims share the increments' exemption | Wrongly `refuted`, see below |
| `partialwatch`, again | In this write skew, the signature of each key left the harm to the other's | A stale check is left to its checked key only if all actors write that key | `confirmed` |
| Saga: a cancel overtakes its order's payment | The sandbox's payment service failed with a message about gateway credentials before it charged, in every order | A recorded effect that no run reaches blocks a refutation | `inconclusive` |
| Saga, again | The issue order followed one message back, and the payment is two messages away from the order | Such a chain is an uncertain issue order if the later request carries a value that the first returned | Unit test only, since the first cause decides |
| `subqueryclaim` | The race lies between the subquery and the row lock of one statement, and the recording shows neither an id nor the second voucher | None | `inconclusive` |

## Options not taken

- Treating the successful request as accepted would enable the probes of `findDecisiveDifference`. It was not tried, because
  succeeding only after another request's first write is normal in correct sagas.
- A certain issue order across any chain of messages would order unrelated clients, such as one's compensation and another's
  reservation. The checker also requires the two publishes to be in issue order.

## Limits

- A service that reports a refusal with status 200 still hides the `earlyrelease` kind.
- Why the saga's sandbox lacked the credentials was not determined.

## Correct flows

One run each gave no false report on 9 related flows of set 6 and the 16 of fleet rows 3, 14, 15 and 18 (seed 1, 4 of 4 bugs found).
Of 8 related flows of set 4, `lensorder` was falsely reported as `low`, as in runs without these changes.
`corpus/recorded/set-6-orders.zst` keeps the trials of three of these bugs and two correct flows. Set 6 is no longer blind for them.
