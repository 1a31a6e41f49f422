package io.raceproof.protocol.gate;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;

/**
 * One comparison that application code evaluated in a sandbox.
 *
 * @param siteId a hash of the instruction's class, method and index
 * @param left a decimal number, a text, an enum constant's name or {@code null}, as is {@code
 *     right}
 */
public record Comparison(long traceId, int siteId, Operator operator, String left, String right) {
  /** An operator also stands for its negation. Sent by ordinal. */
  public enum Operator {
    EQUAL,
    LESS,
    GREATER,
    /** {@code left % right}, whose result repeats at each multiple of {@code right}. */
    REMAINDER,
    /**
     * A branch without operands of its own: on a boolean, on null or into an exception handler.
     * {@code left} is {@code true} or {@code false}, and {@code right} is {@code true}.
     */
    TEST,
    /**
     * A search of one text for the other, as a prefix, a suffix, a part or a regular expression.
     */
    SEARCH
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(traceId);
    writer.writeInt(siteId);
    writer.writeEnum(operator);
    writer.writeString(left);
    writer.writeString(right);
  }

  static Comparison readFrom(ByteReader reader) {
    return new Comparison(
        reader.readLong(),
        reader.readInt(),
        reader.readEnum(Operator.values()),
        reader.readString(),
        reader.readString());
  }
}
