# A slice or a hop cleared what it had not run

- **Found by:** a model tester, and the design review for the first row.
- **How it showed:** Real double charges, a double shipment, a stale search index and a broken invariant were `refuted`.

| Case | Cause | Fix |
|---|---|---|
| A harm that did not repeat in the recorded order | A smaller scope ran next, and its refutation won | No scope clears after one has shown a harm |
| A counter in a sibling decides a request | Every clearing scope stubbed it | An anomaly of production on a coupled key is cleared only with every service live |
| A duplicate check stores the reply of an asynchronous charge, or of a `GET` that is a declared effect | It looked like a cache fill, because any watched callee and any `GET` counted as a read | The callee's work after its response counts, and a declared effect is no load. The single-key scope compares every call but a read |
| An invariant on a time stamp | The key was inert whatever was declared | A key that is `business` or has an invariant is never inert |
| The callers send two prices to an index in reverse order | Omitted code was tested only for reads | Subtrees whose serial orders leave different data do not clear if their callers change one outside host |
| A sibling ignores its idempotency key | Its two stubbed calls counted once | A callee that gets more calls than in any serial order becomes live |
| Only a response header marks a duplicate behind a proxy | A hop's responses were compared without headers | Headers count. A change to one that the hop dropped proves nothing |
| A proxy charges before it passes the call on | A hop that passed replies on was assumed to have no effect | Its calls count like those to a third party |

- **Rejected:** Running every service for each refutation. Most conflicts are on inert keys or show no anomaly: in one deep run of the fleet, 67 of 77 clearing searches were of a single key, and only 2 of the other 10 followed an anomaly.
- **Tests:** `SliceSearchTest`, `InertKeysTest`, `SlicedCheckoutIT.sliceClearsNoHarmInTheCodeThatItOmits` and `UnwatchedHopIT.hopNeitherHidesASafeguardNorClearsADuplicate`.
- **Cost:** A correct flow with an anomaly starts all of its services. A harmless duplicate call through a proxy is now an open question, like one to a third party.
- **Without an anomaly** (C2): A counter is no longer inert if one callee incremented it for both requests, answered them differently, and has no other conflict between them. That callee then runs in every scope with the paths to coupled keys (`InertKeysTest`).
- **Open:** A counter that gave both requests the same answer stays a stub, although its limit may matter at another value.
