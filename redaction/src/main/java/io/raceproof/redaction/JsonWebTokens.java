package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import java.util.Base64;

/**
 * Redacts signed JWTs. The header stays, and the claims are redacted like any JSON, because
 * replayed code reads the user's identity from them. The signature, which makes the token a
 * credential, is replaced.
 */
final class JsonWebTokens {
  /** The Base64 encoding of an opening brace, a quote and the high bits of a letter. */
  private static final String JSON_PREFIX = "eyJ";

  /** The length of an encoded HS256 signature, the shortest of RFC 7518. */
  private static final int MIN_SIGNATURE_LENGTH = 43;

  private static final int MAX_HEADER_LENGTH = 4096;

  private JsonWebTokens() {}

  /** Returns the end of the token at {@code start}, or -1. */
  static int matchToken(byte[] text, int start, int end) {
    int index = start;
    for (int segment = 0; segment < 2; segment++) {
      if (!Ascii.hasPrefix(text, index, end, JSON_PREFIX)) {
        return -1;
      }
      int limit = segment == 0 ? Math.min(end, start + MAX_HEADER_LENGTH) : end;
      int segmentEnd = Ascii.skipAlphanumeric(text, index, limit, "-_");
      if ((segmentEnd - index) % 4 == 1 || !Ascii.hasPrefix(text, segmentEnd, end, ".")) {
        return -1;
      }
      index = segmentEnd + 1;
    }
    int length = Ascii.skipAlphanumeric(text, index, end, "-_") - index;
    return length >= MIN_SIGNATURE_LENGTH && length % 4 != 1 ? index + length : -1;
  }

  static byte[] redactToken(byte[] text, int start, int end, DocumentRedaction document) {
    String[] segments = new String(text, start, end - start, ISO_8859_1).split("\\.", -1);
    document.tokenizer.reportSecret(text, end - segments[2].length(), end);
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    byte[] claims = Base64.getUrlDecoder().decode(segments[1]);
    byte[] redacted = document.redactClaims(claims);
    String signingInput =
        segments[0] + "." + (redacted == null ? segments[1] : encoder.encodeToString(redacted));
    byte[] signature = JwtSignatures.createPlaceholder(signingInput, segments[2].length() * 3 / 4);
    return (signingInput + "." + encoder.encodeToString(signature)).getBytes(ISO_8859_1);
  }
}
