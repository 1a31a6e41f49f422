package io.raceproof.agent.context;

import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Hashing;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Recognizes a context that cannot name a new call: a client, a proxy or a retry has copied it. Two
 * requests with one context would be taken for one task, which hides a race between them.
 * Thread-safe.
 */
final class ReceivedContexts {
  /** The analysis horizon. */
  private static final long MAX_AGE_MICROS = 60_000_000;

  /**
   * Direct-mapped: a copy is missed with probability n / 32,768 after n other requests. A hash is
   * inverted once its first request has been answered.
   */
  private static final AtomicLongArray RECENT_HASHES = new AtomicLongArray(32_768);

  /** What the context of a request says about its caller. */
  enum Claim {
    FIRST,
    /** The first request with this context has been answered, so a hop makes another one. */
    SEQUENTIAL_COPY,
    /** No label can make a copy concurrent with the first request, which is still in progress. */
    OVERLAPPING_COPY,
    STALE
  }

  private ReceivedContexts() {}

  static boolean isRecent(CausalContext context, long nowMicros) {
    return nowMicros - context.sentMicros() <= MAX_AGE_MICROS;
  }

  static Claim claimContext(CausalContext context, long nowMicros) {
    if (!isRecent(context, nowMicros)) {
      return Claim.STALE;
    }
    long hash = hashContext(context);
    int index = computeIndex(hash);
    if (RECENT_HASHES.get(index) == ~hash) {
      return Claim.SEQUENTIAL_COPY;
    }
    return RECENT_HASHES.getAndSet(index, hash) == hash ? Claim.OVERLAPPING_COPY : Claim.FIRST;
  }

  /** Notes the response to the request whose claim of {@code context} was the first. */
  static void markAnswered(CausalContext context) {
    long hash = hashContext(context);
    RECENT_HASHES.compareAndSet(computeIndex(hash), hash, ~hash);
  }

  private static long hashContext(CausalContext context) {
    StepPath path = context.label().path();
    long hash = context.traceId();
    for (int index = 0; index < path.depth(); index++) {
      hash = Hashing.combineHashes(hash, path.getStep(index));
    }
    return hash;
  }

  private static int computeIndex(long hash) {
    return (int) hash & (RECENT_HASHES.length() - 1);
  }
}
