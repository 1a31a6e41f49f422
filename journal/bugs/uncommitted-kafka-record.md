# A transactional send is placed at its commit, although consumers get it earlier

- **Found by:** a model tester, in `16e159c7` (messaging-6 in [the list](../bug-status.md)).
- **How it showed:** A request began a transaction, sent a record, updated a wallet and committed, while a `read_uncommitted` consumer updated the same wallet. The lost update was an anomaly that called the right balance wrong.
- **Cause, from reading:** `ProducerState` begins the publish at the commit, whatever the consumer's `isolation.level`. The replay then applies the record twice.
- **Fix:** none yet.
- **Case:** `open/messaging/uncommitted-record`.
