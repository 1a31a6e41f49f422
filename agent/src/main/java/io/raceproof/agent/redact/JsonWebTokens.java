package io.raceproof.agent.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Base64;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Redacts signed JWTs in any text. The header and the claims stay, because replayed code reads the
 * user's identity from them. The signature, which makes the token a credential, is replaced.
 */
final class JsonWebTokens {
  /** The Base64 encoding of an opening brace, a quote and the high bits of a letter. */
  static final String JSON_PREFIX = "eyJ";

  /** The length of an encoded HS256 signature, the shortest of RFC 7518. */
  private static final int MIN_SIGNATURE_LENGTH = 43;

  private record Segments(int claimsStart, int signatureStart, int end) {}

  private JsonWebTokens() {}

  static boolean mayContainToken(String text) {
    return text.length() > MIN_SIGNATURE_LENGTH && text.contains(JSON_PREFIX);
  }

  /** Returns {@code text} itself if it holds no token, and otherwise a copy of equal length. */
  static byte[] redact(byte[] text, UnaryOperator<byte[]> claimsRedactor) {
    byte[] result = text;
    for (int index = 0; index < text.length - MIN_SIGNATURE_LENGTH; index++) {
      if (text[index + 2] != 'J' || !hasPrefix(text, index, JSON_PREFIX)) {
        continue;
      }
      Segments token = parseToken(text, index);
      if (token == null) {
        index = findSegmentEnd(text, index);
      } else {
        result = result == text ? text.clone() : result;
        replaceToken(result, index, token, claimsRedactor);
        index = token.end();
      }
    }
    return result;
  }

  /** Whether {@code text[start, end)} is exactly one token with a placeholder signature. */
  static boolean isRedactedToken(byte[] text, int start, int end) {
    Segments token = hasPrefix(text, start, JSON_PREFIX) ? parseToken(text, start) : null;
    return token != null
        && token.end() == end
        && hasPrefix(text, token.signatureStart(), JwtSignatures.ENCODED_PREFIX);
  }

  private static void replaceToken(
      byte[] text, int start, Segments token, UnaryOperator<byte[]> claimsRedactor) {
    int claimsEnd = token.signatureStart() - 1;
    byte[] claims =
        Base64.getUrlDecoder().decode(Arrays.copyOfRange(text, token.claimsStart(), claimsEnd));
    writeSegment(text, token.claimsStart(), claimsRedactor.apply(claims));
    writeSegment(
        text,
        token.signatureStart(),
        JwtSignatures.createPlaceholder(
            new String(text, start, claimsEnd - start, ISO_8859_1),
            (token.end() - token.signatureStart()) * 3 / 4));
  }

  private static @Nullable Segments parseToken(byte[] text, int start) {
    int headerEnd = findSegmentEnd(text, start);
    if (!hasPrefix(text, headerEnd, "." + JSON_PREFIX)) {
      return null;
    }
    int claimsEnd = findSegmentEnd(text, headerEnd + 1);
    if (!hasPrefix(text, claimsEnd, ".")) {
      return null;
    }
    int end = findSegmentEnd(text, claimsEnd + 1);
    int signatureLength = end - claimsEnd - 1;
    boolean decodable = (claimsEnd - headerEnd - 1) % 4 != 1 && signatureLength % 4 != 1;
    return decodable && signatureLength >= MIN_SIGNATURE_LENGTH
        ? new Segments(headerEnd + 1, claimsEnd + 1, end)
        : null;
  }

  private static void writeSegment(byte[] text, int start, byte[] content) {
    byte[] encoded = Base64.getUrlEncoder().withoutPadding().encode(content);
    System.arraycopy(encoded, 0, text, start, encoded.length);
  }

  private static int findSegmentEnd(byte[] text, int start) {
    int end = start;
    while (end < text.length
        && (Character.isLetterOrDigit(text[end]) || text[end] == '-' || text[end] == '_')) {
      end++;
    }
    return end;
  }

  private static boolean hasPrefix(byte[] text, int start, String prefix) {
    for (int index = 0; index < prefix.length(); index++) {
      if (start + index >= text.length || text[start + index] != prefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
