package io.raceproof.agent.http;

import io.raceproof.agent.redact.Redactor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** Redacts a body through its content encoding. */
final class EncodedBodies {
  private static final int MAX_DECODED_BYTES = 4 * BodyCapture.MAX_BYTES;

  private EncodedBodies() {}

  /** Returns null if the body cannot be decoded, since it may then hide a secret. */
  static byte @Nullable [] redact(byte[] body, @Nullable String encoding, Redactor redactor) {
    if (encoding == null || body.length == 0 || encoding.equalsIgnoreCase("identity")) {
      return redactor.redactValue(body);
    }
    boolean gzip = !encoding.equalsIgnoreCase("deflate");
    InputStream encoded = new ByteArrayInputStream(body);
    try (InputStream input =
        gzip ? new GZIPInputStream(encoded) : new InflaterInputStream(encoded)) {
      byte[] decoded = input.readNBytes(MAX_DECODED_BYTES);
      if (input.read() >= 0) {
        return null;
      }
      byte[] redacted = redactor.redactValue(decoded);
      if (redacted == decoded) {
        return body;
      }
      ByteArrayOutputStream result = new ByteArrayOutputStream();
      try (OutputStream output =
          gzip ? new GZIPOutputStream(result) : new DeflaterOutputStream(result)) {
        output.write(redacted);
      }
      return result.toByteArray();
    } catch (IOException undecodable) {
      return null;
    }
  }
}
