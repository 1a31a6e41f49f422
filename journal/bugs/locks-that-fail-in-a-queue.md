# Fixes that fail only at a third request were `fixed`

- **Found by:** a model tester, on `a593721b` (maintenance-1 and maintenance-5).
- **How it showed:** Six wrong fixes were `fixed`, and production went on losing updates: waits that never take the lock, a monitor that is removed from its map, waits that give up after 1 s and proceed, and an unguarded write after a failed compare-and-set.
- **Cause:** A rerun has two actors. One waiter is safe without the lock, it waits for only one holder, and a fallback has nobody left to race with.
- **Fix:** A request that fails to take a lock, and then repeats an operation of the holder or reads and changes the harm's data without taking it, is a doubt. A waiter's timers run for 5 s beyond the holder's pause, while leases and the stores' clocks do not, because each holder of a queue has a lease of its own. A failed write that is followed by a write at a new site counts as retried, so the existing injection of conflicts reaches the fallback.
- **Locks in memory** are in no event. If one request blocks the other, a copy of the waiter is sent once the first has ended. If that overtakes the waiter, the lock's object was replaced.
- **Wrong guesses:** The rule on waiters first ran only in the paused schedules, where the longer wait made the waiter time out before it reached its work. It also required a write, which a waiter that finds too little stock never makes.
- **A second line:** No rerun covers every number of requests. A `fixed` report now becomes `inconclusive` if a signature that is newer than its proof has an undecided anomaly on its key pattern and builds. It is not `confirmed` again, since nothing proved the harm.
- **Options:** A whole search with a copy of a request as a third actor was not built. A stock of 10 refuses the copy of an order for 6, so it would also need a search of thresholds with three actors.
- **Tests:** `IncompleteFixIT`, `FindingLifecycleTest`, and the cases of `cases/finds/maintenance`.
- **Cost:** Each rerun without harm has two or three more runs. A fix that polls for its lock runs up to 300 more steps in each of four schedules. A lease of up to 5 s that the waiter's own clock judges is `inconclusive`, as is a lock that fails open before a safe write.
- **Remains:** A wait of over 5 s, or of over 150 attempts, does not run out.
