# Probes failed on ids that are words

- **Found by:** the first run of the [corpus's variations](../irrelevant-changes.md).
- **How it showed:** `listing` and `chargertariff`, two diverged copies that are reports with numeric ids, were anomalies. Every Redis key's pattern had lost its prefix, as in `*:stock:*`.
- **Causes:**
  - The test that two keys are copies alters each id of the request, and altered only ids with a digit. It also discarded a run whose `UPDATE` found no row of the other entity.
  - A route keeps an id that is a word. So a probe on another entity matched no live route and failed at its first call to a service. That holds for a reader's example too, so a repair behind a gateway went untested.
  - A word of the path is a parameter if the code passes another word on. A proxy does that with every word, so a key's prefix became an id, and any key belonged to an entity.
- **Fix:** Words that select one of the two keys are altered too, and a failed write counts as an attempt. A probe's ids replace the recorded ones in all of its calls and entries. The last live entry that has the word in its path must pass it on as well.
- **Test:** `CorpusVariationIT` failed for each of the first two causes. The third showed in the first run's findings, and that test asserts the pattern.
- **Cost:** One more probe for each such word. A decision about a key pattern that had lost its prefix is asked once more.
