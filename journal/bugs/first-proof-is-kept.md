# A report kept its first proof for good

- **Found:** by the model tester of verdicts. A lock for each user fixed a report whose first proof was a double click, although production had also raced two users. After a
  deployment moved the code, a report named its old lines although the race recurred.
- **Cause:** Only a stronger proof replaced the shown one, and a rerun stored the new lines' hash, which made each later proof redundant.
- **Fix:** An equally strong proof replaces the shown one if the words that its requests share are shorter in total, or as long once the lines have moved.
- **Rejected, without building them:**

| Option | Fault |
|---|---|
| Vary the request value that names a new lock | It rejects a lock on the user where each wallet has one user, and every idempotency key |
| A variant for each set of equal fields | Headers and amounts are equal by chance, so the variants and their reruns grow exponentially |
| Show the rerun's proof | It holds reader examples that were never minimized, and production has not shown it |

- **Cost:** One minimization for each replacement. The length only falls, so there are few. Occurrences that differ in other values of equal length still count as one,
  and a report of an earlier release keeps its proof until it is reopened.
- **Tests:** `ShownProofTest`, `SharedWordsTest`.
