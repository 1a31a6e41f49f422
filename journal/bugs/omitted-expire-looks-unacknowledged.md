# A coupon used twice failed its validation

- **Found by:** two runs with 400 services, in each of which the validation vetoed a real double use: "the proof does not hold for the outcome". The exported candidate repeated that on one machine.
- **Cause:** the second checkout hit a cache, and so omitted a fill. That is harmless unless a delivery of its own may be repeated, which the oracle assumed if the actor's last command was omitted and used only that delivery's queue. The last command was a rate counter's first `EXPIRE` in another service. It has no accesses, so the test held trivially.
- **Fix:** only a command of a delivery's trace can be its acknowledgement.
- **Test:** `AcceptanceTest`.
