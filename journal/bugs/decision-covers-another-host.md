# A decision about one third party covers another

- **Found by:** a model tester, in `16e159c7` (operations-3 in [the list](../bug-status.md)).
- **How it showed:** One endpoint charged loyalty points at one address or a card at another, both by `POST /v1/charges`. The owner accepted the duplicate points. Four double card charges followed, and the only finding stayed `benign`.
- **Cause, from reading:** `Question.nameLocation` strips the host from the outcome's field.
- **Fix:** none yet.
- **Case:** `open/operator/decision-covers-other-host`.
