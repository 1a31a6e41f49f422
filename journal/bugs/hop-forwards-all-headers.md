# A hop that forwards all request headers

- **Found by:** a model tester.
- **How it showed:** A hop sent two requests for one call, each with `raceproof-context`. A strictly sequential checkout got a `high` report for a race with its own callee. Behind such hops, an oversell and a declared double charge were `refuted`.
- **Cause:** The first request counted as the call's direct callee, so the replay bypassed the hop. The second was taken for a copy, and started a trace with no link to its caller.
- **Options:** Preferring the baggage would turn the first call to every watched address into a hop, since it carries both headers. Giving every copy a relay branch would miss races: labels order the direct callee's steps before that branch, so a retry that overlaps its first attempt would never be paired.
- **Fix:** A copy takes a relay branch once the first request has been answered. An overlapping copy still starts a trace, but names its sender, so a race with that caller is `inconclusive`. No copy's response carries a context.
  In a whole trace, the direct callee becomes an entry point if its call has other ones, or got a reply that no agent sent and that is not the callee's.
- **Tests:** `AgentLifecycleIT.laterCopyOfAContextTakesARelayBranchAndAStaleOneStartsATrace`, `RelayedRequestsTest` and `LostLinkTest`.
- **Cost:** One more compare-and-set for each request with a context.
- **Open:** Copies that reach different processes are each a first request there, and are separated as retries are. An agent of an earlier release still starts a trace for each copy.
