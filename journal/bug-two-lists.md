# Appends to two lists in opposite orders get no finding

- **Found by** the project's own documents. The missed races' tester, a model, showed it.
- **Shown by** two payouts that push a payee and an amount onto two lists. Each payee gets the other's amount.
- **Cause.** Pruning, `Commutativity` and the schedule search take two appends for commutative, and the oracle ignores the order of elements.
- **Still open, and not attempted.** Changing pruning alone would refute the race. A fix must also reverse the appends, and find a reader whose effects
  have arguments that they have after no serial order.
- **Test.** The group `open/no-finding`, which is expected to fail.
