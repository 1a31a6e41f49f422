# A stale cached document was `benign` because its id was right

- **Found by:** a fixer, a model, in a live run of corpus set 2 on saturated cores (repairs-13). `earlyeviction` had kept a revoked role, and its reader was said to detect that.
- **Cause:** The oracle tests one field of a key for a repair, and then excuses the whole key. Against a serial order that leaves the key absent, the first differing field is the id. That order's reader refills the key, so the ids agreed afterwards.
  The answers, `allowed` and `forbidden`, had no stored word, so they did not count as showing the difference either. The live run's data was not kept, so the match with it rests on the equal reason.
- **Fix:** A reader that uses only the copy, and does not write the field, shows the difference while any other field of the key differs.
- **Rejected:** The same condition in `restoresCell`. It leads to further experiments, and the recorded trial of `pricecache` lost its proof.
- **Cost:** None in `bin/score-corpus --flows`.
- **Test:** `RecoveringReaderTest.reproducesAStaleDocumentWhoseFirstFieldIsRight`. Both cases failed before.

## The first fix reported a correct cache

- **Found by:** a model tester of that fix (check-27). A reader that compared a cached hash's version with its source, and bypassed a stale copy without rewriting it, got a report.
- **Cause:** The fix ignored the answers, although they were equal.
- **Fix:** A reader that also uses another key or a call shows the difference only by its answer.
- **Test:** the third case of the same test, which was written with this fix. The tester's three flows are `benign` again.
