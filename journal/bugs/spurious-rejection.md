# A logout by two concurrent token refreshes was `refuted`

- **Found by:** a model tester, from a public incident (`r48`).
- **How it showed:** The replay showed status 401, although both serial orders return 200.
- **Cause:** A reference may omit a refused request, as a serializable system may abort one. Every refusal counted as an abort.
- **Options:** The code's path cannot tell this from optimistic locking, whose loser also takes a branch that no serial run takes. Only the status can. Many services answer a busy lock with 400, 422, 500 or 200.
- **Fix:** Statuses 401, 403, 404 and 410 make a statement about the client or the resource. If every serial order accepts the request, that is an anomaly.
- **Test:** `ShownHarmTest.omitsARefusedRequestOnlyIfItsStatusIsAnAbort`.
- **Cost:** None in the recorded corpus. The same logout with status 400 or a redirect is still cleared.
