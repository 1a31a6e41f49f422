# Zones

## Problem

The two copies of a batch went to different failure domains, and the shipped manifest made each machine a domain. In a stress test of `3e4ec1ee`, three of nine collectors stopped together,
and 3,709 of 46,860 acknowledged batches (7.9%) had no copy left. Nothing kept two voters out of one zone either, and `status` showed neither risk.

## Where the zone is stored

| Option | Result |
|---|---|
| Set `--failure-domain` to the zone | Loses nothing with a zone (0 of 88,968 in that test). But the last zone refuses every batch, and two collectors of one machine look like any others |
| A new field of `Member` | Rejected from the code. An earlier controller drops the field, so the map's member would differ from the one in a peer's hello. That member is the key of the peer's connection, and `ControllerLink` answers a differing map with a rebuild. It would also wait for a new state format |
| **A path, `ZONE/NAME`, in the existing field** | Chosen. Earlier releases store and forward it whole, and treat it as one machine, so a rolling upgrade needs no step |

The cost is that an existing domain with a slash now names a zone. That only adds a preference.

## When copies may share a zone

A collector cannot tell "two zones are gone" from "my zone is cut off", and in the first case the controllers have no majority to tell it.

| Option | Result |
|---|---|
| Fall back when the other zones are unresponsive, after 2 s | Not built. Every short partition would leave acknowledged batches in one zone |
| Fall back only when the map has no other zone | Not built. With two zones gone the map never changes, so ingestion would stop |
| **That, or no copy stored by another zone for 8 s** | Chosen. It outlasts the removal of a dead peer, ends before the 15 s deadline, and also covers peers that answer but have full disks |

During the fallback one copy per second also goes to another zone, and its confirmation ends it. The batches then join the repair queue, so `/readyz` waits for them.
They are not queued earlier, because that would block readiness and the repair of single copies for as long as the other zones are away.

## Without `--zone`

The product must not ask a cloud's metadata address. Round trips and subnets were not tried: overlay networks hide subnets, and a loaded machine is slower than another zone.
What remains is the ids. Operators number machines round-robin over zones, or name them by zone or subnet, so that they sort in blocks. A peer whose index differs both modulo 3 and in its third of the sorted list is
in another zone in both layouts. With other ids, the expected loss is that of a random choice. The guess only breaks ties between peers that are equally fast, and an alert still asks for `--zone`.

| Attempt | Result |
|---|---|
| Prefer a circular distance of at least a third, at any size | Four collectors became two fixed pairs. `MembershipChangeTest` failed after a crash. So did one case of `OverloadTest`, which I blamed on the pairs, but it [fails on about half of all seeds](log-scrubbing.md#wrong-guesses) |
| **Different residue and different third, from five collectors on** | Every collector keeps at least two preferred peers. Both tests pass |

## Examples, blobs and voters

- Examples use the same rule in their repair. A replay used to wait 90 s once two collectors were absent. The absent collectors of one declared zone now count as one.
- A majority of voters spans two zones unless one zone has most of them. In that case a blob's write waits up to 2 s for a second zone. The Raft log cannot, so the remedy is the alert.
- `nodes promote` does not refuse a bad placement. Replacing a voter passes through one, and two zones allow no good one.
- The manifest reads the machine's label in an init container, because the downward API has no node labels. Its spread constraint is strict: a volume pins a voter to its first zone for good.

## A slow zone

Every shuffle round waits for the slowest collector, and the limit of one ejection in five left most of a slow zone in the map. `ZoneTest` failed for 6, 9 and 12 collectors. Raising the limit for any
collectors would let scattered delays remove a third of the capacity. It is one in three only within one zone, whose loss the cluster is sized for anyway.

## Results

Each ran once, on four cores of a shared machine.

| Test | Result |
|---|---|
| `ZoneTest`, with the zone and the guess switched off | 12 of 14 cases fail |
| The stress test above, with no zone declared | 0 of 47,734 batches lost; all had two copies again. Its ids are round-robin, which the guess covers |
| Six collectors with `--zone` and 1,200 emitters; two collectors and the leader stop | All 317,926 acknowledged batches had two copies on the others |
| `cases/history/run.py zone-loss` and `last-zone` | 666 and 404 batches, each in two zones |
| The manifests on Kubernetes 1.34's API server and scheduler, with four, one and one machines in three zones and no kubelet | One node per zone, and the two watchers in different zones. The init container's script, run outside a pod with its account's token, read the zone |
