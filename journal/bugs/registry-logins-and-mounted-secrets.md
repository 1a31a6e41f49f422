# Registry logins and mounted Secrets reached logs, sandboxes and reasons

- **Found by** the tester of rollouts, a model (rollout-8 to 10).

| Case | Cause | Fix | Test |
|---|---|---|---|
| `identity-token` | The worker logged Jib's message, which quotes the parameters of the token request | A failure of the token service is reported by its status or type, without a message or cause | `RegistryRepositoryTest` |
| `late-login` | A mount hides only a path that exists, and an overlay shows later files | Before each job, a sandbox is replaced if it shows a private path of any kind | `SandboxIT` |
| `secret-file` | A file of several lines was searched only for assignments | Each line is masked as a variable's is, and so is each random word | `SecretMaskTest` |

- **Cost.** One sandbox restart after a late login. A reason no longer quotes a line of a mounted file.
- **Still open.** A file that is created while a sandbox runs is readable there until its next job. Mounting over the absent path would close that, but must create it and its parents in the overlay, which can fail where they belong to another user. It was not tried.
