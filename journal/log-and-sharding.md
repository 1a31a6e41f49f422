# The log and sharding

## Problem

2,500 emitters send 10,000 batches/s. Each batch must survive one collector's loss once acknowledged, each access must
reach the shard of its key exactly once, and neither may depend on the controller. Shard state is too large to replicate.

## Decisions

The first four were made by reasoning, not by building the alternatives.

**Who owns an emitter's seals.** The obvious owner is the collector that the emitter is connected to. Then every failover
is a fenced transfer through Raft: 800 at once when one of three collectors dies, and none while the controllers are
down. Instead an emitter id hashes to a partition, like a key. The receiver sends the batch header to that owner after all
shards have confirmed the accesses. Failover needs no coordination and one map epoch fences both kinds of ownership. It
costs one more round, 100 ms.

**What a new epoch keeps.** Keeping the owners' receipts would save a replay of headers, but a receipt would then vouch for
a shard that no longer exists. Owners now discard everything at each epoch, and collectors replay their logs: receipts for
all batches, accesses only for partitions that moved. A receipt in epoch E thus proves that the shards of epoch E have the
accesses, and an unfinished or impossible replay shows as a missing batch with no separate "recovering" state. The price:
every map change reads the whole log, and a map that changes faster than a replay finishes decides no window. That
happened on a machine at load 150, where missed heartbeats produced 135 epochs in 3 minutes.

**Deduplication.** A table per partition would grow as emitters x partitions. The partitions that a collector acquires in
one epoch share one shard and one table of 64-batch bitmaps.

**Takeover.** The holder of the second copy does not know how far the dead collector had shuffled. Telling it would need
another watermark. It has to read those batches anyway to copy them again, so it sends all their accesses and the shards
discard the duplicates.

## What failed

**Admission by bytes collapsed under overload.** The first version refused batches when 16-64 MiB were waiting for the
disk. With disks capped at 512 KiB/s and ten times that offered, acknowledgements fell from 9,600 events/s to zero and
stayed there after the load ended. A commit took over 2 s, so every emitter failed over and resent its 2 MiB window, and the
duplicates made the next commit longer. Four changes went in together, so their separate gains are unknown:

- the queue is bounded in time, by what was stored in the last 0.8 s;
- a batch that is queued or was just stored is not written again;
- a peer is "slow" only relative to the sender's own disk;
- an emitter's window halves on a refusal and resets on a failover, and its timeout grows once every collector has failed.

**Refusals are a poor signal for ending a sampling pause.** With self-limiting windows, refusals stop while the backlog
is still there, and recording resumed into full buffers. The age of arriving batches decides now.

**The ledger counted deleted batches as pending.** Collectors delete segments at different times, so after a replay the
oldest seconds have holes. 3 of the first 100 simulated histories showed `analyzed` short of `acknowledged` for good.
Holes before the retention edge now count as analyzed, since retention deletes nothing else.

## Throughput at ten times capacity

Simulated: 4 collectors with 1 MiB/s disks, 4 emitters, 60 s, one seed. The figure is acknowledged bytes over the disks'
bound. Steps are cumulative, and differences under about 5 points are noise.

| Change | Share |
|---|---|
| The four changes above, and batches split at 256 KiB instead of 1 MiB | 78%, but sampling ended with full buffers |
| The pause lasts while any collector sees old batches | 69% |
| The pause lasts while half of them do | 66% |
| Minimum queue of 512 KiB instead of 256 | 75% |
| Retry delay proportional to the connection count | 74% |
| Copies go to the peers with the shortest write delay | 76%; no gain when tried before the larger queue |
| Commits limited to about 200 ms, queue of 0.8 s instead of 0.6, shorter sampling lease | 87% |

With disks of 128 KiB/s the minimum queue alone takes 4 s. There, one of four emitters had not reported its sampled events
after a minute, and a backlog remained 22 s after the load ended. That is not fixed.

That 87% was the wrong goal. A second test asked for complete candidates between pauses, and there were none even at twice
the capacity: one starved emitter, still full when recording resumed, made every window incomplete. The test's emitters had
also had 3 MiB buffers. With the default 32 MiB:

| Change | Share at 10x | Complete seconds per slice at 2x |
|---|---|---|
| As above | 84% | 0 |
| Under contention half of the queue is for emitters with nothing in it; the pause lasts while any batch that is not yet late is old; a full emitter seals with gaps instead of going silent | 78% | 5-6 |
| An overloaded collector sheds the connections above the mean | 82% | 6 |

At ten times capacity only a slice's first second can arrive before its deadline, and this history had no complete candidate.
With real processes and disks capped at 512 KiB/s, the share was 70%.

One seed had hidden a fault. Over seeds 1 to 7, recording was still pausing 25 to 38 s after the load ended: outboxes full of late
batches dropped even light traffic, and those drops started the next pause. Ignoring late batches as a sign of lag changed nothing.
Letting light traffic past a full outbox ended the pauses within 28 s on every seed. The share over those seeds is 74% to 88%, so
the committed test's seed, at 82%, passes a bound that three others miss.

## Restarts multiplied the copies

A restarted collector does not know who holds its other copies, so it copies its log again when a peer leaves. After 11 power
losses in 5 minutes, 80 MB of batches occupied 1.9 GB. A collector now confirms a copy that it already has without writing it,
which bounds the log at one copy per collector. The network still carries them.

## Analysis during a replay

Every map change paused all analysis for 10 to 20 s, because new batches queued behind the whole log.

| Option | Result |
|---|---|
| Keep receipts across epochs | Rejected. When the only holder of a batch has left, an old receipt would vouch for events that no lookup can find |
| Replay only the horizon | Rejected. It saves at most 40%, and an access may arrive a whole retention late and needs its partners |
| A second pipeline for old batches | Chosen. Runs of receipts can start anywhere, so current windows complete while older ones stay open. Only new shards wait |

`MembershipChangeTest` stalls the replay for 20 s and gets candidates from the unmoved partitions within 4 s. The first version made
things worse on real machines: with 2,500 emitters a 2 MiB round held thousands of batches, the survivors refused new ones for the
22 s of the replay, and the fleet sampled out 13 s. Rounds now have at most 1,024 batches, and replay and repair yield to a busy cluster.
Eight real collectors then lost one without sampling. But on starved CPUs the cluster was always busy, and with a restart every
minute no replay ended for four minutes while the log grew. A replay now yields for at most 12 s.

A failed link between two collectors changed no map, since both kept their heartbeats, and stopped all analysis. Expelling one end
would cost a replay and needs a rule for which. Relaying through a third collector needs neither.

## Overlapping faults

Histories with five faults at once failed 2 of 5,000 in one run. In both, a slow disk finished its copy a minute late, after retention had
deleted the other, and the batch was acknowledged. Such a batch is now refused. With real processes, a second disk was replaced 5 s
after all nodes were ready, and batches that still had one copy were lost. Readiness now waits for the repair.

The ledger took an old hole for deleted batches, and so counted a killed emitter's undelivered batch as analyzed. Holes near an
emitter's end now stay pending. That fix first lowered the count of finished emitters at a change of owner, which one further history
showed. A running emitter's lost batch is still miscounted: telling it from a deleted one needs state that outlives the log.
