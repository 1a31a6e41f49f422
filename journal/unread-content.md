# What leaves a process when redaction could not read a body

## Problem

A body names the secrets that its entry's commands hold without a name. Testers showed four ways in which redaction reads only a part of one, and each released the commands in clear
([the bugs](bugs/names-in-unread-bodies.md)). One of them is a client's timeout, which is also how a race with a retry starts. So the rule must not withhold every such request.

## Options

The first three were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Scan the body as a stream, without keeping it | Puts unbounded work on a service's threads, and does nothing for bytes that are never written |
| Replace each suspect word by a token | Keeps the replay, but changes keys in one entry and not in its rival, so the race is missed silently |
| Withhold every event of the entry | Makes every timeout with a retry, and every large download or upload, `incomplete` |
| Withhold by what is missing | Chosen. The outline still reaches the analysis, so the race is found and is openly `incomplete` |

- An unread **request** can hold any value, such as a password of plain words, and a replay of its prefix would be another request. Everything is withheld.
- An unread **response** or call matters only for words that look like a token or code and are not recorded anyway.
- An **absent** response names nothing, so only a long random word that the entry itself has made up counts, and no UUID.
- A large body that starts as **binary data** has no names that redaction would find.

A hook cannot tell a response that its client aborted from a small one that was captured whole before its write failed. The cut therefore comes from the content: JSON that ends early, or too few bytes for the declared length.

## Cost

All runs had four cores of a 32-vCPU machine with a load average of about 80, and list the worse runs too.

`bin/bench stacks --no-report --forks 1 --rounds 12 --stacks HTTP --warmup-seconds 60 --compare JAR` has a watched callee, whose bodies the caller now copies and scans. Its responses name no secret. The JIT compiler was still active.

| µs added to a bare request | Before | After | Standard error |
|---|---|---|---|
| `--rate 500`, one run | 166 | 156 | 17 to 30 |
| `--rate 150 --max-lines 400` (20 KB) | 969, 749, 927 | 1,003, 1,017, 803 | 39 to 106 |
| Of that, on the agent's threads | 531, 491, 518 | 572, 547, 537 | |

Only the last row resolves the change: 19 to 56 µs, about one scan of 20 KB.

`RedactionBenchmark` measures the rest, for 20 KB of JSON, in three alternating runs:

| Pass | When | Before (µs) | After (µs) |
|---|---|---|---|
| First, with UUIDs and titles | Always | 35, 44, 44 | 30, 31, 42 |
| First, with three secrets | Always | 72, 72, 97 | 90, 80, 105 |
| A late secret, in the bytes | The entry has any secret outside its request's headers | Unchanged code | 24, 21, 26 |
| A late secret, in the encodings | A name has revealed one after the request | None | 141, 115, 131 |
| Random words | A blind write has a pre-image: at most 10 a second for each site | None | 211, 125, 183 |

The pass over encodings also decodes the operation and repeats the search of the bytes, which these figures leave out. The cursor table, the enums and the scan after unread content were not measured.

## Detection

A live run of 23 corpus flows of sets 4 to 6, chosen for their calls, timeouts and session tokens, reproduced 18 of 18 bugs and confirmed 11, with no false report and no `inconclusive` one. It preceded the replacement of short codes.
