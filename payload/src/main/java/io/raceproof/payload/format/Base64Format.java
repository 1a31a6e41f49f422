package io.raceproof.payload.format;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Base64 in the standard and the URL-safe alphabet, with or without padding. */
public final class Base64Format {
  private static final int MIN_LENGTH = 8;

  /** The first character of the encodings of what {@link Format#detectByPrefix} recognizes. */
  private static final String FIRST_CHARACTERS = "eWPHr";

  private static final String ALPHANUMERIC_DIGITS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
  private static final byte[] SEXTETS = ByteTable.createTable(ALPHANUMERIC_DIGITS::indexOf);

  private Base64Format() {}

  static boolean isWrappedDocument(byte[] text, int start, int end) {
    byte[] content =
        end - start >= MIN_LENGTH && FIRST_CHARACTERS.indexOf(text[start]) >= 0
            ? decodeText(text, start, end)
            : null;
    return content != null && Format.isWholeDocument(content);
  }

  /** Whether the 8 bytes at {@code start} encode printable ASCII or a binary format's header. */
  public static boolean startsReadableContent(byte[] text, int start) {
    // The encodings of printable ASCII start with I to f, that of gzip with H, and Java's with r.
    boolean possible = (text[start] >= 'H' && text[start] <= 'f') || text[start] == 'r';
    byte[] prefix =
        possible && !startsOpaqueContent(text, start)
            ? decodeText(text, start, start + MIN_LENGTH)
            : null;
    if (prefix == null) {
      return false;
    }
    int printableCount = 0;
    for (byte character : prefix) {
      printableCount += character >= ' ' ? 1 : 0;
    }
    return printableCount == prefix.length
        || Format.detectByPrefix(prefix, 0, prefix.length) != null;
  }

  /** Rejects most words without allocating: they decode to unprintable bytes of no format. */
  private static boolean startsOpaqueContent(byte[] text, int start) {
    long decoded = 0;
    for (int index = start; index < start + MIN_LENGTH; index++) {
      decoded = (decoded << 6) | SEXTETS[text[index] & 0xff];
    }
    // A printable byte has bit 5 or 6, and not bit 7.
    long unprintable = (decoded | ~((decoded << 1) | (decoded << 2))) & 0x808080808080L;
    return decoded >= 0 && unprintable != 0 && !Format.mayStartPrefix((int) (decoded >> 40));
  }

  /** Returns null if the range is not Base64. */
  public static byte @Nullable [] decodeText(byte[] text, int start, int end) {
    int dataEnd = Ascii.skipAlphanumeric(text, start, end, "+/-_");
    int paddingLength = (start - dataEnd) & 3;
    boolean padded =
        end - dataEnd == paddingLength
            && Ascii.hasPrefix(text, dataEnd, end, "=".repeat(paddingLength));
    if (paddingLength == 3 || (dataEnd < end && !padded)) {
      return null;
    }
    boolean urlSafe = isUrlSafe(text, start, end);
    return urlSafe && Ascii.findAny(text, start, end, "+/") < end
        ? null
        : (urlSafe ? Base64.getUrlDecoder() : Base64.getDecoder())
            .decode(Arrays.copyOfRange(text, start, end));
  }

  /** Encodes {@code content} with the alphabet and padding of {@code original[start, end)}. */
  public static byte[] encodeLike(byte[] content, byte[] original, int start, int end) {
    boolean unpadded = (end - start) % 4 != 0;
    boolean urlSafe =
        isUrlSafe(original, start, end)
            || (unpadded && Ascii.findAny(original, start, end, "+/") == end);
    Base64.Encoder encoder = urlSafe ? Base64.getUrlEncoder() : Base64.getEncoder();
    return (unpadded ? encoder.withoutPadding() : encoder).encode(content);
  }

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    byte[] content = decodeText(text, start, end);
    if (content == null) {
      return visitor.visitValue(ValueType.UNPARSED, text, start, end);
    }
    byte[] replacement = visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null ? null : encodeLike(replacement, text, start, end);
  }

  private static boolean isUrlSafe(byte[] text, int start, int end) {
    return Ascii.findAny(text, start, end, "-_") < end;
  }
}
