# One slow request withdrew the reports of other requests' double charges

- **Found by:** a model tester (lifecycle-8 in [the list](../bug-status.md)).
- **How it showed:** A request called the provider and responded after 70 s. The report of an unrelated double charge on its instance was withdrawn, because the collectors seemed to have lost the calls.
- **Cause:** A lookup of a call decoded every call of its emitter, and the slow one's [outline](../event-outlines.md) has no request. The lookup failed without a reply until the log had deleted the outline, and with it the charge.
- **Fix:** A call without a readable request matches no such query.
- **Tests:** `OffsettingCallTest.outlineOfAnotherRequestsCallDoesNotFailTheLookupOfACall`.
- **What remains:** A refund whose own request has not responded by the end of `max_staleness` is only an outline then, so the search does not see it.
