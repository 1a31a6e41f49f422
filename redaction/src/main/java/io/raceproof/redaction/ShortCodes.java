package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Format;
import io.raceproof.redaction.EntryCredentials.Credential;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces codes such as a PIN, which are too short to search for in bytes, where one is a whole
 * value or a whole JSON value. Immutable.
 */
final class ShortCodes implements DocumentVisitor {
  private static final int MAX_LENGTH = 5;

  private final Map<String, String> tokensByCode;

  ShortCodes(List<Credential> credentials) {
    tokensByCode =
        credentials.stream()
            .filter(
                each ->
                    each.secret().length() <= MAX_LENGTH
                        && each.secret().chars().allMatch(Ascii::isDigit))
            .collect(Collectors.toMap(Credential::secret, Credential::token));
  }

  boolean containsCode(String text) {
    return tokensByCode.containsKey(text);
  }

  /** Returns {@code value} itself if it holds no code. */
  byte[] replaceInValue(byte[] value) {
    if (tokensByCode.isEmpty()) {
      return value;
    }
    byte[] replaced =
        Format.detectFormat(value, 0, value.length) == Format.JSON
            ? Format.JSON.visitDocument(value, 0, value.length, this)
            : visitValue(ValueType.STRING, value, 0, value.length);
    return replaced == null ? value : replaced;
  }

  /** Handles the key of a row or document, which ends in {@code column=value}. */
  String replaceInKey(String key) {
    int valueIndex = key.lastIndexOf('=') + 1;
    String token = tokensByCode.get(key.substring(valueIndex));
    return token == null ? key : key.substring(0, valueIndex) + token;
  }

  @Override
  public void beginFields() {}

  @Override
  public void beginElements() {}

  @Override
  public void endContainer() {}

  @Override
  public byte @Nullable [] visitName(byte[] text, int start, int end) {
    return null;
  }

  @Override
  public byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end) {
    String token =
        end - start > MAX_LENGTH
            ? null
            : tokensByCode.get(new String(text, start, end - start, ISO_8859_1));
    return token == null ? null : token.getBytes(ISO_8859_1);
  }
}
