# Parallel calls from one line made every harmful schedule infeasible

- **Found by:** a model tester, on `73bf7f3c` (frameworks-12).
- **How it showed:** A double charge in a parallel stream was `inconclusive`, and the reason blamed a lock. The sandbox's log showed four charges in several runs, none of which was judged.
- **Cause:** The outside order lets a reply wait until the other request's calls have gone out, and a call has gone out once it waits at its gate. Two calls that wait at one site both got the next step key, so the second recorded call never counted as sent. Each request waited for the other, and the run had to break the order.
- **Fix:** Calls that wait together at one site stand for successive step keys. That covers any fan-out from one line.
- **Tests:** `RunLogTest`, and the case `parallel-stream`, which is now reported.
