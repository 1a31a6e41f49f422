# The emitter's life cycle

## Problem

| Input on 0.1.0 | Result |
|---|---|
| An emitter is retired while cut off, returns, and is killed | Its service was blind for 10 minutes with no alert, and `retire` did nothing |
| The same emitter runs for 11 more minutes and is cut off | Six races were confirmed without its events. The ledger counted 233,719 of 198,979 |
| A firewall refuses the probe of a paused emitter | It was retired |
| An emitter dies while other nodes are busy or down (fault seeds 501 and 512) | Timely races 2 to 16 s later stayed `incomplete` |

The first two had one cause. The roster kept a retirement for good, while the emitter's owner ignored it after a later seal, so they disagreed
about who was alive. The simulation could not see that, because its controller was a separate model. Now `RosterEntry` holds the
transitions, both sides call it, and the simulation runs the real leader and state. Its 250 default histories passed at once with the real controller:
none had a wrong retirement, or lasted ten minutes.

## Options

These were weighed, not built side by side.

| Question | Rejected | Chosen |
|---|---|---|
| What revokes a retirement | A hello: a paused collector may read it long after the emitter died | A seal or a batch's creation time, which the emitter stamps |
| `retire` on an emitter that still seals | Refusing it, which breaks scripts that retire right after a kill | Windows wait 3 s after any last seal, retired or not, so the next seal revokes it first |
| A return after the purge | Keeping all entries, which every assignment and status would carry | Only the counts of the last 10,000 |
| Who dates a death | The receiver tells the owner, which probes (0.1.0). That needs two particular collectors, and the date was dropped after 15 s. Polling from several: 7,500 connections every 0.5 s for 2,500 emitters | Three collectors hold a connection open and renew it every 30 s |
| What shows that a path works | A completed handshake, which a sidecar also gives | The emitter's id. The roster stores who got it, or else a restart of all collectors would forget it |
| Silence with unknown patterns | All patterns for 60 s (0.1.0), after which races were confirmed without that emitter | All until it ends, with an alert and a webhook post that give the command |
| Deleted or lost batch | By age (0.1.0), which counted a lost batch as analyzed after 90 s | Owners report ranges of event indexes and the controller keeps their union. The log is kept until the controller has heard of it |
| An offer whose reply is lost | Dropping its count, which loses counts in every outage. Replicating the ids, at a Raft write for each request | The count is resent with its id and age. A leader drops it if it knows the id, or if its term began later |
| An access later than the retention | Holding the log and the shards for a silent emitter: any bound fails at some delay | An `incomplete` finding for the access's own site |

The unknown-pattern rule has a price. A service with over 255 patterns, such as `cart:alice`, counts as unknown, so its vanished host blocks all reports
until someone runs the command. Counting patterns by site would narrow that, but receipts carry no sites, and a site with many patterns may still
touch another service's key.

After an outage of the whole cluster that outlasts the retention, every writing site gets such an `incomplete` finding, although its partners were
late too. A rebuilt shard cannot tell the two cases apart.

## What the simulation found

It gained seven kinds of fault, and one round in eight now lasts up to three more minutes.

| Histories | Failure | Cause |
|---|---|---|
| 7 of 1,600 | A complete candidate differed from the emitted trace | A wrongly retired emitter returned. Its accesses reached the shard before its receipts reached the owner, so the windows still looked complete while older batches were outstanding. A witness found over 3 s behind the coverage now waits until the coverage passes the time at which it was found |
| Seed 46 | A race had no candidate | One disk was erased and the other holder paused for twice the retention. That is two failures and a stated limit, so this fault is no longer prolonged. Holding the log would not be enough, since shards evict by the watermark |
| Seeds 136, 346 | The same | The first guess for 136 was the cause above, and wrong. In 346 a disk that took 4 s per read was still replaying a log of 150 s when the history ended. After a long fault that delay is now a fifth |

One generator draws both faults and delays, so any change to the product changes a seed's later faults. A failed seed that passes after a fix
shows little; only a new large run does.

After the first fix, 0 of 2,400 histories had a partial trace. Four scripted variants failed to reproduce it, so only random histories cover it.

Of 10,000 histories at `72d5804`, seed 3169 failed. A collector that had been ejected for minutes restarted with a log of a few seconds, and took its oldest
batch for the edge of retention. Witnesses with a missing batch near that edge were discarded. The estimate is now at most the newest batch's time minus the
retention. The 10,000 were not repeated after that.
