# A decision about a key with a word in it

- **Found by:** model testers, in `16e159c7`. An accepted race on `basket:NAME` was reported and posted again for each user, whose name came from a session. In the opposite direction, accepting lost `tally:views:7` accepts lost `tally:credits:7`.
- **Cause:** A key's pattern replaced only the words of the request's arguments.
- **Fix:** In a key without another id, a word from a header or a stored value is replaced too, unless it is the first. Something must select that key's entity.
- **Cost:** Such a race gets a new report id once, and asks again. A stored category, as in `orders:paid`, is now a wildcard, as a supplied one already was.
- **Test:** `ProofsTest.givesOneOutcomeKeyToEveryUserWhomAStoredWordNames`. The case is `finds/proofs/word-id`.
- **The opposite direction:** `tally:WORD:7` is one program, with identical runs, whether the word is `credits` or a user's name, so no rule on one race is right for both. Keeping the word always would ask again for each user of `cart:NAME:7`.
  The collectors already count a site's key patterns, and past eight its signatures have none. So the outcome keeps the word, as the target `key tally:views:*`, if the key has another id and the signature has a pattern.
  A stored decision has no target, and still covers all words. The first few users of `cart:NAME:7` may each get a variant, whose decision holds that name. The test is `ProofsTest.separatesTheWordsOfAKeyThatHasAnotherId`.
- **Still open:** A word that is the key's only id (`total:views`, which has the form of `basket:alice`), a word in a field, and sites with over eight kinds of data (`word-as-only-id`).
