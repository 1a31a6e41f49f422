# A milestone that only a statement tests was cleared

- **Found by:** the project's own documents (C1).
- **How it showed:** Two requests count an order, and each gives a gift if `SELECT ... WHERE quantity = 30` finds the row. At 20 orders the race was `refuted`.
- **Cause:** Thresholds came from the comparisons of Java code, and from bisection, which finds only a limit that refuses a request.
- **Fix:** The numbers that the commands on the contested key compare are thresholds too. The search starts where neither, one or both requests reach each.
- **Options:** Parsing each condition would tell which column a number belongs to, but needs a parser for Lua too. A number of another column only costs searches. Probing for a changed path first would miss `INSERT ... SELECT`, whose steps stay the same.
- **Test:** `ThresholdSearchIT`, with `filtered`.
- **Cost:** Up to four searches for each number, and only if a request can use the key before and after the other's write. An atomic update or a lock costs none.
- **Left open:** A number that only a library, a routine, a script's argument or another stored value holds, and a limit of over 1,000 rows.
