# Checks after the last fixes

A model that wrote none of the product wrote the check of the promises, and another the upgrade cases. Each row is one run on a shared 32-core machine.
`96a02eb8` lacks only [one later fix](bugs/blocked-statement-taken-for-later.md).

## The promises

`cases/finds/promises/run.py` sends deep checkouts and decisions while nodes and instances fail, and checks its record of requests and answers. On `96a02eb8` it had 23 faults of nodes, 7 of instances, 7,709 requests, 149 acknowledged decisions and 1,505 lists of findings.

| Build | Seed | Held | Broken | Not checked |
|---|---|---|---|---|
| `fcc82b30` | 1 | 68 | 0 | 131 |
| `fcc82b30` | 3 | | 7 | |
| `96a02eb8` | 1 | 65 | 2 | 132 |

- With seed 3, a real double charge was withdrawn after its service had lost events, which is [a known issue](bugs/refund-in-a-gap.md). A [silent reader](bugs/silent-reader-blocks-deep-races.md) also left a race `incomplete` (promises-3).
- On `96a02eb8`, both broken promises are one [stale list](bugs/stale-read-of-a-cut-off-leader.md). No event, decision or report was lost, no correct flow was reported, and the slowest verdict took 19 s.

## Upgrades and examples

On `96a02eb8`, the rolling upgrade from `16e159c7` with leader kills passed, with all 102,054 events analyzed. So did the data and the bundles of all four releases, under [the checks of the first run](release-upgrades.md).
The demo, the quickstart and `examples/spring-shop/verify` passed from a fresh clone.

## The cases

[The first testers' cases](all-finds-on-one-build.md) last ran together on `fcc82b30`. All of `cases/run-groups` would take about 2.5 hours, and has never run on one build.
