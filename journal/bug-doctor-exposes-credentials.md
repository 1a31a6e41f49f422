# doctor-exposes-credentials: a service under `doctor --credentials` could read them

- **Found by** the operator tools' tester, a model.
- **Shown by** a service that read `admin.token` and `ca.p12` in `doctor`'s sandbox.
- **Cause.** `TemporarySandbox` took the directory only from `RACEPROOF_CREDENTIALS`.
- **Fix.** Every sandbox hides both the option's directory and the variable's.
- **Remaining.** `doctor` and `replay` are given no data directory, and `--data-dir` has no default, so they do not hide the data of a node on the same machine (case `replay-exposes-data`).
- **Test.** `CommandLineIT.doctorHidesItsCredentialsFromTheService`.
