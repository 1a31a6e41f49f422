# Stubs and cut callers decided a proof

- **Found by:** a model tester (a rate limit, a page view, a repaired cache, a claim at a third party, and a claim above a wrapping hop), the design review, and the known issues on stored statuses, codes and cache-like guards.
- **How it showed:** Correct code got reports, most of them `high`. In each case the code that made it correct had not run in the serial orders: a gateway that answers 429, a reader that validates its cache, a sibling or a third party that admits one buyer.
- **Cause:** A stub was trusted by the shape of its one recording. Proofs below a long chain, and from a hop's entry points, also omitted the callers and judged the inner request as if a client had sent it.
- **Fix:** [The validation](../whole-run-validation.md) runs the references and the harmful schedule with every catalog service live, and can veto. A stub that gave the requests different decisions vetoes too.
  Proofs below a long chain are gone. A race below a faulty caller, or from the entry points of two calls, is an anomaly. A hop that only wraps its callee's body now relays it, so its callers run.
- **Tests:** `SlicedCheckoutIT.safeguardOutsideTheSlicePreventsAReport`, `validationFetchesWhatASiblingHasCachedInMemory`, `UnwatchedHopIT.hopNeitherHidesASafeguardNorClearsADuplicate` and `DivergentRepliesTest`.
- **Cost:** See the validation's entry. A lost write below a gateway that fails in the sandbox was a report, and is now an anomaly.
- **Open:** A hop that passed every recorded reply on, but hides a refusal, still gives a report. Its recording equals that of a plain proxy, and it can never run. A recorded refusal on the same route would tell them apart, but needs a new lookup and a later retest.
