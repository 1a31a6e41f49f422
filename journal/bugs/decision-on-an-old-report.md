# An accepted report of an earlier release is posted again

- **Found by:** a model tester, in `16e159c7` (operations-7 in [the list](../bug-status.md)).
- **How it showed:** After an upgrade from `3e4ec1ee`, `decide ID acceptable` made a report `benign`. At its next occurrence the same id was `confirmed` and posted. Once, the restarted collectors' new offer of the original race was enough.
- **Cause, from reading:** `Report` gives an earlier proof an `unassessed_` key, so `isSameVariant` takes the same race for a new, undecided variant.
- **Fix:** A variant without a decision takes the acceptance of an unassessed variant of its report that has the same harm, key pattern, and endpoints or signature, and no lower severity.
- **Test:** `Format4UpgradeTest.acceptedEarlierReportStaysAcceptedWhenItsRaceRecurs`.
- **Case:** `finds/operator/upgrade-then-decision`.
