# host-7: the catalog reader locks the service's account after a password rotation

- **Found by** the tester of the agent inside a service, a model.
- **Shown by** MariaDB with `max_password_errors=5`. Four seconds after a rotation and one write, the new password was blocked too.
- **Cause.** The reader retried the cached password after 0, 50, 125 ms and so on.
- **Fix.** `CatalogLogin` remembers refused credentials for all readers of the process, until the service itself logs in with them.
- **Rejected.** Keeping the reader's connection open, which survives a rotation but takes one of the user's connection slots for good.
- **Cost.** The constraints are unknown, and findings `inconclusive`, from a rotation until the service's next new connection.
- **Still open.** Each process still makes one failed login. As many processes as the server allows failures, with no successful login in between, can lock the
  account.
- **Test.** The case `mariadb-password-rotation` of the differential suite.
