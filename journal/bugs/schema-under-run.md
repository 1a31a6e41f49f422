# Under the chart, a replay could not read a schema beside the configuration

- **Found:** by the model tester of rollouts. A SQL race was `inconclusive` with "the schema of database postgres is not at /run/configuration/schema.sql".
- **Cause:** The chart mounts the configuration under `/run`, so that no sandbox sees its secrets, and the sandbox reads the schema.
- **Fix:** A sandbox gets the `*.sql` files that the catalog names there, or that lie directly in a directory that it names, as read-only mounts. A link counts only if its target is such a file too.
- **Not chosen:** Mounting the configuration elsewhere, which would show its webhook secrets to every service.
- **Tests:** `PrivateScriptsTest`, `finds/rollout/chart-schema`.
