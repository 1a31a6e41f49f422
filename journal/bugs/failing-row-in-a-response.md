# A database's error put a whole row into a response

- **Found by:** a model tester, on `73bf7f3c`, as a lead from one run (frameworks-14).
- **How it showed:** A service returned the message of a violated check constraint. PostgreSQL's detail, `Failing row contains (...)`, held the row's password, which stayed in clear.
- **Cause:** The detail has no column names, and the request had never read the value.
- **Fix:** Text redaction replaces everything from that phrase to the text's last parenthesis. It knows only the English message.
- **Test:** `FailClosedTest.redactsTheRowInADatabaseError`. The tester's run was not repeated.
