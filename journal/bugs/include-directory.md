# A node did not reload when an `include` directory appeared

- **Found:** by a model tester, who added the pattern 5 s before its directory. Every node kept the previous configuration until the main file changed again.
- **Cause:** The missing directory failed the reload before the new patterns were stored, so the node watched the old ones.
- **Fix:** The patterns are stored first, and whether each directory exists is part of the fingerprint.
- **Test:** `CatalogFilesTest.directoryThatAppearsAfterItsPatternIsAChange`.
