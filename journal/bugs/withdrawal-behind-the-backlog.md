# A report's withdrawal waited for every harmless replay

- **Found by:** a model tester (promises-4). Three refunded duplicates stayed `high` reports until 48 harmless signatures had been replayed.
- **Cause:** Every job of sites with a `high` report was in the tier that "can only add detail", also the report's own second replay.
- **Fix:** That job is in the tier of reruns, which has 2 of 13 shares of the slots' time.
- **Cost:** Behind a backlog, each new duplicate effect takes one more replay from the other tiers. Not measured.
- **Test:** `RecheckTest.secondReplayOfAHighReportDoesNotWaitForHarmlessClasses`.
