# Sequential requests behind a hop that translates ids

- **Found by:** the list of known false reports (F5). The case `finds/slices/hop-anonymous` was written for it.
- **How it showed:** A checkout called a hop, which dropped the context and authorized the order under its own id. One client alone got a `high` report for a race with its own callee.
- **Cause:** A request inside an unanswered call counted as that call's possible child only if the two shared an id. The lack of one was taken for independence.
- **Fix:** A request of another endpoint that lies wholly inside an undeclared call other than `GET` is a possible child, so the race is at most an anomaly. Its reason asks to declare the third party or to forward the baggage.
- **Test:** `LostLinkTest.requestWithoutACommonIdIsOnlyAPossibleChild`, which replaces an assertion that no link exists. The case was `confirmed` before.
- **Cost:** A real race that only ever happens inside such a call needs the declaration. [An earlier count](../unwatched-hops.md#hops-that-forward-nothing) had one such pair in 1,940 candidates, and it shared an id.
- **Open:** A hop that is called by `GET` and translates its ids, and a request that outlasts the call.
