package io.raceproof.payload.format;

import io.raceproof.payload.protobuf.MessageSchema.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Converts between the bits of a numeric field and the text that the number has in JSON. */
final class ProtobufNumbers {
  private ProtobufNumbers() {}

  /** Returns null if {@code kind} is not numeric, or the number is not finite. */
  static @Nullable String formatNumber(long bits, Kind kind) {
    return switch (kind) {
      case INTEGER, FIXED64 -> Long.toString(bits);
      case FIXED32 -> Integer.toUnsignedString((int) bits);
      case ZIGZAG -> Long.toString((bits >>> 1) ^ -(bits & 1));
      case FLOAT -> {
        float value = Float.intBitsToFloat((int) bits);
        yield Float.isFinite(value) ? removeExponent(Float.toString(value)) : null;
      }
      case DOUBLE -> {
        double value = Double.longBitsToDouble(bits);
        yield Double.isFinite(value) ? removeExponent(Double.toString(value)) : null;
      }
      default -> null;
    };
  }

  /** An integer beyond the range of {@code kind} keeps its low bits. */
  static long parseNumber(String text, Kind kind) {
    if (kind == Kind.FLOAT) {
      return Float.floatToIntBits(Float.parseFloat(text));
    } else if (kind == Kind.DOUBLE) {
      return Double.doubleToLongBits(Double.parseDouble(text));
    }
    long value = new BigInteger(text).longValue();
    return kind == Kind.ZIGZAG ? (value << 1) ^ (value >> (Long.SIZE - 1)) : value;
  }

  private static String removeExponent(String number) {
    return new BigDecimal(number).stripTrailingZeros().toPlainString();
  }
}
