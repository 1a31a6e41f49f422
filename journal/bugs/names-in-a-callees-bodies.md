# A token that a watched callee's response names stayed in its caller's commands

- **Found by** the tester of the store and HTTP clients, a model (clients-2, case `callee-token`).
- **Shown by** a cached `access_token` in a collector's log, but only once its issuer had the agent.
- **Cause.** To save time, a caller neither copied nor scanned the bodies that its callee stores, so its redactor never learned their names. The same held for its request, and for gRPC.
- **Fix.** The caller copies and scans both bodies, and still stores neither. The callee cannot say in a header whether that is needed, since it redacts after it has responded.
  The call's event now waits for the body, so a blocking call of the JDK's client also ends with its task if nobody reads that body.
- **Cost.** See [the measurements](../unread-content.md#cost).
- **Test.** `UnnamedTokenIT`, form `callee`.
