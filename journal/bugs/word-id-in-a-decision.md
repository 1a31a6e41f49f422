# A decision about a key with a word in it

- **Found by:** model testers, in `16e159c7`. An accepted race on `basket:NAME` was reported and posted again for each user, whose name came from a session. In the opposite direction, accepting lost `tally:views:7` accepts lost `tally:credits:7`.
- **Cause:** A key's pattern replaced only the words of the request's arguments.
- **Fix:** In a key without another id, a word from a header or a stored value is replaced too, unless it is the first. Something must select that key's entity.
- **Cost:** Such a race gets a new report id once, and asks again. A stored category, as in `orders:paid`, is now a wildcard, as a supplied one already was.
- **Test:** `ProofsTest.givesOneOutcomeKeyToEveryUserWhomAStoredWordNames`. The case is `finds/proofs/word-id`.
- **Still open:** The opposite direction. `tally:WORD:7` is one program, with identical runs, whether the word is `credits` or a user's name, so no rule on one race is right for both.
  Keeping the word wherever the key has another id would ask again for each user of `cart:NAME:7`, and store names in decisions. The number of distinct words in production could tell them apart, and only the collectors see it.
