# A refund that names the order left its duplicate a report

- **Found by:** a model tester, on `a593721b` (checkouts-6).
- **How it showed:** A webhook refunded the second charge by `{order, amount}`, and the report stayed.
- **Cause:** An offset had to name an id from the reply to only one of the effects.
- **Fix:** The search also takes the words that the duplicates' requests share and that hold an id of the contested key. Later calls that name one are counted by route. Fewer calls than effects may be an offset. Any shared word would not do, because another customer's refund of the same amount has one.
- **Tests:** `WitnessLookupTest`, `finds/checkouts/webhook-refund`.
- **Cost:** One more lookup for each effect and id. A double charge is only an anomaly if one other call to that host names its order within `max_staleness`, such as a single capture. Telling that from a refund would take a list of providers' words.
