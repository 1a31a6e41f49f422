# A fix that exempts one value of an unrecorded column becomes fixed

- **Found by** the operator's tester, a model.
- **Shown by** a fix that locks the row unless its tier is `wholesale`, tested in SQL or in Java.
- **Cause.** No sample equalled the constant.
- **Fix.** The samples include the operand of an inequality or a disjunction. Unconstrained text that a new query selects by name, and no statement tests,
  gets no sample, so it passes only if the run outputs a copy of it.
- **Still open.** Code that compares a number, or a column of `SELECT *` or of a locking query, with a constant. The group `open/exempt-tier` shows the first.
- **Test.** The builds `tier-filter` and `tier-text` of `SqlFixRerunIT`.
