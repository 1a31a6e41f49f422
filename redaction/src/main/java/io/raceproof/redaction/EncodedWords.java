package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import java.util.Set;

/** Distinguishes a word that is a whole value from a name, in an event's encoded content. */
final class EncodedWords {
  /** A pre-image encodes its type like a value. The other types are too short to be replaced. */
  private static final Set<String> REDIS_TYPES = Set.of("string", "stream");

  private EncodedWords() {}

  /**
   * Returns the end of the word of letters at {@code start} if it is all of {@code content}, a RESP
   * bulk string, a SQL value or a JSON member's value. Otherwise returns -1.
   */
  static int matchWholeValue(byte[] content, int start) {
    int previous = getByte(content, start - 1);
    if (Ascii.isAlphanumeric(previous)) {
      return -1;
    }
    int end = start;
    while (end < content.length && Ascii.isLetter(content[end])) {
      end++;
    }
    int beforePrevious = getByte(content, start - 2);
    boolean wholeValue =
        switch (getByte(content, end)) {
          case '\r' ->
              previous == '\n'
                  && !REDIS_TYPES.contains(new String(content, start, end - start, ISO_8859_1));
          // A SQL value follows its type tag, which a column name lacks.
          case '\t' -> previous > ' ' && (beforePrevious == '\t' || beforePrevious == '\n');
          case '"' ->
              previous == '"' && getByte(content, start - (beforePrevious == ' ' ? 3 : 2)) == ':';
          default -> start == 0 && end == content.length;
        };
    return wholeValue ? end : -1;
  }

  private static int getByte(byte[] content, int index) {
    return index >= 0 && index < content.length ? content[index] : 0;
  }
}
