# Behind a gateway, one decision covered every endpoint

- **Found:** by a model tester, on a public shop. Accepting the lost update of `POST /bonus` made a proven one of `POST /deposit` `benign`. Previews also named the gateway, which has no database, and no endpoint.
- **Cause:** An outcome's endpoints came from the steps of each actor's entry service. A gateway has none, so every outcome had the endpoint `gateway`.
- **Options:** The racing service's endpoint alone would still merge a bonus and a deposit that call one wallet endpoint. The gateway's alone merges everything behind one route, such as `POST /graphql`.
  Letting a new key inherit the old one's decision was rejected, because nothing records which endpoint the owner meant.
- **Fix:** The key of a forwarded request has both. Keys of direct requests are unchanged.
- **Cost:** A decision that was made behind a gateway stays with its stored report, and the next proof asks again.
- **Open:** Two keys that differ only in a word of the request still share a decision, because such a word [cannot be told from an id](word-id-in-a-decision.md).
- **Test:** `ProofEndpointsTest`.
