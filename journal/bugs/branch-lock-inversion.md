# Two branches of a request deadlock

- **Found by** a model tester of the connectors.
- **Shown by** `Mono.fromFuture(publisher.doFinally(...).toFuture())` in a WebFlux controller, which stopped answering after 7 to 478 requests.
- **Cause.** A branch took its own lock and then its parent's, to fork. The parent took its own and then the child's, to join a future. A future can link any two branches, so their locks have no order.
- **Fix.** All branches that see one join table share one lock. [The other locks](../agent-own-io.md#locks) were checked too.
- **Rejected.** Resolving the future's work before taking the lock forks at other moments, which would renumber the steps of stored bundles. Giving up on a busy lock would make labels depend on timing.
- **Test.** `AsyncBranchTest` pauses the two threads at the locks. `reactor-stress` and `coroutine-stress` of the differential suite send 2,000 requests each and check the heap.
  With the release, `coroutine-stress` deadlocked and `reactor-stress` did not. A first version, whose joiner was never the parent, deadlocked in neither.
- **Cost.** 16 bytes for each request. Its parallel branches fork and join one at a time. The tester's case answered 19,806 requests in 60 s on a busy machine.
