# A decision about one third party covers another

- **Found by:** a model tester, in `16e159c7` (operations-3 in [the list](../bug-status.md)).
- **How it showed:** One endpoint charged loyalty points at one address or a card at another, both by `POST /v1/charges`. The owner accepted the duplicate points. Four double card charges followed, and the only finding stayed `benign`.
- **Cause, from reading:** `Question.nameLocation` strips the host from the outcome's field.
- **Fix:** An outcome's key has `targets`: the host and port of each call that differs. Digits in a host are a wildcard, because a third party's instances differ in them.
  A key without targets stands for any, so stored and configured decisions keep their ids and their effect. The next proof gives a stored report its targets.
- **Options:** The host inside `field` would have made a rerun of an older bundle see another outcome, and so call an unfixed race `fixed`.
- **Cost:** A call to each customer's own host, or to instances on different ports, is decided once for each. Until format 5 the controllers drop the targets, so no proof of such an outcome counts as redundant.
- **Tests:** `OutcomeTargetTest`, `ThirdPartyRepeatTest.outcomeNamesTheThirdPartyButNotItsInstance`.
- **Case:** `finds/operator/decision-covers-other-host`.
