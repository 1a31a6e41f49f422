# A caller that cannot run decides what a refusal means

- **Found by:** the lists of known false reports (F6) and undecided races (U3).
- **How it shows:** An oversell needs that a serial order refuses a client. Production's race refused nobody, so its recording does not show what a caller does with a refusal.
  - A hop that passed each success on is taken to pass a refusal on too. One that turns it into a backorder gets a report: `open/slices/hop-backorder`.
  - A watched caller that is missing from the catalog or fails in the sandbox is not taken to do so. A real race below it is an anomaly: `open/slices/missing-gateway`.
- **Cause:** Both are one unknown, and the two rules guess in opposite directions. An operator can make a watched caller run, and cannot make a hop run.
- **Options:** Doubting the hop makes every oversell behind a proxy an anomaly. Trusting the caller brings back the reports on a gateway that answers 429: see [the validation](stubs-decide-a-proof.md).
  A refusal that production recorded on the same route would decide both. It needs a lookup by route and status, and a retest when one appears. That is not built.
