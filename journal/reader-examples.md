# Reader examples

## Problem

A verdict by experiment runs the code that reads a race's result. That code may run once a day, on another service, and the log keeps
about two minutes. Collectors see only hashes unless they decompress a batch.

## Options

| Option | Outcome |
|---|---|
| Shards select examples | Not built. Every shard sees every site, and a shard is rebuilt whenever a partition moves |
| Controllers store them | Not built. Simple to query, but hundreds of MiB that are refreshed hourly would cross the leader |
| Two owners per site by rendezvous hashing | Not built. It needs new peer messages and a repair after each change of membership |
| Both collectors that store a batch sample it | Chosen. Two holders without coordination, and a known site costs one hash probe per batch, not per access |

The price is redundancy: a busy site is captured by every collector that receives it. One fetched trace marks all its sites as captured,
which bounds the lookups by flows instead of sites. The cost at peak load has not been measured.

## What the first design missed

- A delivery has no access, so no batch names its consumer. Consumers are found from the publisher's example, by message id.
- A job's first sampled run is usually idle. Runs are ranked by their number of distinct sites.
- Code in `main` is recorded as a job. A service that seeds its store at start-up would have been offered as a repair job that cannot be
  started. It counts only once the same process repeats it.
- With a word as id, each key is its own pattern. Taking every path word for an id made `user:ann:cart` match `user:eve:wallet`, because
  `cart` is in `/cart`. Fixed path words now count only for a key with no other id.

## Job periods

The remaining delay of a cron job is not its period: a daily job can be 30 s from midnight. The agent evaluates the expression over a week and
reports the longest gap. Sampling on the hour gave 15 h instead of 15 h 1 min for `0 * 9-17 * * *`. A sleep loop has no declared period, so it runs once. Failing its calls, as
the end of any run does, ended the loop's thread before its next sleep; they get empty replies instead.

## Two silent limits

A query returned its first 64 examples but recorded every site as consulted, and the oracle ran only the first 12 of those when it
looked for a decision, an observer or a repair job. A payout behind either limit left a finding `low`. A query now returns every example,
or fails above 512. The oracle's searches are lazy streams over all readers, so they stop at the first hit. A conclusion that needs every
reader to be unaffected is still not drawn with more than 12. The time that hundreds of real readers take has not been measured.
