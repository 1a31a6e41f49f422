# A cache is reported although an expiry or a bulk clear ends it

- **Found by** the stores' tester, a model (stores-1 to stores-5).
- **Shown by** twelve correct cache-aside flows that were `confirmed` as stale for good. Production served the right price within 22 s.

| Code | Cause | Fix |
|---|---|---|
| A job's `deleteMany` | The probe's run knew no version of the document that the race had created, so the deletion was a failed claim | A matched deletion without a known document deletes its predicate |
| A job's `updateMany` with `$unset` | The job leaves a document that no serial order has, so it repaired nothing and counted as tested | A due job that changes an entry which a read-only request filled is an untested repair |
| `EXPIRE key 2` in a job or consumer | An expiry without a check had no access | Without a check or an own write, one of up to 60 s deletes the time to live, and a longer one in a job reads it. A job whose probe leaves a short time to live is an untested repair. The search for later writes takes such a deletion for one of the key |
| A request's `FLUSHDB`, or its script with `KEYS` and `DEL` | The example was stored under the key `*`, and the script had no access | The example is stored under the pattern. The script deletes the patterns among its arguments, or `*` if it has none |
| A request's `TRUNCATE` | It was an append, of which no writer's example is kept | It is a deletion, as `DELETE` without a filter is |
| `TRUNCATE a, b`, `DROP TABLE`, `RENAME` | The text was searched for one name after `TRUNCATE` | Each listed table is deleted |

- **Rejected.** An access for every unchecked `EXPIRE` would pair all endpoints that renew a session, and make each of them a repair. A write of `*` by every script that lists keys would make a per-user logout a repair of all keys.
- **Cost.** About 80 more bytes for each entry that uses Redis. A request's flush that has an example delays reports on its database by up to 64 s.
  A job that swaps a table now runs in the sandbox, which keeps the schema that it leaves. A stale cache whose entry a job changes for another reason is an anomaly. So is one [beside an unrelated script or a refreshed expiry](unrelated-clear-vetoes-a-report.md).
- **Remains.** A consumer's or request's `EXPIRE` is no repair after a read of the key, or if it is over 60 s and within a larger `max_staleness`. A request's script that takes a prefix and appends `*` itself has no access. A request's pattern with an id counts only where `*` stands for one segment.
- **Test.** `ImplicitAccessIT`, `IndirectRepairTest`, `PossibleRepairTest`, `ExampleServiceTest`, `SqlClassifierTest`, `SeedingTest`, and the groups `finds/stores`.
