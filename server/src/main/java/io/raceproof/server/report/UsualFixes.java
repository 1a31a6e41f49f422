package io.raceproof.server.report;

import io.raceproof.protocol.finding.Harm;

/** The change that most often removes each harm. */
final class UsualFixes {
  private UsualFixes() {}

  static String describeFix(Harm harm) {
    return switch (harm) {
      case LOST_UPDATE ->
          "Make the read and the write one atomic step: an atomic command (INCRBY, HSET of one field, UPDATE ... SET n = n - 1), a compare-and-set with retry (WATCH/MULTI, a version column), or a lock taken before the read.";
      case DUPLICATE_EFFECT ->
          "Claim the work atomically before the call (SET NX, a unique row), or derive the call's idempotency key from the business id so that both requests send the same key.";
      case STALE_CHECK ->
          "Check and act in one atomic step: a conditional update or script that tests the value, an atomic decrement whose result decides, or one lock that covers both the check and the write.";
      case ORDER_VIOLATION ->
          "Enforce the order: finish the write before publishing or responding, route related messages to one consumer, or store a version and reject older ones atomically.";
      case DIVERGED_COPY ->
          "Write both copies in one transaction or under one lock. For a cache, make the fill conditional on a version or lease that the invalidation revokes.";
      case INVARIANT_VIOLATION ->
          "Test the invariant atomically with the write: a compare-and-set, a script or a database constraint.";
    };
  }
}
