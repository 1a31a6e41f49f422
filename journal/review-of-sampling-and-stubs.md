# Review of sampled classes and order-dependent stubs

The reviewer, a model, had written none of the product. It read the changes from 0c45539a to 27dd1507 for an input that gives a wrong answer, and ran the likeliest on real processes.
Each flow ran once, with four occurrences unless stated, on five shared cores at a load average of 90 to 170. All labels are model-labelled. [Changed tests](test-review.md) have their own entry.

## Seven false reports

In each flow, two requests take the last unit, and an `INCR` then admits one of them. The code is that of the correct cases `deepwinnergate` and `deepflaggate`, with other values.

| Case | What differs between the two requests | At 27dd1507 | After [the fix](bugs/echoed-decisions.md) |
|---|---|---|---|
| `deepplainrank`, the control | The sibling's rank, 1 or 2 | Anomaly | |
| `deepechorank` | The same, and its request has `quantity: 1, zone: 2` | **Report** | |
| `deepechoflag` | The sibling's `granted`, and its request has `gift: false, express: true` | **Report** | Anomaly |
| `deeprootflag` | The client's `ok`, and its request has those two flags | **Report** | Anomaly |
| `deeprootcode` | The client's code, `A0000` or `B1001` | **Report** | |
| `deeprootmessage` | The client's message, which contains an id | **Report** | |
| `deepstoredstatus`, `localstoredstatus` | Only the status that one line stores, `confirmed` or `rejected` | **Report** | Not changed |

An empty cell was not rerun in this review. The first five reports came from reading what `ResponseShapes` blanks, and then asking which two different replies that makes equal. The last two need no slice: "no request reacts" compares code sites, and not the values that they write.
They are [open](bug-status.md). By reading, the fix still takes two codes of eight or more hexadecimal characters, such as `A0000001`, or two decimals for one decision.

- **Wrong guess:** The first try used three services, where the sibling ran anyway, and gave only anomalies or `inconclusive`. The fault needs a deep checkout.
- **Read too early:** The first verdict on `deepechoflag` and `deepechorank` was the right anomaly, and the report came from a later occurrence. A case is right only once its queue is empty.

## Flows that were judged as documented

These ran in three small services with Jedis, started with `raceproof run`.

| Suspicion | Result |
|---|---|
| A caller that charges twice is hidden among 11 harmless callers of one flag, after its pairs with others were refuted | Its single occurrence became an anomaly, as an undeclared charge should. The queue was short, so nothing was sampled |
| `Retry-After` on a permanent refusal clears a real race | An oversell, a lost debit and a double charge were anomalies, and none was cleared. The oversell is a report without that header, so the rule costs recall |
| A sibling that reads a counter and increments it later stays a stub | It ran, and the race was an anomaly |
| Control: an oversell across two services with a declared charge | Report |

## Only read

| Change | Finding |
|---|---|
| Sampled classes | A stale check with a changed value is never sampled, and a group shares no verdict. A shed class is counted and alerts, but is not recorded on its signature, which can stay `refuted` by other callers. The list of waiting classes is the leader's alone, so one that expires across a leader change is not counted |
| Bounded retention and the paced replay | No silent loss was found. An expired deferral is logged and counted as `shed` |
| Production's order from values | It only chooses a schedule. Whether a run is witnessed is decided separately, so a wrong guess costs a report and makes none |
| Skipped probes of readers | A reader that is skipped also counts as untested |
| Reactive contexts and queue values | No lock cycle was found, and both limits end in a gap or an alert. An object pool in a plain queue looks like another request's value, so detached work after it has no known request |
| The bounded wait for constraint checks | Redaction still waits for a schema's first read. It has no test |

## A fresh clone

At 9ff9a0bb, built outside and run inside a private network namespace, with Redis and bubblewrap already installed:

| Commands | Result |
|---|---|
| `bin/raceproof demo` | Exit 0 after 83 s, with three of three bugs and no false report |
| The README's block for one's own service, with the quickstart's jar | A report. `show`, `decide` and `export` exit 0, and `replay` 1 |
| The whole quickstart | A `low` report and the web UI. `replay` exits 1, and 0 after the patch |
| The demo from `bin/package`'s archive, unpacked elsewhere | Exit 0 after 92 s, with three of three bugs and no false report |
