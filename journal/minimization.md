# Minimizing what leaves the cluster

## Problem

No list of names finds a diagnosis in a field called `x7`. Bundles are committed to repositories, and reports are pasted into tickets.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When | In the sandbox, right after the proof, on its warm processes | At export, which leaves reports and webhooks unprotected and needs a sandbox later. Before the proof, where a wrong token could lose or invent a finding |
| Unit | A word, with one token everywhere | A whole string, which breaks the tie between an id and the key or path that contains it |
| Test | The proven schedule and its experiments again, with equal harm, severity, causes and evidence | Editing the finished proof, which would show a run that never happened |
| Search | Bisection by rank, then name, then word, with time limits | One trial per word: 15 to 90 proofs per report |
| Divergence | Ends the trial | The prover's usual answer, a restart of the processes for every run |

## What failed on the way

The first cluster test leaked one free text. The query string was one group named `uri`, the service needed `plan=PREMIUM` from it, and groups were not split.
Queries are now parsed, and a failing group is split into words. The same run listed a Java map's keys as values.

Numbers of five digits in forms were replaced, because a form does not tell amounts from ids. Integers now count from nine digits on, in every format.

## Cost

`bin/fleet verify --services 12 --seconds 20 --seed 3 --twin-copies 0` with rows 1 to 18, on a 32-core machine with a load average above 50. Lower-case words then had a trial of their own.
All 38 proofs survived the replacement of their free text and ids at the first trial. Minimization took 1.2 s at least and 1.6 s in the median.
Three proofs that need fresh processes for each run took 12, 16 and 22 s longer. Trials now [skip the search and the repeatability checks](sandbox-speed.md#changes), which the original proof has passed.

Those 38 proofs made 20 reports. A job now lists the proofs that the controller already has, and an equal one is not minimized, since it is not stored.
A worker's own list would be stale after a deletion. Reporting first and minimizing later was rejected: an export or webhook in between would carry the originals.

Trials have since become [single runs](fewer-runs.md#minimization).

## Start-up calls

Their replies were added to the proof after minimization, so a bundle, which the reader token can download, held a configuration server's content.

| Option | Outcome |
|---|---|
| Minimize them by trials | Not built. Each trial restarts the services, so the 10 s budget would leave most words in place |
| Keep only the fields of known registries | Not built. A configuration server's reply has no fixed fields |
| Keep them out of the bundle, like the catalog | Chosen. `export` writes them to the installation's state directory. Another machine needs a copy of that file |

A rerun without the file is inconclusive before any service starts: a service that falls back to its defaults could pass as fixed.
