# MongoDB queries lack reads, and a view clears a race

- **Found by** a model tester of the connectors.

| Shown by | Cause | Fix |
|---|---|---|
| A duplicate insert behind `data.order.customer.id` or `lines.0.voucher` had no finding | An insert names values down to three names, and without array indexes, but any filter counted as identifying | A deeper filter also reads `collection:*`, and one with an index also the key without it |
| An oversell whose check is `$match` and `$addFields` had no finding | A summary has no documents, so the returned `_id` was not read | The identifiers of results that are no groups are read |
| A lost update through a view was `refuted` | The sandbox seeded the view as a collection that no write changes | A query of a view carries its source, reads the same values there, and is an unknown read |

- **Test.** `MongoClassifierTest`, `CollectionSchemaTest` and `SeedingTest`.
- **Cost.** A race through a view is `inconclusive`, not confirmed. The emitter also waits up to 500 ms for the first schema of a collection that is only read.
- **Left.** A view that an older agent recorded, or whose schema was not yet read, is still taken for a collection.
