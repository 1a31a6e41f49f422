# A counter's start value was a guess, and the guess refuted a race

- **Found by:** a model's run of corpus set 6 on a busy machine (check-16). `artworkreferences` deletes a file at reference count 0 while another request attaches it, and was `refuted` in one of two runs.
- **How it showed:** That run's data was gone, and five further runs all gave an anomaly. So a recorded witness was replayed with six sets of times that fit its results. One was `refuted`: the `DECR` waits long for its reply, and the `INCR` runs meanwhile.
- **Cause:** `1 -> 0` and `0 -> 1` fit either order. The seed took the order of the commands' estimated times, and started the count at 0. From there, the harmful interleaving equals a serial order. That this caused the first refutation is inferred.
- **Fix:** If two increments cancel out and were in flight together, a harmless search is repeated from the other start value. A harm there is `inconclusive`, because a bundle derives its seed from the recording again.
- **Test:** `AmbiguousCountersTest` covers only which counters are ambiguous. The repeated search was checked once, on the witness above.
- **Cost:** One more search for such a pair.

## The increment that is sent first and executes second

- **How it showed:** The flow was `refuted` again, once in two runs of set 6. Its candidate was gone, so a recorded one was replayed with random times that fit its results. Five of 21 were `refuted`, all with an `INCR` that was sent before the other request started.
- **Cause:** The repeated search had the right start value, but kept the order "the `INCR`, then the other request", which only a write in flight suggests. The search without such orders had the wrong start value. Neither combined both.
- **Fix:** The repeated search omits those orders. The five are `inconclusive`, and none of 78 further draws was `refuted`: 40 were reproduced.
- **Test:** `SlowIncrementIT`, which gave `refuted` before. Its first version moved the start by only 100 ms, and under load got the other `inconclusive` reason, because the seed was then right.
