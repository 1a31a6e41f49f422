# A rerun of a slice accepted wrong fixes

- **Found by:** a model tester, with two fixes.
- **How it showed:** A compare-and-set answered 409, the gateway ignored that, and the report became `fixed`. Another fix moved a stale check into a sibling, and was `fixed` although production then overdrew the balance.
- **Cause:** The first bundle held only the subtrees, so the 409 counted as a refusal that reached the client. In the second, the old recording chose the live services, and answered for a service whose build had changed.
- **Options:** Adding only the services with another digest needs their processes anyway, and misses a changed setting. So a rerun has one search, with every catalog service live. It keeps the inert keys, so it has about as many schedules as a slice.
- **Fix:** That search, and bundles with whole traces. A stubbed service that shares a written key prevents `fixed`.
  Older bundles may lack their callers. Their roots show it, because they keep the endpoint id of the client's request. Such a rerun is `inconclusive` if the new build gives a response that the proof's runs lack.
  Minimization now ends with a run of all services, since a sibling may need a word that its stub did not. If that run takes another path, the minimization is repeated with all services in each trial.
- **Tests:** `SlicedCheckoutIT.rerunClearsOnlyABuildWhoseWholeRequestsAreHarmless` and `SliceSearchTest`.
- **Cost:** A rerun starts every service of its requests.
- **Open:** The rerun of an older cut bundle cannot see a check that moves into an omitted service.
