# Later batches of a MongoDB cursor held secrets in clear

- **Found by** the tester of the connectors, a model (connectors-5, case `cursor-secrets`).
- **Shown by** passwords and API keys in a collector's log, from the 102nd document of `{$project: {current: "$password"}}` or of `find({name: "api_key"})`.
- **Cause.** Redaction took a result's name, and the decision to omit it, from the command. A `getMore` has neither a filter nor a pipeline.
- **Fix.** `CursorLabels` lists the last 1,024 cursors whose query could be inspected, with its label. A `getMore` of any other cursor is omitted, so a lost table entry fails closed.
  The table is per process and by cursor id: one per request and collection would confuse two open cursors, and a cursor can outlive its request.
- **Cost.** A cursor whose first reply was sampled out or exceeded 256 KiB has no recorded batches. Each counts as unwatched.
- **Test.** `MongoRedactionTest.laterBatchIsRedactedByTheQueryOfItsCursor`.
