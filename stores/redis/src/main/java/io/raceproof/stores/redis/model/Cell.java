package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;

/**
 * What is known of one string, hash field, member or stream entry.
 *
 * @param value the content, a sorted-set member's score, or empty for a set member; meaningful only
 *     in the state {@code KNOWN}
 */
public record Cell(State state, Bytes value) {
  public static final Cell UNKNOWN = new Cell(State.UNKNOWN, Bytes.EMPTY);
  public static final Cell ABSENT = new Cell(State.ABSENT, Bytes.EMPTY);
  public static final Cell PRESENT = new Cell(State.PRESENT, Bytes.EMPTY);
  public static final Cell SET_MEMBER = of(Bytes.EMPTY);

  /** What an increment infers of a counter that was 0 or absent. */
  public static final Cell ZERO = of(Bytes.ofUtf8("0"));

  public static Cell of(Bytes value) {
    return new Cell(State.KNOWN, value);
  }

  static Cell ofReply(RedisValue reply) {
    return reply.isNil() ? ABSENT : of(reply.asBytes());
  }

  /** Describes each of {@code totalCount} cells, of which {@code presentCount} exist. */
  static Cell ofCount(long presentCount, long totalCount, KeyType keyType) {
    if (presentCount == totalCount) {
      return keyType == KeyType.SET ? SET_MEMBER : PRESENT;
    }
    return presentCount == 0 ? ABSENT : UNKNOWN;
  }

  public boolean isPresent() {
    return state == State.PRESENT || state == State.KNOWN;
  }

  /** Whether nothing more can be learned about the cell. */
  public boolean isExact() {
    return state == State.ABSENT || state == State.KNOWN;
  }

  public enum State {
    UNKNOWN,
    ABSENT,
    /** The cell exists, with an unknown value. */
    PRESENT,
    KNOWN
  }
}
