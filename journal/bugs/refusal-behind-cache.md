# A cold cache hid what decides a refusal

- **How it showed:** Inside a deep checkout, the fleet's `coupon/check-first` was an anomaly, although it is a report by itself.
- **Wrong guess:** That neither the surplus charge nor the surplus record counted. Prints in the recorded trial showed that both did.
- **Cause:** To show that the coupon decides the refusal, the oracle reverts it after the first request and sends the second, which must then do all the work that it does alone. Alone it also fills a price cache, and after the first request it hits.
- **Fix:** It is enough that the request gets its solo answer, resumes some of the omitted work, and skips only writes to keys that it has just read. The same candidate is then an oversell, in one run.
  The scores of the recorded trials are unchanged, and the checker accepts all their 122 proofs.
- **Test:** `ProofsTest.provesAVoucherThatIsUsedTwiceBeforeACacheFill`. Its first version passed without the fix, because the model names code sites only in the `Scenarios` classes.
