package io.raceproof.images;

import io.raceproof.protocol.json.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.jspecify.annotations.Nullable;

/**
 * An extracted layer: a list of its entries, and the content of entry N in a file named N. No name
 * from the archive is ever used as a path here.
 *
 * @param byteCount the disk space that the layer takes
 */
record Layer(List<Entry> entries, long byteCount) {
  static final int BLOCK_BYTES = 4096;
  private static final int MAX_ENTRY_COUNT = 1_000_000;
  private static final int MAX_PATH_LENGTH = 4096;
  private static final String INDEX_FILE_NAME = "index.json";

  enum Kind {
    FILE,
    DIRECTORY,
    SYMBOLIC_LINK,
    HARD_LINK
  }

  record Entry(Kind kind, String path, String linkTarget) {}

  static Layer read(Path directory) throws IOException {
    return Json.MAPPER.readValue(directory.resolve(INDEX_FILE_NAME).toFile(), Layer.class);
  }

  static Path getContentFile(Path directory, int entryIndex) {
    return directory.resolve(Integer.toString(entryIndex));
  }

  /** Omits devices and pipes, and the setuid and setgid bits. The owner can write every file. */
  static void extractArchive(Path archive, Path directory, long maxBytes) throws IOException {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    // Some tools omit the zeros after the last file, which container engines accept.
    ByteArrayInputStream padding =
        new ByteArrayInputStream(new byte[TarConstants.DEFAULT_RCDSIZE - 1]);
    try (InputStream file = new BufferedInputStream(Files.newInputStream(archive), 1 << 16);
        TarArchiveInputStream tar =
            new TarArchiveInputStream(
                new SequenceInputStream(decompress(file), padding),
                StandardCharsets.UTF_8.name())) {
      for (TarArchiveEntry header; (header = readHeader(tar)) != null; ) {
        byteCount += (Math.min(header.getRealSize(), maxBytes) / BLOCK_BYTES + 1) * BLOCK_BYTES;
        if (byteCount > maxBytes) {
          throw ImageCache.createSizeError();
        }
        if (entries.size() == MAX_ENTRY_COUNT || header.getName().length() > MAX_PATH_LENGTH) {
          throw ImageException.ofInvalidContent(
              "a layer has over %d entries, or a path of over %d characters"
                  .formatted(MAX_ENTRY_COUNT, MAX_PATH_LENGTH));
        }
        if (header.isCharacterDevice() || header.isBlockDevice() || header.isFIFO()) {
          continue;
        }
        Kind kind = getKind(header);
        if (kind == Kind.FILE) {
          Path content = getContentFile(directory, entries.size());
          Files.copy(tar, content);
          if (padding.available() < TarConstants.DEFAULT_RCDSIZE - 1) {
            throw ImageException.ofInvalidContent(
                "a layer ends inside its file " + header.getName());
          }
          Files.setAttribute(content, "unix:mode", (header.getMode() & 0755) | 0600);
          Files.setLastModifiedTime(content, header.getLastModifiedTime());
        }
        entries.add(new Entry(kind, header.getName(), header.getLinkName()));
      }
    }
    Files.write(
        directory.resolve(INDEX_FILE_NAME), Json.encodeValue(new Layer(entries, byteCount)));
  }

  private static @Nullable TarArchiveEntry readHeader(TarArchiveInputStream tar)
      throws ImageException {
    try {
      return tar.getNextEntry();
    } catch (IOException e) {
      throw ImageException.ofInvalidContent("a layer is not a tar archive: " + e.getMessage());
    }
  }

  private static Kind getKind(TarArchiveEntry header) {
    if (header.isSymbolicLink()) {
      return Kind.SYMBOLIC_LINK;
    }
    if (header.isLink()) {
      return Kind.HARD_LINK;
    }
    return header.isDirectory() ? Kind.DIRECTORY : Kind.FILE;
  }

  /** Some tools declare the wrong media type, so container engines go by the content too. */
  private static InputStream decompress(InputStream input) throws IOException {
    input.mark(4);
    byte[] magic = input.readNBytes(4);
    input.reset();
    if (GzipCompressorInputStream.matches(magic, magic.length)) {
      return GzipCompressorInputStream.builder()
          .setInputStream(input)
          .setDecompressConcatenated(true)
          .get();
    }
    return ZstdUtils.matches(magic, magic.length) ? new ZstdCompressorInputStream(input) : input;
  }
}
