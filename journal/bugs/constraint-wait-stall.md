# Waits for constraint checks made batches late

- **How it showed:** On a busy machine, set 5 of the corpus reproduced 38 of 45 bugs in one run and 25 in another. The rest were `incomplete`, each because of one to three late batches, although no collector was overloaded.
- **Wrong guess:** The first time, it was put down to the machine's load. But each service was late only once, when its traffic began.
- **Cause:** Thread dumps every 3 s showed one service's emitter thread in `ConstraintMonitor.awaitConstraints` in 9 of 25 samples. Each event waited for the *latest* check, and continued writes start eleven checks in a row.
  When a read of the catalog takes a second or more, as with hundreds of tables, those waits add up to more than the 15 s deadline.
- **Fix:** An event waits until at most 3 s after its own command, which covers the check that its write started. One run of set 5 beside the whole test suite then reproduced 44 of 45.
- **Test:** None in the suite, because the fault is a duration. `corpus/verify --set 5` shows it on a busy machine.
