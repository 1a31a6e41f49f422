# late-rerun-limit: correct fixes of a lost debit stay undecided

- **Found by** the last fixes' tester, a model, as a regression of [fixed-overdraft](bug-fixed-overdraft.md). Six correct fixes that b592f628 clears stayed `confirmed`, with "a rerun could not decide".
- **Cause.** The search at the limit runs a refusal path that production never ran, and `RerunLimits.findDoubt` returns every doubt there. An outside call on that path has no recorded reply.
  `RetryExhaustion` takes an `INCRBY` that undoes a `DECRBY` for a retry, probably because both have one code site.
- **Still open** (`rerun-limit`). No fix was tried. The earlier fix stays, because clearing a wrong fix was worse.
- **Test.** The group `open/rerun-limit`, which is expected to fail.
