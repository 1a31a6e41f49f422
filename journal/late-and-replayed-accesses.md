# Late and replayed accesses

## Late conflicts had no finding

In fault seed 202, 56 probes whose writes were acknowledged 75 to 87 s late got no finding. Reading the code gave three causes, and
each has a test that fails without its fix.

| Cause | Fix |
|---|---|
| Shards dropped an access one horizon (60 s) after the watermark passed it, although the log keeps it for 105 s | Shards keep accesses for the log's retention. Only an eviction inside the horizon makes windows incomplete |
| A late access met only the newest access of each code path, which was sequential to it, and not the one that it overlapped | Sequential successors are skipped |
| An old witness whose only defect was a missing batch was dropped as an artifact of retention. A late batch whose predecessor is lost looks the same | Chunks carry the receive time, and a window with a late access is exempt |

Rebuilding a key's history from the logs on demand was rejected: the logs are indexed by trace, so every collector would read all of
its batches for that time. Holding the log for a silent emitter was rejected too, since one cut-off container would fill every disk.
Past the retention, `status` therefore shows a defect that names the batches.

The first fix had four faults, all found by runs with real processes:

| Fault | Fix |
|---|---|
| 70,000 late accesses on a hot key stalled a collector for 15 s, since each skipped up to 1,024 successors twice | One budget for all skips: 4.9 s to 0.57 s in a reproduction |
| Under clock skew, the write that replaced a late one looked sequential and was skipped | A late write is paired with its next write |
| After a long outage nothing timely preceded the late accesses in the log, so they expired on arrival | Retention counts from arrival |
| With nearly all batches late, 32 collectors used 20 times the CPU per event. The first guess, the shard, explained only 1.6 times | Each tick judged every witness against every window defect. Witnesses of one window now share a result: 945 ms to 37 ms for 6,000 witnesses and 2,500 defects |

## Occurrences were counted twice

A new owner of a partition replays the log and finds its predecessor's conflicts again.

| Option | Result |
|---|---|
| Count only from the new shard's creation | Never too high, but loses the whole outage of a dead collector |
| A counted-through time for each signature, in the controller | Other collectors advance it, so it loses the same for signatures with many keys |
| A counted-through time for each partition, with counts in heartbeats | Exact, but every collector would send every signature's count each second |
| Count from an upper bound on the former watermark | Chosen. It needs one field in the progress message |

A watermark is the minimum of all members' announced seals, and it stalls as soon as a member stops confirming. Any survivor's last
announcement therefore bounds what the dead collector can have counted. In simulation the count is exact after a power loss, a pause, an
addition and a drain. Counts that a dead collector had not offered yet are lost, and after a restart of all collectors only the clock
bounds the watermark.
