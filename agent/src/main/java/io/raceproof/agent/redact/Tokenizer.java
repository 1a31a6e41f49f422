package io.raceproof.agent.redact;

import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Derives tokens from secrets with a keyed hash. Equal secrets get equal tokens in every process
 * with the same key. A token has its secret's length and character classes. Thread-safe.
 */
final class Tokenizer {
  private static final String ALGORITHM = "HmacSHA256";

  private final byte[] key;

  /** One suffices, since the emitter's thread derives nearly all tokens. */
  private final AtomicReference<@Nullable Mac> idleMac = new AtomicReference<>();

  Tokenizer(byte[] key) {
    this.key = key.clone();
  }

  /**
   * Replaces the letters, digits and non-ASCII bytes of {@code text[start, end)} in place. It keeps
   * punctuation and the syntax of backslash and percent escapes, and a JWT that is already
   * redacted.
   */
  void replaceText(byte[] text, int start, int end) {
    if (JsonWebTokens.isRedactedToken(text, start, end)) {
      return;
    }
    byte[] stream = deriveBytes(Arrays.copyOfRange(text, start, end), end - start);
    for (int index = start; index < end; index++) {
      int random = stream[index - start] & 0xff;
      byte character = text[index];
      if (character == '\\' && index + 5 < end && text[index + 1] == 'u') {
        text[index + 2] = '0';
        text[index + 3] = '0';
        writeHexLetter(text, index + 4, random);
        index += 5;
      } else if (character == '\\') {
        index++;
      } else if (character == '%' && index + 2 < end) {
        writeHexLetter(text, index + 1, random);
        index += 2;
      } else if (CardNumbers.isDigit(character)) {
        // A JSON number must not gain a leading zero.
        text[index] =
            (byte)
                (index == start || text[index - 1] == '-' ? '1' + random % 9 : '0' + random % 10);
      } else if (character < 0) {
        text[index] = (byte) ('a' + random % 26);
      } else if (Character.isLetter(character)) {
        int first = character >= 'a' ? 'a' : 'A';
        text[index] = (byte) (character - first < 6 ? first + random % 6 : first + 6 + random % 20);
      }
    }
  }

  /**
   * Returns at least {@code count} pseudorandom bytes that depend on the key and {@code secret}.
   */
  byte[] deriveBytes(byte[] secret, int count) {
    try {
      Mac mac = idleMac.getAndSet(null);
      if (mac == null) {
        mac = Mac.getInstance(ALGORITHM);
        mac.init(new SecretKeySpec(key, ALGORITHM));
      }
      ByteArrayOutputStream stream = new ByteArrayOutputStream();
      for (byte[] block = secret; stream.size() < count; stream.writeBytes(block)) {
        block = mac.doFinal(block);
      }
      idleMac.set(mac);
      return stream.toByteArray();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", failure);
    }
  }

  /** Writes the two hexadecimal digits of a letter from {@code p} to {@code y}. */
  private static void writeHexLetter(byte[] text, int index, int random) {
    text[index] = '7';
    text[index + 1] = (byte) ('0' + random % 10);
  }
}
