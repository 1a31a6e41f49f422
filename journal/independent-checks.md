# Independent check of the changes since 3e4ec1ee

The tester is a model that had written none of the code. It followed the manual on real processes: three or four collectors, one sandbox worker,
and a Redis service written for the check. The builds were affbc9f4, 83bc6ad3 and that with the two fixes below. Each scenario ran once, without load on the service.

| Scenario | Result |
|---|---|
| Rolling upgrade from 3e4ec1ee with three reports and an inconclusive finding | All were kept, and the reports stayed reports without another post. Their bundles differed only in `occurrence_count`. The three old bundles reproduced |
| An anomaly found by a new worker under old controllers | `inconclusive`, then `anomaly` after the last restart |
| `decide bug`, with the leader killed at once; two restarts of all nodes | The decision and the findings survived. Each report was posted once, and no anomaly |
| `reporting` changed through all values and an invalid one | States followed within 5 s, with no repeated post. The invalid value raised an alert |
| Export and replay of an anomaly; `decisions` pasted into a CRLF file; 11 bad inputs to `decide` and its API | As documented |
| An accepted overbooking, then the same code with a stock decrement, and with a charge | A new anomaly, and a report |
| An accepted lost view count, then lost credits in the same code | **Hidden.** Fixed, see below |
| Tokens, codes and words of 12 or more letters that a response names after 7 to 130 s | No copy in the nodes' files, with zstd and gzip frames decompressed. The search did not decode base64 |
| Words of 10 and 11 letters, also in a fast request | **In clear.** Fixed, see below |
| A number of 5 digits | **In clear.** Listed in the [limits](../docs/limits.md) |
| Lost updates in requests of 7, 12 and 65 s, with balances up to 7,500,000 | All four were reported. One of 65 s is first `incomplete`, with the advice to check the collectors |
| A lost update across a hop that forwards only W3C headers | Reported |
| A hop that forwards nothing | `inconclusive`, and `status` named the hop |
| `redis-cli` writing a watched key | An alert within 25 s |
| Two watched services that wrote shared keys with 16 kinds of commands for 45 s | No alert of an unrecorded writer |
| Both nodes of a zone killed 0.6 s after a race | Reproduced 17 s later |

Not tested: SQL, brokers, the web UI, credentials, `decide undecided`, and withdrawals.

## A short word that is a whole value

A request read `birchraven` from Redis and returned it as `password`. The reply stayed in segments, examples and the report. The late pass replaces a word of under 12 letters only after
`:`, `/` or `=`, or in single quotes or brackets, because elsewhere it may be a column or a key's prefix. It works on encoded bytes, so it did not see that the word was a whole value.
`EncodedWords` now recognizes a RESP bulk string, a SQL value and a JSON member's value. Replacing every delimited word would also rewrite column names when a password is `password`.

## An acceptance that hid a proof

`POST /tally/7` with `views 1` lost an increment of `tally:views:7`, and the anomaly was accepted. The same endpoint then lost 1,000 of `tally:credits:7`, with a proof, and stayed `benign`.
A word that the request supplies becomes a wildcard, so both outcomes had the key `tally:*:*`. A hash field behaved alike.

| Option | Objection |
|---|---|
| Keep such words in the key | Each user name would be a new question |
| No acceptance of an anomaly covers a proof | The owner is asked again about the very data that was accepted |
| **Chosen:** a proof changes the shape only if a word became a wildcard | Two outcomes that both have a proof, or both lack one, still share a decision |

## Smaller faults that remain

- During a rolling upgrade, `decide` on a report says that it "has no reproduced outcome to decide", and not that the upgrade is unfinished.
- Under old controllers, an anomaly's reason reads "Is that a bug?. To decide it".
- `occurrence_count` rose by one without traffic when a restart replayed a witness. It missed the four races of the seconds before two nodes were killed.

## Slicing, shared signatures and credits

A second tester, also a model that had written none of the code, checked `740b2762` on real processes and repeated wrong answers on the code before slicing.
Its 29 model-labelled flows are `cases/verdicts/cases_sliced.py` and `cases_sharedcode.py`. Most cross six or seven Spring Boot services on Redis. Each ran once, with four racing pairs.

| Scenario | Result | Before slicing |
|---|---|---|
| A callee says "already exists" only in a response header, and the caller charges otherwise | **`refuted`.** Fixed | Reported |
| The same in a request header of the slice's outgoing call | **`refuted`.** Fixed | Reported |
| A sibling refuses duplicates by a stored document, with a lost update behind it | **Reported**, although the balance is a serial order's. Fixed: see [slicing](slicing.md) | An anomaly on the guard, and no report |
| A later `INCR` admits one request, and the other gets `200 {"ok":false}` | **Reported** as an oversell, also in one service. Fixed | The same |
| A copy of another service's `INCR` result, written in reverse order | **`refuted`.** The stub repeats its recorded numbers, so the reversed serial order equals the harm | The same |
| Appends of a counter's results in reverse order; equal writes that differ past a threshold | **`refuted`** | The same |
| A lost debit, an ignored compare-and-set, and three duplicate charges behind a fill | Reproduced | Not run |
| A check far from its limit; parallel trimmed lists | `inconclusive` | Not run |
| Ten flows with a far lock, gate, ignored refusal or repair | No report | Not run |
| Two of eight callers of one flag charge twice, after their shared signature was refuted | Reported | Not run in this form |
| Three collectors killed and restarted in turn, during 400,000 events from an agent of `3e4ec1ee` and a current one. Once with collectors of each version | Emitted, acknowledged and analyzed events equaled the client's count. No window was incomplete, and all 16 planted races were reported each time | |
| 102,942 generated entries through the old and the new `Redactor`, of which 75,517 were changed | Equal output | |
| Three exports, their reports, and webhooks by owner from an included CRLF file, with one failing receiver | No original user id. Each team got its own reports | |
| `catalog import` with CRLF, UTF-16, anchors, Secrets and five bad inputs | As documented | |

Both header faults had one cause. The key looked like a cache fill, so one entry ran alone, and its outputs were compared without headers. With a flag that is no fill, production's order ran first and proved the race.

The document guard also looks like a cache fill. Its stub admits the duplicate in the serial references, which then debit twice. The flow does race, since another interleaving debits twice,
but the report's serial outcome cannot occur. A recording with two misses cannot tell a guard from a cache. A fix would run each omitted fill once with a hit before a proof counts.

Not tested: SQL, brokers and consumers in a slice, overload and sampling, and secrets that a sandbox computes.
