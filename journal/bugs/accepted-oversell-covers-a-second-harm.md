# An accepted oversell covers a second harm of the same race

- **Found by:** a model tester (check-26), in one run before [the fix for an oversell's side effects](accepted-oversell-proves-a-side-effect.md) and one after it.
- **How it showed:** An order checks the stock, and then a wallet or a coupon. One race oversells the stock, and also overdraws the wallet or uses the coupon twice. After `decide acceptable` on the stock, the race is `benign`.
- **Cause:** Every serial order refuses at the first check, so the second harm decides no refusal. It has no proof and no finding of its own, and the decision covers a run's differences without a proof.
- **Not a regression:** The coupon was hidden before that fix too. The wallet's report reopened only through the wrong variant that the fix removed.
- **Still open:** No fix was tried.
- **Case:** `open/stores/accepted-oversell`.
