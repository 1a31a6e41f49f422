package io.raceproof.redaction.redis;

import io.raceproof.payload.format.PackedBytes;
import io.raceproof.protocol.codec.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Makes strings in the encodings of Redisson's codecs recognizable for redaction. Kryo, the default
 * codec, marks the last character of a short ASCII string by setting its high bit.
 */
final class CodecStrings {
  private static final int END_MARK = 0x80;

  /** Kryo's class id of {@code String}, which starts a value of that type. */
  private static final int KRYO_STRING = 3;

  private CodecStrings() {}

  /** Returns a field's name without a binary codec's header or JSON's quotes. */
  static String decodeName(Bytes encoded) {
    byte[] name = encoded.unwrap();
    if (name.length > 2 && name[0] == '"') {
      return new String(name, 1, name.length - 2, StandardCharsets.UTF_8);
    }
    String text = encoded.toUtf8();
    if (name.length <= 2 || (text.charAt(0) >= ' ' && text.charAt(0) != 0xfffd)) {
      return text;
    }
    int start = name.length - 1;
    while (start > 0 && name[start - 1] >= ' ') {
      start--;
    }
    byte[] ascii = Arrays.copyOfRange(name, start, name.length);
    ascii[ascii.length - 1] &= (byte) ~END_MARK;
    return new String(ascii, StandardCharsets.US_ASCII);
  }

  /**
   * Applies {@code redaction}. It splits {@code value} after each marked digit, because Kryo writes
   * the next string, which may be a number too, without a separator.
   */
  static byte[] redactSegments(byte[] value, UnaryOperator<byte[]> redaction) {
    byte[] result = value;
    int start = 0;
    for (int index = PackedBytes.findNonAscii(value, 1, value.length);
        index < value.length;
        index++) {
      boolean endsString = value[0] == KRYO_STRING && value[1] > 0 && index == value.length - 1;
      boolean marked = value[index] < 0 && (endsString || endsLongNumber(value, index));
      if (marked || (start > 0 && index == value.length - 1)) {
        byte mark = (byte) (marked ? END_MARK : 0);
        byte[] segment = Arrays.copyOfRange(value, start, index + 1);
        segment[segment.length - 1] ^= mark;
        result = result == value ? value.clone() : result;
        System.arraycopy(
            Arrays.copyOf(redaction.apply(segment), segment.length),
            0,
            result,
            start,
            segment.length);
        result[index] ^= mark;
        start = index + 1;
      }
    }
    return start == 0 ? redaction.apply(value) : result;
  }

  /**
   * Whether the byte at {@code index} is a marked digit that follows at least two digits, as never
   * in UTF-8.
   */
  private static boolean endsLongNumber(byte[] value, int index) {
    return isDigit(value[index] + END_MARK)
        && index >= 2
        && isDigit(value[index - 1])
        && isDigit(value[index - 2]);
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
