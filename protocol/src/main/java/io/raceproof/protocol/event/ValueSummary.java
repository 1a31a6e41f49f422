package io.raceproof.protocol.event;

/**
 * A fixed-size summary of a stored value. Equal values have equal summaries.
 *
 * @param digest the hash of the value; 0 unless {@code kind} is {@code DOCUMENT} or {@code OPAQUE}
 * @param number the value of a {@code NUMBER}, or the numeric feature of a {@code DOCUMENT}
 */
public record ValueSummary(Kind kind, int digest, long number) {
  public static final ValueSummary UNKNOWN = new ValueSummary(Kind.UNKNOWN, 0, 0);
  public static final ValueSummary ABSENT = new ValueSummary(Kind.ABSENT, 0, 0);

  public static ValueSummary ofNumber(long number) {
    return new ValueSummary(Kind.NUMBER, 0, number);
  }

  /** Stored by ordinal. */
  public enum Kind {
    /** The command did not reveal the value. */
    UNKNOWN,
    ABSENT,
    NUMBER,
    /** A structured value with a numeric feature, such as a JSON object or a collection's size. */
    DOCUMENT,
    OPAQUE
  }
}
