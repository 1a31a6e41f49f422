# S7: a slow login records its token in clear

- **Found by** the author of the feature, a model.
- **Shown by** a login that answers more than 5 s after it stored its token.
- **Cause.** Events wait at most 5 s for the response that shows a value to be a token.
- **Fix.** The waiting events of a request to a login path are then dropped, with a gap. A slow request to another path that issues a token remains open: dropping the events of every slow request would hide the races that slowness causes.
- **Cost.** Races of logins slower than 5 s are not seen.
- **Test.** `IssuedTokenIT`.
