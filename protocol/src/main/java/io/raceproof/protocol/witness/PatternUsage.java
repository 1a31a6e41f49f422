package io.raceproof.protocol.witness;

/**
 * How the whole fleet uses the keys of one pattern. The oracle tells business state from metrics,
 * and retry queues from dead-letter queues, by it.
 *
 * @param read whether any task performed a {@code READ}
 * @param consumed whether any task performed an {@code UPDATE}, or a detached task a {@code READ}
 * @param rewritten whether any task performed a {@code WRITE}, or an {@code INCREMENT} by an amount
 *     other than 1
 */
public record PatternUsage(long patternId, boolean read, boolean consumed, boolean rewritten) {
  public PatternUsage merge(PatternUsage other) {
    return new PatternUsage(
        patternId, read || other.read, consumed || other.consumed, rewritten || other.rewritten);
  }
}
