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
  private static final int MIN_EXPANSION_LIMIT = 64 << 10;
  private static final long MAX_EXPANSION_RATIO = 64;
  private static final int ZLIB_PREFIX_LENGTH = 8;

  /** Returns null if the range is malformed or exceeds {@link #MAX_DECOMPRESSED_BYTES}. */
  public byte @Nullable [] decompressBytes(byte[] content, int start, int end) {
    return decompressBounded(content, start, end, MAX_DECOMPRESSED_BYTES);
  }

  /**
   * Returns the size to which a value of {@code length} bytes may expand. A service may pass it on
   * without decompressing it, so the cost of inspection must be proportional to that length.
   */
  static int getExpansionLimit(int length) {
    return (int)
        Math.min(MAX_DECOMPRESSED_BYTES, MIN_EXPANSION_LIMIT + MAX_EXPANSION_RATIO * length);
  }

  /** A zlib header has only two bytes, so the content must also start as text. */
  static boolean isZlibText(byte[] content, int start, int end) {
    if (end - start < ZLIB_PREFIX_LENGTH
        || content[start] != 'x'
        || "\001^\234\332".indexOf(content[start + 1] & 0xff) < 0) {
      return false;
    }
    try (InputStream input =
        new InflaterInputStream(new ByteArrayInputStream(content, start, end - start))) {
      byte[] prefix = input.readNBytes(ZLIB_PREFIX_LENGTH);
      return prefix.length == ZLIB_PREFIX_LENGTH && !Ascii.isBinary(prefix, 0, prefix.length);
    } catch (IOException malformed) {
      return false;
    }
  }

  private byte @Nullable [] decompressBounded(byte[] content, int start, int end, int maxLength) {
    InputStream source = new ByteArrayInputStream(content, start, end - start);
    try (InputStream input =
        this == GZIP ? new GZIPInputStream(source) : new InflaterInputStream(source)) {
      byte[] decompressed = input.readNBytes(maxLength);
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
    byte[] content = decompressBounded(text, start, end, getExpansionLimit(end - start));
    if (content == null) {
      return visitor.visitValue(ValueType.UNPARSED, text, start, end);
    }
    byte[] replacement = visitor.visitValue(ValueType.STRING, content, 0, content.length);
    return replacement == null ? null : compressBytes(replacement);
  }
}
