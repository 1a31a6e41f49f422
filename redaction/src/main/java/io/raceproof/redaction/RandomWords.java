package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import java.util.Set;

/** Finds the words of a value, in any of its encodings, that look like a generated token. */
public final class RandomWords {
  private RandomWords() {}

  /** A UUID does not count, because most are ids or the owners of locks. */
  public static void collectWords(byte[] value, Set<String> words) {
    if (value.length >= Sensitivity.MIN_TOKEN_LENGTH) {
      addWords(value, words);
      NestedTexts.rewriteTexts(value, text -> addWords(text, words));
    }
  }

  private static byte[] addWords(byte[] text, Set<String> words) {
    for (int start = 0; start < text.length; ) {
      int end = Ascii.skipAlphanumeric(text, start, text.length, "_-+/");
      if (end - start >= Sensitivity.MIN_TOKEN_LENGTH
          && Sensitivity.LINK.coversValue(text, start, end)) {
        words.add(new String(text, start, end - start, ISO_8859_1));
      }
      start = end + 1;
    }
    return text;
  }
}
