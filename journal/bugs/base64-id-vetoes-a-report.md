# A Base64 id in a provider's reply vetoed a report

- **Found by:** a model tester who read the validation (`slices/base64-header`). The last release reports the same flow.
- **How it showed:** A plain double charge was only an anomaly, because the provider added a random Base64 header to each reply.
- **Cause:** `DivergentReplies` drops tokens that have a digit, and compares the other words. The signs `+` and `/` split an id into tokens, and a short one without a digit counted as a decision.
- **Fix:** A run of at least 24 Base64 characters, with a length divisible by 4 and four changes of letter case, is one id. A run inside a URL or an absolute path is not, because a segment there may be a decision. An id still counts if the code branches on it.
- **Test:** `DivergentRepliesTest.lettersInsideABase64IdAreNoDecision`, whose two rows with ids alone failed before.
- **Open:** Unpadded or percent-encoded Base64, an id that starts with `/`, and a header that names the serving host in words can still veto.
