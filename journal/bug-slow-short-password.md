# slow-short-password: a slow request records a generated password in clear

- **Found by** the clients' tester, a model. A request stored 12 characters without a name, and returned them as `password` 7 s later.
- **Cause.** Only words of 16 characters extended an event's hold.
- **Fix.** So does a word of 8 characters with a digit and both cases.
- **Still open.** A shorter or plainer value, such as a code of digits. It looks like any balance, and holding those would make every slow request's races `incomplete`.
- **Test.** `EmitterSessionTest`. The group `open/slow-code` shows the rest.
