package io.raceproof.images;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.testsupport.ImageLayout;
import io.raceproof.testsupport.ImageLayout.Blob;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A layout, an empty cache and a clock that only the test advances. */
abstract class ImageFixture {
  static final long CACHE_BYTES = 1 << 20;

  @TempDir Path directory;
  ImageLayout layout;
  ImageName repository;
  ImageCache cache;
  private Instant now = Instant.now();

  final Clock clock =
      new Clock() {
        @Override
        public Instant instant() {
          return now;
        }

        @Override
        public ZoneId getZone() {
          return ZoneOffset.UTC;
        }

        @Override
        public Clock withZone(ZoneId zone) {
          return this;
        }
      };

  @BeforeEach
  final void createCache() throws IOException {
    layout = new ImageLayout(directory.resolve("layout"));
    repository = ImageNames.parseName("layout", directory);
    cache =
        new ImageCache(
            directory.resolve("cache"), CACHE_BYTES, directory.resolve("config.json"), clock);
  }

  final void advanceClock(Duration duration) {
    now = now.plus(duration);
  }

  /** An entry is {@code path=text}, {@code path/}, {@code path->target} or {@code path=>file}. */
  static byte[] createArchive(String... entries) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(bytes, UTF_8.name())) {
      tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
      for (String entry : entries) {
        String[] parts = entry.split("->|=>|=", 2);
        byte type = entry.endsWith("/") ? TarConstants.LF_DIR : TarConstants.LF_NORMAL;
        type = entry.contains("->") ? TarConstants.LF_SYMLINK : type;
        type = entry.contains("=>") ? TarConstants.LF_LINK : type;
        TarArchiveEntry header =
            new TarArchiveEntry(parts[0], type, /* preserveAbsolutePath= */ true);
        header.setMode(06555);
        byte[] content = type == TarConstants.LF_NORMAL ? parts[1].getBytes(UTF_8) : new byte[0];
        header.setSize(content.length);
        if (header.isLink() || header.isSymbolicLink()) {
          header.setLinkName(parts[1]);
        }
        // The default is the current time, which would give equal content another digest.
        header.setModTime(0);
        tar.putArchiveEntry(header);
        tar.write(content);
        tar.closeArchiveEntry();
      }
    }
    return bytes.toByteArray();
  }

  final Blob addLayer(String... entries) throws IOException {
    return layout.addBlob(createArchive(entries));
  }

  final Blob addImage(Blob... layers) throws IOException {
    return layout.addImage(ImageLayout.ARCHITECTURE, "{}", List.of(layers));
  }

  final UnpackedImage obtainImage(Blob manifest) throws IOException {
    return cache.obtainImage(repository.withQualifier(manifest.digest()));
  }

  /** Lists the files and links in the notation of {@link #createArchive}. */
  static List<String> listContent(UnpackedImage image) throws IOException {
    List<String> entries = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(image.getRoot())) {
      for (Path path : paths.sorted().toList()) {
        Path name = image.getRoot().relativize(path);
        if (Files.isSymbolicLink(path)) {
          entries.add(name + "->" + Files.readSymbolicLink(path));
        } else if (Files.isRegularFile(path)) {
          entries.add(name + "=" + Files.readString(path));
        }
      }
    }
    return entries;
  }
}
