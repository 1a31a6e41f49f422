# Posts were lost or repeated, because one flag stood for all receivers

- **Found by:** two model testers in `16e159c7`, and the last row by the fault test.

  | How it showed | Cause |
  |---|---|
  | A repaired `low` report got no withdrawal | A retry made it `benign` before its recheck, and only a recheck caused that post |
  | One failing receiver cost the others their withdrawal | A withdrawal needed the flag, which needed all receivers |
  | A team never got a report that reached its service later | The flag was already set |
  | Two withdrawals had one `Raceproof-Delivery` | The id held only a count, which `delete` resets |
  | A paused leader posted a report under a second id | It read that count after its successor had raised it |

- **Fix:** Each receiver has a stored `Delivery`, whose id is fixed before the request. Any replay that makes a posted report `benign` withdraws it. See [report-state](../report-state.md).
- **Cost:** Two commands for each attempt. After the upgrade, a report that had become `benign` without its withdrawal gets that post.
- **Tests:** `ReportModelTest`, `AnnouncementsTest`.
- **Cases:** `repaired-low-report`, `withdrawal-with-failing-receiver` and `delete-and-recur` of `finds/history`; `low-withdrawal`, `second-team` and `withdrawal-beside-failure` of `finds/operator`. The paused leader has only its unit test.
