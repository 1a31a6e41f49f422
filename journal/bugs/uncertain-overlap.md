# Clock uncertainty refuted a race that did harm

- **Found by:** a fixer, a model, in a run of corpus set 3 on a saturated machine.
- **How it showed:** `dropshipbatch` lost an order between `LRANGE` and `DEL`, and was `refuted`. Every suspect schedule ran the `RPUSH` first.
- **Cause:** An outside order that only clock uncertainty allows binds the suspect schedules, unless a stale value disproves it. An append has no such value. That protects a proof, but the refutation rested on it too. The run's uncertainty was not logged; no other kind of edge fits these two requests.
- **Fix:** If production showed an anomaly, a cleared pair is searched again without the edges that the clocks' readings contradict. Unless it is cleared there too, it is `inconclusive`.
- **Cost:** A second search for such a pair. The race is reported only at an occurrence with better clocks.
- **Test:** `UncertainOrderIT`, `OutsideOrderTest`.

## A request that starts during a slow write

- **How it showed:** `dropshipbatch` was `refuted` again, at a load average of 280. Its logged trial has three suspect runs, each with the `RPUSH` first, and no second search.
- **Cause:** Inferred, because the trial lacks production's times. An edge from a write counted as likely once the write had been sent. An export that starts while the `RPUSH` is in flight overlaps it, yet was ordered after it in both searches.
- **Fix:** An edge to a request's start is likely only if that follows the write's reply. Applying this to replies too broke two tests, in which the values read support the order. The race is then `inconclusive`. That run was not repeated.
- **Test:** `OutsideOrderTest.orderAfterAWriteIsUnlikelyIfTheRequestStartedBeforeItsReply`.

## Readings that are wrong by more than the overlap

- **Cause:** The second search kept every edge that the readings supported, also within their uncertainty. An overlap that they hid was then refuted, and so was its class from a harmless occurrence.
- **Fix:** Within the uncertainty, an edge to a request's start stays only if the later request read a value that the earlier one wrote, and not the reverse.
- **Rejected:** Dropping those edges too would leave a client's consecutive updates of one key undecided whenever they ran on two machines. If values are visible, a real overlap has an anomaly and a class of its own.
- **Test:** `OutsideOrderTest.orderWithinTheClocksUncertaintyIsUnlikelyUnlessAValueShowsIt`. `open/saturated-cpus` was not repeated, and still shows late reports.
- **Still open:** A clock whose error exceeds its stated uncertainty, and a stub's reply that the readings put just after the other request's write.
