# A collector with a starved CPU stayed in the map, or returned to it

- **Found by:** the design review (loop E, and X14 in [the list](../bug-status.md)), and `bin/bench failover`.
- **How it showed:** A collector that ran for a tenth of the time was ejected, passed probation 10 s later, and was then exempt because it rebuilt. Windows were up to 16 s late, and the fleet sampled.
- **Cause:** Ejection and probation measured only round trips through the acknowledging thread, which an idle collector answers in time on very little CPU.
- **Fix:** A collector on probation, or whose analysis has been behind for 3 s, compares the share of a CPU that a busy thread gets with that on the members. Below half of their median, it is ejected or stays out.
- **Tests:** `AnalysisCostTest.starvedCollectorIsEjectedUntilItsCpuReturns`. `nobodyIsEjectedForACostlyKeyOrACpuThatAllLack` guards the fix, and passes without it.
- **Cost:** While a collector is tested, each member spins for 5% of a core, and one on probation for 20%. See [recovery.md](../recovery.md).
