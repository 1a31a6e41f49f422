# Stubs that depend on the order

## Problem

A stub's reply is right in the suspect run, which is production's. A proof also rests on the serial runs, and there the reply can be wrong although the call's arguments are the recorded ones:
the callee may have read a key that the other actor changes. Slicing calls such keys inert, and even a whole replay stubs a service that only increments a shared counter.
An [intermittent false report](bugs/sibling-counter-gate.md) showed it. Three cases then gave a `high` report on correct code, each in its only run:

| Case | What the stub hid |
|---|---|
| `deepwinnergate` | A sibling's rank, by which the caller refuses the second request |
| `deepflaggate` | The same as a boolean, with status 200. The proof was cut below the callers, so the sibling was not even in its bundle |
| `deepvalueguard` | A duplicate check that stores a loaded price, and so looks like a cache fill |

## Options

| Option | Result |
|---|---|
| Couple every shared counter | Rejected. Each hop of a checkout has one, so all services would run |
| Couple a counter whose result a reply contains | Rejected. It misses `deepflaggate`, and makes every allocator of order ids live |
| Refuse a proof if an actor fails alone | Rejected. It misses status 200, and loses true proofs instead of repairing their references |
| Make the handlers live when the plan is built | Rejected. Two unrelated checkouts always differ, so each refutation would start most services |
| Make them live just before a proof, if the actors' recorded paths differ and the handlers' replies or later work do too | Chosen |

Two actors that made the same calls and got the same decision have shown that either result leads the same way. That holds for nearly all true races between equal checkouts, so they start no further process.
The counter stays inert, so the search does not reverse it. A proof below a long chain needs its two runs through the callers whenever such a handler is omitted, now with that handler live.

With the change, the first two cases are anomalies that name the counter. The third's lost write is `refuted`, and its duplicate check is an anomaly. One run each.

## Flags that both requests missed

No recording shows what a hit does. Running each such fill once would be exact, but costs a process start for each cold cache on the way to a report. A cache exists to return its value, so only a fill whose handler does not return it is run.
A duplicate check that also returns the loaded value is still taken for a cache.

## Below a faulty caller

An oversell there rested on the caller passing the refusal on, and `deepmappedrefusal` is a correct flow whose caller does not. Such a proof is now an anomaly that names the caller as its gap.
The cost is every oversell and most double charges below a broken gateway, until it is repaired or the owner decides. A lost write, whose runs all answer alike, is still reported.

An unwatched hop that hides a refusal is the same kind of gap, and remains: it can never run, so withholding the proof would leave every oversell behind a proxy unreported.

## A true report that looked false

The fleet's `repeated-cancel/check-first` was reported inside deep checkouts. Four bundles, of it and of `repeated-create`, `confirmation` and `payment/idempotency-key`, each showed two charges where a serial order has one.
The finding was true: the flows accept a repeat only when it overlaps, and the checkout around them charged for each acceptance. Counting the accepted requests in contended and sequential trials of all flows found the same in `three-confirmations` and in accepted races such as the rate limits.
Their checkouts now go on after a refusal, so the flows keep their races and no charge depends on them. One idempotency key for both checkouts was rejected: the amount that is charged would then depend on the order.
