# Review of the changed tests of the agent, redaction, images and stores

A model tester who wrote none of these changes read every existing test that changed between `16e159c7` and `c18e0d23` in `agent`, `redaction`, `payload`, `stores`, `images`, `deploy` and `cases`,
and the agent's JDBC tests in `system-tests`. No test of these modules was deleted, and no timeout, workload or seed was relaxed. `payload` and `deploy` have no changed test.

## Changed expectations or set-up

| Test | Change | Verdict |
|---|---|---|
| `AgentLifecycleIT`, the copied context | A second copy of a context must now take a relay branch of its trace, and not start a trace | As strict, for a new behavior. The two copies must still be told apart, and a stale context is still refused |
| `MongoClientIT` | `drop` must have an `APPEND` access, where it had none | As strict. The list is still exact |
| `RedactionDigestTest` | A new digest | As strict. See below |
| `CatalogImagesTest.fingerprintFollowsTheTag` | First sets an empty list of live builds | As strict, with a product reason: the image is unknown until that list arrives, which a new test asserts |
| `CatalogAccountIT.readerLeavesTheLastSlotFree` | The helper logs in to learn the limits, which it read on the service's connection | **Looser, with a product reason.** The assertion is the same, but the set-up now takes the last slot for a moment, which the old test ruled out. The agent may no longer query a service's connection, and `docs/sql.md` states the cost. This test does not check that the slot is free afterwards |
| `CatalogAccountIT`, the rotation and the query quota | The same helper. One test releases its connection instead of closing it | As strict |
| `CatalogAccountIT.constraintsSurviveAPoolsLoginsAndAnExhaustedQueryBudget` | Its loop of nine logins ends when the budget refuses a probe | As strict in its result: the constraints must be known, and the next read deferred by over 600 s. The helper's own probes bypass the budget |
| `JdbcRecorder` | No longer reopens a connection that the probe has closed | Stricter |
| `RecordingClient` | Can omit its probes of the time to live | As strict. The default is unchanged |
| `cases/groups.tsv` | `deepstoredstatus` moves from `open/` to `sliced/`. Seven groups are new | Stricter: the case must now pass |
| `cases/run-groups`, `cases/host`, `cases/README.md` | 250 ports for a job instead of 150, new cases, MySQL's driver | No check changes |

## The redaction digest

A new digest accepts any change, so the reviewer ran the generator's 20,000 requests on both builds and read the first difference of each output. 42 of 340,000 outputs differ.
Most replace more, use another token, or escape a control character of malformed JSON.

In at least three (seeds 5909, 8296 and 8795), the pass that only replaces known secrets no longer replaces a value that the release did. Each is a string of malformed JSON, and the first pass still replaces it where it has its name.
A copy of such a value without its name might stay in clear. That was not tried on a running service.

## Only additions

`ComparisonRewriterTest`, `CoroutinesIT`, `ProtobufMessagesTest`, `ProbeSocketIT`, `RegistryRepositoryTest`, `FailClosedTest`, `MongoRedactionTest`, `CollectionSchemaTest`, `MongoClassifierTest`, `SeedingTest`,
`RedisStoreTest`, `SqlClassifierTest`, `AliasContract`, `RedactionBenchmark`, and the differential suite's `Case` and `ReactorCases` only gain tests, rows or cases. They are as strict as before, or stricter.
