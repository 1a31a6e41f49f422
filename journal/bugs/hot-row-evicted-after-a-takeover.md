# After a collector's loss, a hot row that fit the heap was evicted

- **Found by:** a model tester (overload-5 in [the list](../bug-status.md)).
- **How it showed:** Two minutes after its owner was killed, a row with 3,000 accesses/s still made a fifth of the windows incomplete, on a collector with the same heap and little other traffic.
- **Cause:** The partitions that move in one epoch form a shard, and each shard had a fixed share of the memory, by its number of partitions.
- **Fix:** A shard can also use what the collector's other shards leave free, and returns it when they grow.
- **Tests:** `ShardMemoryTest`, and the group `finds/history/hot-row-takeover`.
