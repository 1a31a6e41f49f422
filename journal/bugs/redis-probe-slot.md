# The Redis probe keeps a slot that the service's pool needs

- **Found by** checking [the agent's own I/O](../agent-own-io.md), by a model.
- **Shown by** a server whose `maxclients` equals the pool's size. The pool's second connection was refused.
- **Cause.** The probe's connection stayed open for as long as the service was busy.
- **Fix.** It asks `INFO clients` after the service has connected and every 10 s, and closes for 10 s near the limit.
- **Test.** `ProbeSocketIT`, and the case `redis-during-full-pooler`.
- **Cost.** Near the limit there are almost no pre-images, and a new replication id is seen up to 10 s late. Before Redis 6.2 the limit is unknown.
