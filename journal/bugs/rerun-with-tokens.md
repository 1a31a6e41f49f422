# Reruns misjudged a build that tests a minimized word

- **Found:** by the model tester of verdicts. A fix that left deposits with `"source": "voucher"` racy was `fixed`, and the right fix `WHERE status = 'pending'` stayed `confirmed`.
- **Cause:** Minimization replaces each word that the reported build does not test, and a rerun gave those tokens to a build that does.
- **Fix:** A rerun [guesses the words](../token-guesses.md) from what the new build compares the tokens with, and searches again with each.
- **Cost:** One more search for each guess, up to 16. Most reruns have none.
- **Test:** `RerunIT`, with the builds `decrement-checked-unless-voucher` and `decrement-checked-only-voucher`.
