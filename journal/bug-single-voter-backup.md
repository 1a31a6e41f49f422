# A backup of the only voter led a second cluster

- **Found:** by the operator tools' tester, a model. A controller was restored from a backup that predated two promotions.
- **Cause:** Ratis elects a single voter without any message, so the recovery gate never saw it.
- **Fix:** Before Ratis opens such a log, `SingleVoterCheck` asks the other listed controllers, and sets the log aside if one knows a later group.
- **Cost:** A single voter whose list names stopped controllers does not start until they answer or leave its list.
- **Test:** `SingleVoterCheckTest.backupOfTheOnlyVoterDoesNotLeadBesideTheGrownGroup`.
