# A third party's copy that ended stale was refuted

- **Found by:** listing what the comparison omits. Calls are compared without their order.
- **How it showed:** Two requests stored prices of 70 and 80, and sent `PUT /listings/ID` with 80 and then 70. Every interleaving was harmless in the model.
- **Fix:** If both actors replace one outside resource, the last call must be that of a serial order with the same cells. Otherwise the verdict is `inconclusive`, since the receiver may order the calls by a version.
- **`POST`:** It is as often an append as a replacement, so treating it like `PUT` would leave most correct notifications undecided. It counts only if it carries a word that its request stored and the other overwrote,
  and goes to an unwatched address that is no declared effect. Without the last condition, every stubbed hop of a deep checkout, which forwards the whole request, would qualify. `postedprice` went from `refuted` to `inconclusive`, and `lockedpost` is `refuted`.
- **Computed values** (C8): A `POST` also counts if its request's write is overwritten, and it differs from the other request's call in a number or a plain word that is neither generated nor its own request's. No flow of the recorded corpus changed.
- **Not covered:** A schedule keeps production's order of calls, so only an occurrence that reversed them shows it.
- **Test:** `ReversedReplacementTest`, and the group `cleared/pushed-copies` with a locked twin.
