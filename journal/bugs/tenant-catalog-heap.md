# Each tenant's schema keeps its own copy of the catalog

- **Found by** a model tester of the store clients.
- **Shown by** 400 schemas beside a table of 1,500 partitions: 178 to 194 MiB of heap against 7, and an `OutOfMemoryError` with 128 MiB.
- **Cause.** The monitors had no bound, were outside the budget, and each held the names and links of all shared tables.
- **Fix.** `CatalogMemory` keeps equal values once, and charges them and the monitors to the budget, up to 5 MiB.
- **Test.** `CatalogMemoryTest` and `ConstraintMonitorIT`.
- **Cost.** Past 5 MiB or 2,560 schemas, further constraints are unknown, which `doctor` lists.
