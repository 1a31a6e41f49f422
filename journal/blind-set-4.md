# Blind set 4

## Method

Set 4 has 45 bugs, 80 correct flows and 5 accepted races, all model-labelled. A bug is a race that any engineer would want reported. A correct
flow is one whose report would make that engineer stop reading.

The inputs were the design of replay and verdicts, the scenario table, the known failures of release 0.1.0, the corpus's shared code, one flow
file of set 3, and the names and descriptions of the earlier flows. The detector's source, tests, journal and `docs/harms.md` were not read, and
Raceproof was not run. Most flows end in a reader or in an endpoint that charges, pays or rejects according to the contended state.

The shared code gained what these flows need:

| Addition | Purpose |
|---|---|
| `Flow.addClientWorkflow` | A client that passes a returned id to its next request, retries, holds a lock or relays an outbox outside the fleet |
| `Flow.addSchema` | Partitions, partial and expression indexes, collations and a trigger |
| `Flow.onPostIgnoringBody`, `allowServerErrors` | An unread request body, and a duplicate that gets status 500 |
| `Context.openReplica` | Reads from a real Redis replica, which `verify` starts for set 4 only |
| `set4.Tasks` | Parallel calls, retries after a timeout and work after the response. `--serial` runs these tasks inline |

## Coverage limits

The shop has only Jedis, PostgreSQL and the JDK's HTTP server, and declares no invariant. These kinds are therefore approximated:

| Kind | Substitute |
|---|---|
| MyISAM writes that are visible before the commit | `harvestgrant` and `berthpermit` write outside an open transaction |
| The first commands to a Lettuce Cluster node | `laundrycard` opens a Jedis connection on a worker thread |
| An unread body on Tomcat | `parkingexit` on the JDK's server |
| Reversed webhooks without overlap | `cardfreeze` overlaps them. The correct `flightstatus` does not |
| `synchronized` with two instances | `canteensubsidy` runs one method in two services |
| A chain across 40 services; a job that writes back after 30 s | Three services; 0.8 s |

No flow has a gateway that rejects a second charge, because the fake gateway cannot.

## Audit

| Run | Result |
|---|---|
| `corpus/verify --set 4 --audit-only` | All 45 bugs violated their invariants, in 179 of 180 trials. No correct flow did, in 320 trials |
| `corpus/verify --set 4 --serial` | Passed. 38 bugs had no violation in 12 trials each. The other 7 race with a job and are exempt |
| The 9 bugs with jobs, on a temporary copy without overlap | No violation in 108 trials |
| `corpus/verify --set 3 --audit-only`, after the changes to the shared code | Passed |

The temporary copy is the control for the exempt bugs. It ran with `--serial`, delayed the second request by 2 to 3 s, and made `engravingorder`
and `couriertip` publish after their writes were visible.

Two faults appeared during the audit, and neither changed a label. `mailboxalias` had invalid DDL. `identitycheck` timed out under `--serial`, because
its request waits for a callback that was queued behind it; one client workflow now sends both. A 46th bug was removed as a repeat of `cruisecabin`'s kind.

The bugs with jobs depend on the 500 ms polling interval. Their timing has not been checked with the agent attached.

## First score

One run at commit e45ebfe8 on 16 shared cores. The queue drained. **39 of 45 bugs, 1 false report (`low`), 30 inconclusive findings.**

| Flow | Error | Cause |
|---|---|---|
| `energysnapshot` | False report | Its reader recovers by another argument, not by another path |
| `savingsinterest` | Inconclusive | The engine threw when a reader was one of the actors |
| `engravingorder` | No finding | An insert without a column list named no row |
| `gamertag` | No finding | Keys were folded only for MySQL |
| `wageadvance` | Inconclusive | The fidelity run serializes two branches, so the second does not write. A write that the suspect run repeats now counts |
| `harvestgrant` | Inconclusive | A payout passed as a compensation although its request had omitted nothing |
| `houseswap` | Inconclusive | Every trial raced, so no recording has the charge that the serial orders make. Not changed |
