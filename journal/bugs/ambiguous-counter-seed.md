# A counter's start value was a guess, and the guess refuted a race

- **Found by:** a model's run of corpus set 6 on a busy machine (check-16). `artworkreferences` deletes a file at reference count 0 while another request attaches it, and was `refuted` in one of two runs.
- **How it showed:** That run's data was gone, and five further runs all gave an anomaly. So a recorded witness was replayed with six sets of times that fit its results. One was `refuted`: the `DECR` waits long for its reply, and the `INCR` runs meanwhile.
- **Cause:** `1 -> 0` and `0 -> 1` fit either order. The seed took the order of the commands' estimated times, and started the count at 0. From there, the harmful interleaving equals a serial order. That this caused the first refutation is inferred.
- **Fix:** If two increments cancel out and were in flight together, a harmless search is repeated from the other start value. A harm there is `inconclusive`, because a bundle derives its seed from the recording again.
- **Test:** `AmbiguousCountersTest` covers only which counters are ambiguous. The repeated search was checked once, on the witness above.
- **Cost:** One more search for such a pair.
