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

`PruningTest` compares the ordered pairs of code paths, and the overwritten reads, with an all-pairs reference on random histories. `ArrivalOrderTest`
adds increments, fields, a hot key and late arrival. Value kinds are tested by example only.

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
is spread over table probes, rebuilding records from the log, and garbage collection.

## Pairing only what may conflict

In checkout traffic most accesses have no partner, yet each one took four or five table probes and was rebuilt as objects several times.

| Option | Result |
|---|---|
| A filter in front of the shard that drops keys of one request | Not built. A detached access or a sequential write needs such a key up to 60 s later, and path examples and value ranges learn from uncontended requests |
| Raw bytes in the log, decoded on demand | Not built. It would halve the memory, but every access would be parsed a third time for that learning |
| Radix-partition each second by key and sweep | Not built. Requests that span seconds would need a second mechanism |
| One list per key, with the trace index and the pruned lists built on first need | Chosen. The pairing code is unchanged, so its output can be compared exactly |

Each chunk of the log has a running maximum of time, so following a link into the past ends without touching the entry. The maximum
includes trace starts: a lagging clock can stamp an access before its own trace began.

**Equivalence.** The previous analyzer (`50ab233`) ran beside the new one on 380 random histories with fields, branches, loops, detached
work, long requests and late arrival: 4 million accesses and 2.8 million witnesses, all identical in order, content and count. The
cache of recent participants was off in both, since it hides accesses that arrive after an entry is cached, and path examples were not
throttled. The comparison found one real fault: a pattern's usage was lost if the table had been full at the site's first access.

Nanoseconds per access for one shard with a third of 1 million events/s, in a single-threaded harness on a machine with a load
average of 50 to 90, where a dependent cache miss took 430 ns and an overlapped one 15 ns. Single runs:

| Version | Split a batch | Parse and buffer | Link, pair, publish |
|---|---|---|---|
| Before, from the profile of `bin/bench ingest` | 210 | 420 | 1,680 |
| Lazy lists, labels left encoded, radix sort, write history loaded on demand | 118 | 199 | 848 |
| Also: site fields in one object, one path example per second, steps of 300 ms, prefetched links and chunks | 110 | 188 | 559 |

The guess for the first step was 250 ns in all. The profile showed why not: between two ticks the caches lose the 1,800 sites, and
each site was four objects deep. Path examples alone took 130 ns.

A single hot key became 23% slower, because its trace index lost the prefetch. With that restored it was 4% slower in one
pair of runs, and its median in three later pairs was 17% below `baseline`. That is 0.11 instead of 0.09 cores at 50,000 accesses/s,
and was accepted for twice the speed on uncontended keys.
