# Calls were counted otherwise than their third party counts them

- **Found by:** a model tester (`nested-key`, `array-key`, `balanced-key`, `request-id`, `repeated-receipt`, `receipt-title`).
- **How it showed:** A double charge was `refuted` if a nested field had the key's name. One charge was reported as two if the key was in an array, went to two instances, or each reply had a request id.
  A correct fix by a key stayed `confirmed`, and a double charge was titled as a duplicate mail.
- **Cause:** The oracle and the checker each had their own reading of a key, and stubs had none. Any two different replies were two receipts. The summary named only the last repeated call.
- **Fix:** `IdempotencyKeys` serves all three: the whole path first, then all nested matches, qualified by the pattern of the address. A stub answers a key that the recording lacks with its first receipt.
  Replies that share an id are one receipt, unless their outermost field `id` differs. The summary names every repeated route.
  Two addresses that each issue a receipt for one key are not taken for one third party, and the race is `inconclusive`.
- **Test:** `ThirdPartyRepeatTest`, `RepeatedKeysTest`.
- **Cost:** A double charge is only an anomaly if its effect is not `repeatable`, its replies share an id such as a merchant's, and its receipt has another name than `id`. The recorded corpus scores as before.
