# A merchant's id makes two charges count as one receipt

- **Found by:** a model tester, in the fixes of `16e159c7` (check-12 in [the list](../bug-status.md)).
- **How it showed:** Each reply had its own `payment_id` and the same `merchant_id`. `16e159c7` reported the double charge, and it is now an anomaly unless the effect is `repeatable`.
- **Cause:** `Receipts.haveOwnReceipts` takes a shared id for one receipt, to spare [deduplicated calls](deduplicated-calls.md).
- **Fix:** An id that is named after the called resource, as `payment_id` is for `/payments`, outweighs the shared id of a party (`ThirdPartyRepeatTest`). Letting it outweigh every shared id caused a [false report](request-id-taken-for-receipt.md).
- **What remains:** A receipt with an unrelated name, such as `reference`, beside a shared id. Two such replies have the form of one deduplicated charge with two request ids.
- **Case:** `finds/slices/merchant-id`.
