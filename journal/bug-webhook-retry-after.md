# webhook-retry-after: a new leader ignores the receiver's `Retry-After` (open)

- **Found by** the operator tools' tester, a model. The receiver asked for 600 s, the leader restarted, and the next post came after 6 s.
- **Cause.** `WebhookSender.nextPostAt` is in the leader's memory only.
- **Not attempted.** The fix is a time in the replicated state. The harm is one early post for each leader change, and no post is lost.
- **Test.** `WebhookSenderTest.newLeaderWaitsForRetryAfter`, which is expected to fail.
