package io.raceproof.agent.http;

import io.raceproof.payload.format.Compression;
import io.raceproof.redaction.Redactor;
import org.jspecify.annotations.Nullable;

/** Redacts a body through its content encoding. */
final class EncodedBodies {
  private EncodedBodies() {}

  /** Returns null if the body cannot be decoded, since it may then hide a secret. */
  static byte @Nullable [] redact(byte[] body, @Nullable String encoding, Redactor redactor) {
    if (encoding == null || body.length == 0 || encoding.equalsIgnoreCase("identity")) {
      return redactor.redactValue(body);
    }
    Compression compression =
        encoding.equalsIgnoreCase("deflate") ? Compression.DEFLATE : Compression.GZIP;
    byte[] decoded = compression.decompressBytes(body, 0, body.length);
    if (decoded == null) {
      return null;
    }
    byte[] redacted = redactor.redactValue(decoded);
    return redacted == decoded ? body : compression.compressBytes(redacted);
  }
}
