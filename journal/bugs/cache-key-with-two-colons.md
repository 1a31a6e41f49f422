# A secret after two colons stayed in clear

- **Found by:** a model tester, on `73bf7f3c` (frameworks-13).
- **How it showed:** The collector's files held Spring's cache key `apiKey::SECRET` in clear.
- **Cause:** A name covers the next segment of a key, and that segment was empty.
- **Fix:** Two colons are one separator, for the segment after a name and for the value that a key names, as in `password::7`.
- **Tests:** `KeyNamesTest`, and the case `cache-key`.
