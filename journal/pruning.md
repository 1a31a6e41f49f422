# Pruning

## Problem

One key at 50,000 accesses/s holds 3 million accesses in a 60 s horizon, and one harmful pair among them must reach replay. The
budget is about 3 µs per access for the whole collector.

## Design

- **Which pairs.** A replay keeps every order that the outside world may have imposed, so a pair of requests is useful only if the later
  access's request had started when the earlier access ended. Every cycle between two requests has such an edge, so write skew needs no join across keys.
- **Sweep by end time.** The latest access of a code path then satisfies that condition whenever any does, so older ones can be unlinked.
  Two are kept, because the latest may belong to the same trace.
- **One second of lookahead.** Pairing at once would give each lost update a read-write and a write-write signature, and could not tell a
  request that backs off from one that has not written yet. The cost is one second of report latency.
- **Thresholds in hindsight.** A limit such as 500 shows only after it is reached. The latest stale check of each key is held, and gets a
  new class if its result exceeds what any writer aimed for, or if the next reader backs off.

`PruningTest` compares the ordered pairs of code paths, and the overwritten reads, with an all-pairs reference on random histories. Value
kinds are tested by example only: an older partner of the same path can have another kind, and is pruned.

## What failed

- **The latest partner is the worst witness on a hot key.** The benchmark passed, but against real services at 1,000 accesses/s a single
  write-back was refuted. The likely cause: its partner was the last decrement, whose request may have followed the overwrite, so no
  schedule could put it earlier. With a partner near the middle of the stale section, the bug was confirmed at 1,000 and 2,000 accesses/s.
- **Trusting times over values.** In the collector's simulation, clock error made a lost update look sequential. For consecutive writes,
  equal reads now count whatever the times say.

## Speed

Thousands of accesses per CPU-second in `bin/bench hot-key`, as the range over three seeds. The rows are cumulative and ran one after
another while the load average moved between 60 and 150 on 32 cores, so differences under about 15% are noise.

| Change | Zipf | One key | Unique keys |
|---|---|---|---|
| Primitive log, open-addressed list heads | 219-231 | | |
| Transparent huge pages (on in the rows below) | 234-252 | 247-276 | 405-506 |
| Pack accesses on arrival, sort primitive keys, test a chunk's bound before its entry | 287-319 | | |
| Prefetch table slots in batches | 263-269 | 250-290 | |
| Cache recent participants and site profiles | 248-276 | 360-418 | |
| Scan the 2 s for detached partners only in patterns that have them | 415-439 | | |
| Reuse log chunks | 404-428 | 428-466 | 698-738 |

Prefetching and chunk reuse seemed to gain nothing, so both were removed and compared on three new seeds, without huge pages. Removal was
slower in all nine pairs (Zipf 349-369 against 434-447, one key 345-368 against 395-429, unique 389-438 against 552-568), so they stay.

The first benchmark counted JIT compilation and heap growth, which lowered the figures by about a third. It now measures the second half of a run.

Three or four overlapped cache misses per access suggest a floor near 0.3 µs, against 1.8 µs measured for unique keys. What remains
is spread over table probes, rebuilding records from the log, and garbage collection. Skipping the pairing of keys that only one
trace has touched is the next thing to try.
