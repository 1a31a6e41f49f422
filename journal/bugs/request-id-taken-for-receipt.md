# Two request ids make one charge count as two

- **Found by:** a model tester, in `72978223` (changes-4 in [the list](../bug-status.md)).
- **How it showed:** `POST /v1/payment/requests` answered both calls with one `charge_id` and a new `request_id`. A double charge was reported.
- **Cause:** In `Receipts`, [an id that is named after the route](shared-id-is-one-receipt.md) outweighed every shared id.
- **Fix:** It outweighs only a shared id of a merchant, account or customer, and never if the route names a transmission: a request, attempt, call or trace.
- **Test:** `ThirdPartyRepeatTest.idNamedAfterTheRouteOutweighsOnlyTheIdOfAParty`. The case is `attempt-id` in `cases/finds/changes`.
- **Cost:** Two `payment_id`s beside another shared id, such as `shop_id`, give an anomaly unless the effect is `repeatable`.
