# Blind set 2

A set stops measuring accuracy on unseen code once the detector has been changed in response to it. Set 2 was written without sight of the
detector, its tests or its documents on harms, and in another style than set 1: JSON documents, UUIDs, timestamps, audit rows, response
envelopes and many status codes. It has 103 correct flows, 30 bugs and 5 accepted races, all model-labelled.

## Audit of the labels

- Two runs with `--audit-only` and the scored run had no audit failure. In the first, every bug and accepted race violated its invariant in 4 of 4 trials.
- With `--serial`, which tries the script's order only, just `feebuffer` did harm. It races with its own job, which that mode does not serialize.
- Set 1 still passes its audit on the shared code. Only the package and import lines of its flows changed. It was not scored again.

## First score

`corpus/verify --set 2` on the detector of commit 8231545, one run, on a saturated 32-core machine. The replay queue drained.

**24 of 30 bugs found, and 2 false reports: 1 of 103 correct flows and 1 of 5 accepted races.**

Of 326 findings, 29 were confirmed, 251 refuted, 4 benign and 42 inconclusive. The inconclusive ones belong to 27 correct flows and the 6 missed bugs.

| False report | Flow | Verdict |
|---|---|---|
| `capture` (correct) | Two captures share an idempotency key, so the gateway charges once. Each logs its attempt | `high` `stale_check` for the second attempt row |
| `warninglog` (accepted) | A diagnostic row is logged twice within a 30 s suppression period | `high` `stale_check` for the second log row |

In both, the reported harm is an additional log row that only a listing endpoint reads.

| Miss | Bug | Reason for `inconclusive` |
|---|---|---|
| `pricecache` | A late cache fill makes checkout charge an old price for a day | The stale value "remains when the requests do not overlap". The serial audit saw no harm |
| `earlyeviction` | Eviction before commit caches a revoked role for 12 hours | The same |
| `contractedit` | The revision is compared only in Java, so a JSONB clause is lost | Both requests pass the check, and "the stores do not show it" |
| `walletsetup` | Get-or-create makes two wallet ids and orphans a deposit | No experiment shows whether the balance matters |
| `splitshipment` | Each transaction misses the other's parcel, so the order never completes | The recording lacks the purchase row that the skipped update would change |
| `recallindex` | A late index write lists a recalled product again | No experiment shows whether the index entry matters |

Three of the bugs found were only `low`: `remotestock` (lost goods receipt), `entitysave` (reverted marketing opt-out) and `feebuffer` (dropped fees).
Three accepted races were `low`, which is allowed: `articleviews`, `recentsearches` and `movingaverage`.

No handler, script or label changed after the score. One audit predicate did: `earlyeviction` now also accepts an empty cache, which the
reverse serial order leaves.
