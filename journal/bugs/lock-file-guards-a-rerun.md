# A lock file guarded both instances of a rerun

- **Found by:** a model tester, on `73bf7f3c` (frameworks-10).
- **How it showed:** A fix by `createNewFile` in the temporary directory made a report `fixed`, and two containers still charged twice.
- **Cause:** The rerun's two processes share the sandbox's files.
- **Fix:** In a sandbox, the agent reports each file that a request locks or creates only if absent. If both requests of a service with several instances do so with one path, the rerun is `inconclusive`. A second temporary directory would have covered only that directory.
- **Tests:** `RerunIT`, and the case `file-lock`.
- **Cost:** A lock on a file system that the instances do share is `inconclusive` too.
