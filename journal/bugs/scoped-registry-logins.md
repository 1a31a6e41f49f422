# Only a registry's first login was used

- **Found:** by the model tester of rollouts. With the logins `REGISTRY/billing` and `REGISTRY/shop`, `shop/cards` was pulled with billing's, and refused.
- **Cause:** The login was looked up by the host alone.
- **Fix:** The login with the longest path that contains the repository applies, and otherwise the host's.
- **Test:** `RegistryRepositoryTest.usesTheLoginOfTheRepositorysProject`.
