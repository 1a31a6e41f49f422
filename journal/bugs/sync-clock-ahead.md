# `emitters sync` retired healthy emitters if its clock was ahead

- **Found:** by a model tester, with a clock 15 s ahead and an empty list: in 5 of 6 commands.
- **Cause:** Only the command waited for the seals after its list, by its own clock. The leader passed the retried request as soon as the collectors had reached the list's time.
- **Fix:** The leader requires 2 s more, which holds each running emitter's next seal.
- **Test:** `MembershipTest.syncFromAClockThatIsAheadWaitsForTheNextSeal`.
