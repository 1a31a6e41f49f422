# A session id inside a cookie stayed in clear in its key

- **Found by:** a model tester, on `a593721b`, as a lead (checkouts-8).
- **How it showed:** With the cookie `connect.sid=s%3AID.SIGNATURE`, the collector's files had the key `sess:ID`.
- **Cause:** A request knew only the whole cookie and its decoded form as secrets.
- **Fix:** Each part of a header's secret that has 16 or more characters is one too. Its token is the same part of the cookie's token, so a replayed service derives the recorded key.
- **Tests:** `RedactorTest`, `finds/checkouts/secrets`.
- **Cost:** A request holds one more secret for each such part.
