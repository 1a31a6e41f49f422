# A cancellation by an update counts as a note

- **Found by:** a model tester, in `72978223` (changes-1 in [the list](../bug-status.md)).
- **How it showed:** A service cancelled its surplus charge by `POST /v1/charges/ID {"state": "cancelled"}`. The double charge stayed a posted report.
- **Cause:** `Annotations.isAnnotation` took any text in a field that the first reply lacked for [an update that offsets nothing](update-taken-for-refund.md).
- **Fix:** Every sent field must be `description`, `note`, `notes`, `memo`, `comment` or part of `metadata`, the call has no query, and the reply may add only the sent fields.
- **Test:** `WitnessLookupTest.updateOffsetsNothingIfItsReplyShowsTheChargeAsBefore`. The case is `cancel-by-update` in `cases/finds/changes`.
- **Cost:** An update of any other field makes a double charge an anomaly, unless the call is a declared `query`.
