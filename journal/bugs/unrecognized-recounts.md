# Three kinds of recount were not taken for repairs

- **Found by:** model testers (repairs-9 and speedups-2).
- **How it showed:** Each race was reported, although production had the right value seconds later. Each is now an anomaly that names its repairer.

| Case | Cause | Fix |
|---|---|---|
| `recounted-cancel` | A cancellation sets the stock from the number of orders. Only a write that had read the key could compensate | A plain write after a read of other data that the race wrote may compensate. A known amount must still reverse one request's |
| `sql-recount` | An assignment from a subquery is a read-modify-write to the classifier, so it was not blind | It is blind if that statement reads data that the race wrote |
| `next-repair` | The race's own endpoint never counted, and its latest example replaced the one that showed the recount | A plain write keeps the example with the most reads before it. The endpoint counts if that example finds a stored value and still reads a source, which the race wrote without reading it |

- **Tests:** `RepairingWritesTest.onlyAWriteThatMayUndoTheHarmOffsetsIt`, `PossibleRepairTest` and `ExampleServiceTest.writerKeepsTheExampleThatReadsMoreBeforeItsWrite`.
- **Rejected by reading:** Looking up the readers of each source. That costs a query for each proof, which fails above 512 readers. Counting a path that reads the source after a miss would hide the lost updates of every cached balance.

## Cost

A lookup returns writes, not the paths that led to them. So these real races are anomalies if the named write follows within `max_staleness`:

- A lost update whose endpoint sometimes reads its ledger for another purpose, at any later write by that endpoint.
- A lost update before a statement that derives the value from both itself and the ledger.
- An oversell in SQL before a plain write of its column by code that also reads the orders.

## What remains

An endpoint that repairs a value from memory alone shows no source, and is reported. So is one whose recount has never run, until it does.

## Recall

`bin/score-corpus --flows` is unchanged, but it does not run the worker. So the corpus's bugs whose recorded trials have a proof ran live, once, on four saturated cores of a shared machine.

| Set | Confirmed | Others |
|---|---|---|
| 1 | 19 of 20 | `listing` |
| 2 | 17 of 20 | `snapshotundo`, `pricecache`, `earlyeviction` |
| 3 | 14 of 16 | `dropshipbatch`, `tariffcache` |
| 4 | 25 of 26 | `sanctionscreen` |
| 5 | No result | Its queue had not drained after 10 minutes |
| 6 | 8 of 10 | `declineoverwrite`, `writebehind` |

None of the nine has a later write or a loss as its reason. `snapshotundo` and `declineoverwrite` were [anomalies before](../later-repairs.md#results). Six of the others lacked a recorded order, overlap or value, and were not run again.

**`earlyeviction` was `benign`**, although production violated its invariant once. The reason was that its reader "detects that the key is out of date". Alone, it was confirmed twice with these fixes and once without.
The cause was [a field of the stale copy that was right](stale-document-with-a-right-field.md).
