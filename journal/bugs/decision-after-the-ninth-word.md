# A decision for one word covers all after the ninth

- **Found by:** a model tester, in `72978223` (changes-5 in [the list](../bug-status.md)).
- **How it showed:** An owner accepted a loss on `tally:views:*`. After the endpoint had served nine other words, losses on `tally:credits:*` got no finding.
- **Cause:** Past eight words an outcome has no [key target](word-id-in-a-decision.md). `OutcomeKey.isSameOutcome` matched it with the accepted variant, which absorbed its proof.
- **Fix:** A stored key with a key target does not stand for an outcome without one. A stored key without targets still stands for any, so earlier decisions hold.
- **Test:** `OutcomeTargetTest.decisionWithAKeyTargetDoesNotCoverAnOutcomeWithoutOne`. The case is `ninth-word` in `cases/finds/changes`.
- **Cost:** An accepted race on `cart:NAME:7` asks once more after the ninth name. That decision has no target, and covers all words.
