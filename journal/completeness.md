# Window completeness

## Problem

A candidate may be replayed only if no access in its seconds is missing, among 2,500 emitters of which a few are always
restarting. The evidence must be positive, must not cost emitters x partitions, and one sick emitter must not stop all reports.

## Options

These were weighed, not built side by side.

| Question | Rejected | Chosen |
|---|---|---|
| What is stored | A state per emitter and window: 2,500 x 512 per second | Runs of contiguous sequence numbers per emitter, one run when healthy. Everything outside the runs is a defect with a time range and a scope |
| Where contiguity starts | At sequence 0, which needs a checkpoint once the log is truncated, and lets one lost batch block all later windows | Anywhere. A hole spoils only the time between its neighbours, so current batches can overtake late ones |
| How seals travel | Owners broadcast their defects at each tick: under sampling an estimated 5 MB/s per collector | A collector polls for the range that its witnesses need, five times per second if one waits and once otherwise. Over 256 defects are merged by widening |
| When the deadline has passed | By the wall clock, which makes a slow recovery look like late data | By the receive time through which all collectors have delivered their receipts |
| When a trace is whole | Contiguous step numbers; a fork to an executor takes a step and has no event | Every implied entry and call is present, and the trace's windows were complete before its lookup began |

## Wrong guesses

**A batch's seal bounds its events.** A large batch is split and only the last part advances the seal, so a missing first
part spoiled a range of length zero. Reading the emitter showed this before any test did. Batches now state their creation time.

**Refused incomplete offers can be dropped.** The controller also refuses when it is busy. After an outage about 200
incomplete witnesses fell due at once, and in one fault run 120 of 2,913 conflicts had no finding at all. The simulation
had missed it, because its controller accepted every offer.

**A missing batch in a replay is a loss.** Each collector deletes segments at its own time, so the oldest seconds of a
replay have holes, and races that had been analyzed minutes before came back as `incomplete`. Witnesses older than horizon plus
deadline whose only defect is a missing batch are now discarded. A real loss that analysis first reaches that late shows
only in the window counts.

**Services have few key patterns.** Keys such as `cart:alice` give one pattern each. From 256 a service counts as touching all.

## What the simulation found

Of the first 1,500 histories, 8 failed after the ledger fix in log-and-sharding.md.

- In 3, a collector's clock jumped, dragged its emitters' clocks, and a lost update looked sequential. Values now outrank
  times for consecutive writes.
- In 5, the checker was wrong. It required every access in a candidate's seconds to have arrived, including a write to another
  key that a seal had announced as in flight, which by design holds only its own key open. It now exempts exactly those.

The checker then also required a candidate for every race acknowledged within the horizon, late or not. Seeds 0 to 9,999
passed at commit 3b5217a, in 10 minutes on 6 threads. With fsync, the second copy or the defects in coverage replies removed,
it fails, and `SimulationTest` asserts that.

## A few failing emitters among thousands

On 1,000 machines no bug was reported. `LargeFleetTest` cuts off or flaps 18 of 300 emitters as traffic begins, and gave 0 complete
races of 32. Whether the real run had this cause or a failed link between collectors is unknown; both are fixed.

| Cause | Options | Chosen |
|---|---|---|
| A service without known patterns affected all, for as long as it was silent | Affect none, which ignores a service cut off just before its first access; keep all, which lets one idle container block every report | 100 events without an access mark a service as stateless. Otherwise all patterns are affected for 60 s, and after that the emitter is like one that never registered |
| Compaction merged different emitters' defects into one for all patterns | No compaction, at an estimated 14 MB/s per collector under sampling | Merge only equal causes and windows, keeping every pattern and emitter id |
| A signature that merges patterns was affected by any defect | | Its traces give the actual patterns |
| A request still running at the deadline became partial if any emitter was silent | Wait a horizon, which holds an assembly slot | Retry with backoff |

All 32 races are now complete, with 2,500 emitters too. The changes were not measured separately.

## Incomplete is not final

Timely candidates stayed incomplete after a stale disk and a pause. The guess was a lookup that was not repeated. In fact the paused
collector held the only copies and left the map, the batches counted as missing, and an accepted offer removed the witness. A new
simulated fault, an empty disk with a paused peer, failed 3 of 200 histories. Witnesses are now kept until their evidence arrives.

A gap used to decide a window at once, before a withheld batch had reached its deadline, so reasons omitted that batch. The verdict now
waits for all relevant defects.

Discarding old witnesses with a missing batch was also wrong whenever analysis lagged by over 75 s, as the fault test showed on starved
CPUs. In simulation, after a long controller outage and a restart in which two collectors came 30 s late, all 30 races were lost. The
rule now applies only near what some collector has really deleted, and kept witnesses retain the log for 60 s. A holder that returns
later than that may find its batches' partners deleted.

## Review of the checker's exemption

An access in flight holds only its own key open, so exempting other keys is right. But the exemption was wider than that: it matched
any access of that emitter to that key, even an earlier read, and any seal, however late. It now requires a timely seal that lists
an access with that start or an earlier one. The checker also compares key patterns now, which changes nothing for the random
histories, as they use one pattern.
