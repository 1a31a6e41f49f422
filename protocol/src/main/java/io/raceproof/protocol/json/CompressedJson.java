package io.raceproof.protocol.json;

import io.raceproof.protocol.codec.FormatException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** JSON in a gzip stream, whose checksum detects corruption. */
public final class CompressedJson {
  public static final int MAX_DECOMPRESSED_BYTES = 64 << 20;

  private CompressedJson() {}

  public static byte[] encodeValue(Object value) {
    byte[] json = Json.encodeValue(value);
    if (json.length > MAX_DECOMPRESSED_BYTES) {
      throw new IllegalArgumentException(
          "JSON size " + json.length + " exceeds " + MAX_DECOMPRESSED_BYTES + " bytes");
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed, 1 << 14)) {
      output.write(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /** Decodes {@code compressed}, or throws {@link FormatException}. */
  public static <T> T decodeValue(byte[] compressed, Class<T> type) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed), 1 << 14)) {
      byte[] json = input.readNBytes(MAX_DECOMPRESSED_BYTES + 1);
      if (json.length > MAX_DECOMPRESSED_BYTES) {
        throw new FormatException(
            "the decompressed content exceeds " + MAX_DECOMPRESSED_BYTES + " bytes");
      }
      return Json.decodeValue(json, type);
    } catch (IOException e) {
      throw new FormatException("the compressed content is truncated or corrupt (" + e + ")", e);
    }
  }
}
