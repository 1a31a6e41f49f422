# Baseline

The tag `baseline` is commit `4c7bc2774093d397ca6b9c0c65855942d5207ef8`: the first with the whole path from agent to
proven report, its manual, and `bin/bench ingest` and `bin/bench agent`. Later versions are timed against it.

It is not entirely unoptimized: one pass over the resource shard's cache misses precedes it (see `pruning.md`).
