package io.raceproof.payload.format;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** HTTP's {@code gzip} and {@code deflate} codings, with a bound on the decompressed size. */
public enum Compression {
  GZIP,
  DEFLATE;

  public static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

  /** Returns null if the range is malformed or exceeds {@link #MAX_DECOMPRESSED_BYTES}. */
  public byte @Nullable [] decompressBytes(byte[] content, int start, int end) {
    InputStream source = new ByteArrayInputStream(content, start, end - start);
    try (InputStream input =
        this == GZIP ? new GZIPInputStream(source) : new InflaterInputStream(source)) {
      byte[] decompressed = input.readNBytes(MAX_DECOMPRESSED_BYTES);
      return input.read() < 0 ? decompressed : null;
    } catch (IOException malformed) {
      return null;
    }
  }

  public byte[] compressBytes(byte[] content) {
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    try (OutputStream output =
        this == GZIP ? new GZIPOutputStream(result) : new DeflaterOutputStream(result)) {
      output.write(content);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return result.toByteArray();
  }

  byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    byte[] content = decompressBytes(text, start, end);
    if (content == null) {
      return visitor.visitValue(ValueType.UNPARSED, text, start, end);
    }
    byte[] replacement = visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null ? null : compressBytes(replacement);
  }
}
