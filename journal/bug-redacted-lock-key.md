# Locked code was reported if only one request redacted the name of the lock

- **Found by** the clients' tester, a model.
- **Symptom.** Two services locked `lock:ACCOUNT`. One received the account as `account_number`, the other as `account`. A double charge was reported that production cannot have.
- **Cause.** One recording held the token and the other the clear value, so the replay took two locks.
- **Fix.** `TokenAliases` pairs each entry's tokens with other entries' clear values of the same format, and replays a predicted harm with the pair as one value. If the harm vanishes, the finding is `inconclusive`.
  The experiment knows nothing about locks, so it applies to any guard that the value selects.
- **Rejected.** Giving the sandbox the key, or recording a keyed digest of clear values, would decide it exactly, but lets the cluster link tokens to originals.
- **Cost.** Up to four more replays of such a harm. A predicted race under two different locks whose names form such a pair is `inconclusive` until production shows it.
- **Not covered.** Two such values that each guard the data alone, a value that each request spells differently, and a token from an `Any` of an unknown type. Reruns of bundles skip the experiment.
- **Still open** (`redacted-lock`). The group `open/redacted-lock` gets a false `high` report for a lock name that joins two redacted values, and for one that drops the dashes of a redacted value.
  The experiment equates one pair at a time, and only values of one format. No fix was tried. Dashes in the clear value, and an unknown `Any` whose caller is replayed too, are `refuted` (`secrets/redacted-lock`).
- **Tests.** `TokenAliasesTest`, and the group `secrets/redacted-keys`.
