# Blind set 1: first score

`corpus` was written without sight of the detector, its tests or its rules. It has 100 correct flows, 30 bugs and 6 accepted
races, all model-labelled. Only the gateway's endpoints are declared.

The audit passed on its first run without Raceproof, and again in the scored run: every bug did harm and no correct flow did. No
flow or label changed after a verdict.

## Score at commit 16f1848

One run on a shared 32-core machine with a load average of 60. Its 629 replays ended about 85 s after the traffic.

| Measure | Result |
|---|---|
| Bugs confirmed | 27 of 30 (20 high, 7 low) |
| Correct flows reported | 1 of 100 (high) |
| Accepted races reported as high | 0 of 6 (4 low) |
| Findings | 33 confirmed, 19 inconclusive, 6 benign, 214 refuted |

| Flow | Verdict | Cause |
|---|---|---|
| `attempts` | False report, high `stale_check` | Two retries each log a real gateway attempt, and one idempotency key deduplicates the charge. The second log row, which a page counts, is taken for the harm |
| `manifest` | Miss, inconclusive | A job's LRANGE and DEL drop a message. The loss is reproduced, but the same job "may repair that and did not reach the key in the sandbox" |
| `upsell` | Miss, inconclusive | An item added during payment is never charged. The total ends as 140 instead of 100, and "no experiment shows whether that matters" |
| `metering` | Miss, inconclusive | A blanket UPDATE marks uncharged usage as billed, and "no experiment shows whether that matters" |

The low bugs are `cashback` (a lost wallet credit), `contact` (a reverted fraud block), `quotation` (a wrong order total), `basket`,
`fulfilment`, `pricetag` and `listing`. `fulfilment` has two reports.

Of the 19 inconclusive findings, 3 are the misses, 1 is on an accepted race and 15 are on correct flows. Seven of those 15 say
that the recording does not show a column of a row, which an INSERT had left at its default.

## Errors in the scorer

Both were fixed, and the score above comes from the same run's saved findings.

- It took `replay_queue` for a number and so never saw it drain. The run was stopped after 24 s with an empty queue.
- It matched a flow's name anywhere in a resource. A low report on the accepted `recentsearches:history:*` therefore also counted
  against the correct flow `history`, which gave 2 false reports. It now matches only the prefix.

## Limits

The flows share one set of plumbing, and most are a few statements long. Their variety is in the concurrency patterns, not in the libraries.
