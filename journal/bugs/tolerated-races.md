# Designs that tolerate their race are reported

- **Found by** the authors of corpus set 6 and the tester of false reports, all models.
- **How it shows.** The five designs at the end of `docs/harms.md`, such as a soft limit, get a report.
- **Cause.** Each can be written as the same program as a bug that must be reported without a declaration: an exceeded limit, a duplicate, an oversell, a repeated invoice number or an orphan.
- **Open.** An experiment runs only the program, so none can tell the two apart. Where later code shows the tolerance, `ToleratedRaces` already raises a doubt. Doubting the rest would make those five kinds of bug `inconclusive`, so that was not tried.
- **Test.** `ToleratedRaceTest.softLimitThatNoCodeCapsIsAnAnomaly`. [Accepted races](../accepted-races.md) has the designs that are still reported.
