# What is promised, and what the fault test checks

A model that had written none of the product compiled this list from the brief and the manual. It starts from a list of 142 promises at `79ac6e69`, grouped here by subject, and adds the later ones.
"Before" is the fault test at `0c45539a`. [Independent checks](independent-checks.md#deep-checkouts-decisions-and-old-data) has the results. A promise that the fault test does not check may have other tests, which this list does not judge.

## The brief

| Promise | Before | Now |
|---|---|---|
| An acknowledged event survives a collector's crash and is analyzed | Checked | Also with a zone's power loss, pause, partition and empty disks |
| A race is reported only after a replay, and anyone can rerun it | Checked in one service | Also two bundles of checkouts per run |
| A missing or late event makes its candidates incomplete | Checked in one service | Also if any service of a checkout is late |
| Overload never drops data silently | Checked | |
| A race is reported within five minutes | Checked in one service | Also in checkouts, and for anomalies |
| Correct code is never reported, also after a crash or a dropped event | An increment, and sequential requests | Also racy code under a far caller's lock, and a counter, session, cache and log that all checkouts share |
| Races are found across 15 to 40 services | No | A lost update whose read and write are in two services. No double charge or oversell |
| Pruning a row with 5,000 accesses/s drops no race | No | No |
| Causal metadata stays bounded with 400 services | No | No |
| 2,500 containers at 30,000 checkouts/s | No | No |

## The manual at 79ac6e69

| Subject | Checked | Not checked |
|---|---|---|
| Ingestion | Two fsynced copies; failover; empty, old, torn and corrupt logs; duplicates and reordering; full and slow disks; ingestion without a leader; slow and failed links; wrong clocks | The log's size limit; flat memory and disk over hours; rejected tokens and frames; the times of failover and ejection |
| Completeness | Windows, late batches and their names; other patterns beside a silent emitter; retirement and its revocation; the ledger; sampling; the shares of complete windows | Eviction for memory; shed classes; oversized candidates; unrecorded writes |
| Verdicts | A lost update is `confirmed`, and reports persist | The other harms; `benign`, `refuted` and `fixed`; severities; variants; retries; invariants; workflows and jobs |
| Bundles | Each opens, a sample reruns, and its traces equal what was sent | Reruns on a fix; JUnit output; start-up calls; the README's commands |
| The agent | Requests succeed, and services exit on SIGTERM, on the JDK's HTTP classes and Jedis | Every other library and store; its heap and CPU; the kill switch |
| Privacy | A bearer token and a card number are in no batch, bundle or log. Now also across all hops of a checkout | Other shapes and encodings; file modes; erasure after `delete` |
| Security | TLS and tokens are in use. Now also the refusal of a decision with the reader's token | Sandbox isolation; the other tokens' limits; certificate renewal |
| Operations | Adding, draining and removing collectors; promoting controllers; backups of two controllers; killed workers; rolling restarts and upgrades; `emitters retire` and `sync`. Now also that the webhook posts each report under one delivery id | `nodes recover`; reloads; `delete`; the webhook's signature, retries and order; `doctor`; the web UI |

## Later promises

| Promise | Before | Now |
|---|---|---|
| A reproduced race without a proof is an `anomaly`, and is neither reported nor posted | No | Checked |
| An anomaly is never evicted | No | Checked |
| An acknowledged decision is replicated, and every node shows it at once | No | Checked |
| `bug` makes an outcome a report and posts it, `acceptable` makes it `benign`, and `undecided` reverts either | No | Checked on anomalies. Not `acceptable` on a proof |
| A decision covers no other outcome | No | Checked for other keys and endpoints of the same code |
| Decisions need the admin token | No | Checked in the API with the reader's token. Not in the web UI |
| Decisions survive restores | No | With `--scenario controllers`, which restores two of three. Not a restore of all |
| Decisions survive upgrades | No | If `--upgrade-from` has `decide`, which no release has yet |
| The configuration overrides a decision, and `reporting` applies at once | No | No |
| With `--zone`, a lost zone loses no acknowledged batch or finding | A partition | Also a power loss, a pause and empty disks, and for decisions. Not for examples |
| A slow zone delays no report past 60 s | Checked | |
| Zone alerts | No | No |
| Credits keep the disks busy under overload, and memory flat | Checked, but not with older agents | |
| `emitters watch` retires only on Kubernetes' evidence, and a mistake is revoked | Checked for a node that is not ready, on a mock | Not for pods and containers |
| A preview has its report's id, and stays a report | Checked whenever a sample sees one | Also that it is posted under one delivery id |
| A preview holds no recorded value | No | No |
| The scrubber finds and repairs a corrupt record of a running node | No: the fault corrupts a stopped node | No |
| A withdrawal follows a repair or an offset | No | No |
| Data and bundles of earlier releases open whole | Findings, queued replays and one bundle | Also suppressions and examples, by a script outside the fault test |
| Images, Helm, MongoDB, reactive services, unwatched hops, coverage alerts | No | No |
