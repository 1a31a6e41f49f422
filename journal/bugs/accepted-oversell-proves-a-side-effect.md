# An accepted oversell was reported again through its side effect

- **Found by:** a model tester, in `fcc82b30` (releases-4 in [the list](../bug-status.md)), during [upgrades from the four releases](../release-upgrades.md).
- **How it showed:** An oversell of the fleet was accepted on 16e159c7. After the upgrade and a `retry`, it had a second, `confirmed` variant with the same proof and the shape `stale_input_all_accepted_proven`.
- **Cause:** It needs no upgrade. The [search for a further harm](accepted-outcome-hides-harm.md) excludes the accepted cells and judges the next difference, here a callee's call. `Oversell` is a statement about the whole run and ignores the violation's cells, so it held again.
- **Fix:** Beside an accepted oversell, the other differences are judged without that proof. A rerun's search for its reported harm keeps it, so that an unfixed oversell is not called `fixed`.
- **Rejected:** Dropping a further judgment with the same proof could hide a lost write, because `Oversell` is tested before `LostWrite`. That is from reading: in two model flows, the lost write matched a serial order or was judged first.
- **Cost:** A difference without a proof of its own is covered by the acceptance, as beside any other accepted outcome.
- **Test:** `AcceptedOutcomeTest.acceptedOversellIsNoProofOfAnotherDifference`, which failed before the fix.
