package io.raceproof.protocol.finding;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.json.CompressedJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The stored form of a {@link Bundle}.
 *
 * <pre>
 * offset 0   8 bytes   magic "RPBUNDLE"
 * offset 8   4 bytes   format version, big-endian
 * offset 12  the rest  the bundle as gzip-compressed JSON
 * </pre>
 */
public final class BundleFile {
  public static final String EXTENSION = ".bundle";

  /** Holds any JSON within the limit of {@link CompressedJson}, also if it does not compress. */
  public static final int MAX_FILE_BYTES = CompressedJson.MAX_DECOMPRESSED_BYTES + (1 << 20);

  private static final byte[] MAGIC = "RPBUNDLE".getBytes(UTF_8);

  /** Version 1 has no certificate and no severity, and names stores by address. */
  private static final int VERSION = 2;

  private static final int HEADER_BYTES = MAGIC.length + Integer.BYTES;

  private BundleFile() {}

  public static byte[] encodeBundle(Bundle bundle) {
    byte[] content = CompressedJson.encodeValue(bundle);
    return ByteBuffer.allocate(HEADER_BYTES + content.length)
        .put(MAGIC)
        .putInt(VERSION)
        .put(content)
        .array();
  }

  /** Whether {@code file} starts as a bundle does. */
  public static boolean hasMagic(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(MAGIC.length), MAGIC);
    }
  }

  /** Reads {@code file}, or throws a {@link FormatException} that names the file and the cause. */
  public static Bundle readBundle(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return decodeBundle(input.readNBytes(MAX_FILE_BYTES + 1));
    } catch (FormatException e) {
      throw new FormatException(file + " is not a usable bundle: " + e.getMessage(), e);
    }
  }

  public static Bundle decodeBundle(byte[] bytes) {
    if (bytes.length < HEADER_BYTES
        || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new FormatException(
          "the header RPBUNDLE is missing; `raceproof export` writes bundles");
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw new FormatException("the size exceeds " + MAX_FILE_BYTES + " bytes");
    }
    int version = ByteBuffer.wrap(bytes).getInt(MAGIC.length);
    if (version < 1 || version > VERSION) {
      throw new FormatException(
          "format version "
              + version
              + " is not supported; this release reads versions 1 to "
              + VERSION);
    }
    Bundle bundle =
        CompressedJson.decodeValue(
            Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length), Bundle.class);
    if (bundle.finding() == null || bundle.candidate() == null || bundle.proof() == null) {
      throw new FormatException("one of the fields finding, candidate and proof is missing");
    }
    return bundle;
  }
}
