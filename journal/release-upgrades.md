# Upgrades from the four releases

A model tester ran `fcc82b30` against 16e159c7 under load, and against the stored data of all four releases. Flows and labels are model-labelled. The runs shared four cores at a load average of 60 to 200, and the harness is not in the repository.

No event, report or acknowledged decision was lost, and all stored data opened. Decisions did not all keep their meaning.

## A rolling upgrade from 16e159c7

Five nodes with TLS served two instances under load, with a backup, five queued lost updates, a queued double charge and a race at each step.
A client that follows 16e159c7's documents wrote decisions without `revision`, and validated the replies against that release's `openapi.yaml`.

| Run | Races reported | Events emitted, all analyzed | Decisions acknowledged, none lost |
|---|---|---|---|
| Plain | 19 of 19 | 290,247 | 553 |
| With three leader kills | 22 of 22 | 263,442 | 443 |

No window was incomplete, each report had one delivery id, and a refunded duplicate was no report. No JSON field or metric disappeared. The old `raceproof` command worked on the upgraded cluster, and reproduced a bundle from it.
An earlier run failed because the harness repeated `bug` with new reasons, which 16e159c7's own leader posts each time. It now repeats `acceptable`. The controls did not run.

## Stored data

Each release wrote three nodes' directories, one of them ended by SIGKILL. The check covers findings, decisions, deletions, the ledger, two queued jobs and a race that is only in the log, and then retries, recurrences, posts and new exports.

| Release | Data | Bundles | Its fleet's bundles reproduced | Its fleet's data, without retries |
|---|---|---|---|---|
| `06c1eff` | Passed | Passed | 29 of 29 (Redis) | Passed |
| `79ac6e69` | Passed, narrowed | Passed | No fleet | No fleet |
| `3e4ec1ee` | Passed | Passed | 12 of 12 (PostgreSQL) | Passed |
| `16e159c7` | Passed, narrowed | Passed | 18 of 18 (Redis) | Not run |

Two checks were narrowed after a first run had failed:

- For `16e159c7`, `outcome_id` is no longer compared after a retry. It changes, which was releases-2. It still changes, but the earlier id now works.
- For `79ac6e69`, a finding that was deleted 20 s before the shutdown need not stay deleted. It returns from the collectors' logs and is posted again, because that release stored no deletions. Those of later releases hold.

## What failed

| Id | Bug | Journal |
|---|---|---|
| releases-1 | An entry without `targets` did not override a stored decision | [Keys without targets](bugs/outcome-keys-without-targets.md) |
| releases-2 | A posted `outcome_id` got 404 after a replay | The same |
| releases-3 | A new decision on an old report silenced double charges at another host | The same |
| releases-4 | An accepted oversell was `confirmed` again | [An oversell's side effect](bugs/accepted-oversell-proves-a-side-effect.md) |

Five more of the fleet's accepted findings were open again after a retry, two of them as reports. Their old keys name [a forwarding service without an endpoint](bugs/gateway-outcome.md). That is intended, and the changelog gives the step.

## What else held

Each ran once.

- Backups of `06c1eff` and `16e159c7` were merged into a cluster that had started empty, with their reports, decisions and queued jobs.
- All nodes returned to 16e159c7 on a backup beside the new collectors' data, and were upgraded again.
- Five controllers returned to a backup with decisions, after a collector's replacement and with new tokens. Two were then killed.
- While a registry hung inside a layer for 100 s, another service was reported. The image's races followed.
- An API client removed a decision of 16e159c7.
- The README's commands passed in a fresh clone, except `bin/test`, which did not run, and `demo`. That exited 3 beside five other clusters, because its rerun exceeded 240 s, and passed in 138 s on nearly idle cores.

## Not run

- No old Kafka, RabbitMQ, MySQL or MongoDB bundle was replayed, and no fleet's bundle was rerun on its fixed build.
- The fleets' data was not retried as a whole, and no backup of `79ac6e69` or `3e4ec1ee` was merged.
- The fleet's word ids become key targets, so a new decision should cover one entity, and each of the next eight be posted again.
