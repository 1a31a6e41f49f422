package io.raceproof.images;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Unpacked images on disk. Each layer is stored once, and an image's root consists of hard links to
 * its layers' files.
 *
 * <pre>
 * layers/DIGEST/      see {@link Layer}
 * roots/KEY/          root/, lock, config.json, usage.json; its modification time is its last use
 * staging/            directories that are renamed into the other two once they are complete
 * </pre>
 *
 * <p>Nothing is forced to disk, so the content of an earlier boot is discarded. Thread-safe.
 */
final class ImageCache {
  static final String USAGE_FILE_NAME = "usage.json";
  private static final String CONFIGURATION_FILE_NAME = "config.json";
  private static final int MAX_INDEX_DEPTH = 4;
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final long maxBytes;
  private final Path dockerConfigFile;
  private final Clock clock;
  private final StagingArea stagingArea;
  private final CacheEvictor evictor;
  private final BackgroundPulls pulls = new BackgroundPulls();
  private final Striped<Lock> imageLocks = Striped.lazyWeakLock(1024);
  private final Striped<Lock> layerLocks = Striped.lazyWeakLock(1024);

  /** A pull shares it, because no image refers to its layers yet. */
  private final ReadWriteLock evictionLock = new ReentrantReadWriteLock();

  private boolean prepared;
  private volatile boolean overLimit;

  /** What an image takes: its layers' directory names, and {@code byteCount} of its own. */
  record Usage(List<String> layers, long byteCount) {}

  private interface DirectoryWriter {
    void writeDirectory(Path stagingDirectory) throws IOException;
  }

  /** Writes nothing before the first use. */
  ImageCache(Path directory, long maxBytes, Path dockerConfigFile, Clock clock) {
    this.directory = directory;
    this.maxBytes = maxBytes;
    this.dockerConfigFile = dockerConfigFile;
    this.clock = clock;
    stagingArea = new StagingArea(directory.resolve("staging"), clock);
    evictor = new CacheEvictor(directory, stagingArea, clock);
  }

  static ImageException createSizeError() {
    return new ImageException(
        "it is larger than the worker's image cache", "raise `--image-cache-mib`");
  }

  Path getDirectory() {
    return directory;
  }

  /** Asks the repository which digest a tag names now. */
  String resolveTag(ImageName name) throws IOException {
    try (ImageRepository repository = ImageRepository.open(name.repository(), dockerConfigFile)) {
      return repository.fetchManifest(name.qualifier()).digest();
    }
  }

  /** {@code name} has a digest. A cached image needs no request. */
  UnpackedImage obtainImage(ImageName name) throws IOException {
    prepareDirectory();
    // The key includes the repository, so that an event cannot choose another one's cached image.
    String key = Hashing.sha256().hashString(name.toString(), StandardCharsets.UTF_8).toString();
    Path imageDirectory = directory.resolve("roots").resolve(key);
    if (!evictor.markUsed(imageDirectory)) {
      pulls.awaitPull(name, () -> addImage(name, imageDirectory));
    }
    return ImageConfiguration.read(imageDirectory.resolve(CONFIGURATION_FILE_NAME))
        .toImage(name.qualifier(), imageDirectory);
  }

  /** A longer pull goes on, but {@link #obtainImage} throws until it has finished. */
  void setPullTimeout(Duration timeout) {
    pulls.setTimeout(timeout);
  }

  private boolean addImage(ImageName name, Path imageDirectory) throws IOException {
    evictionLock.readLock().lock();
    try {
      createOnce(imageDirectory, imageLocks, staging -> pullImage(name, staging));
      return evictor.markUsed(imageDirectory);
    } finally {
      evictionLock.readLock().unlock();
      enforceLimit();
    }
  }

  /** Repeats an eviction that left the cache over its limit, or that a pull prevented. */
  void resumeEviction() throws IOException {
    if (overLimit) {
      enforceLimit();
    }
  }

  boolean isHalfFull() throws IOException {
    prepareDirectory();
    return evictor.measureBytes() > maxBytes / 2;
  }

  void enforceLimit() throws IOException {
    prepareDirectory();
    overLimit = evictor.measureBytes() > maxBytes;
    // A waiting eviction delays every new pull, so it gives up behind a slow one.
    if (overLimit
        && Uninterruptibles.tryLockUninterruptibly(evictionLock.writeLock(), EVICTION_TIMEOUT)) {
      try {
        evictor.evictImages(maxBytes);
      } finally {
        evictionLock.writeLock().unlock();
      }
    }
  }

  private synchronized void prepareDirectory() throws IOException {
    if (prepared) {
      return;
    }
    Path bootFile = PrivateFiles.createDirectory(directory).resolve("boot-id");
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    boolean outdated = Files.exists(bootFile) && !Files.readString(bootFile).equals(bootId);
    for (String name : List.of("layers", "roots", "staging")) {
      if (outdated) {
        Directories.deleteTree(directory.resolve(name));
      }
      Files.createDirectories(directory.resolve(name));
    }
    PrivateFiles.writeFile(bootFile, bootId.getBytes(StandardCharsets.UTF_8));
    stagingArea.deleteAbandoned();
    prepared = true;
  }

  private void pullImage(ImageName name, Path staging) throws IOException {
    try (ImageRepository repository = ImageRepository.open(name.repository(), dockerConfigFile)) {
      Manifest manifest = fetchVerifiedManifest(repository, name.qualifier());
      for (int depth = 0; manifest.config() == null; depth++) {
        if (depth == MAX_INDEX_DEPTH) {
          throw ImageException.ofInvalidContent("it has over " + depth + " nested indexes");
        }
        manifest = fetchVerifiedManifest(repository, manifest.selectPlatform().digest());
      }
      Path configurationFile = staging.resolve(CONFIGURATION_FILE_NAME);
      BlobDownload.downloadBlob(
          repository, manifest.config(), configurationFile, Manifest.MAX_JSON_BYTES);
      ImageConfiguration.read(configurationFile).requireCurrentPlatform();
      RootFileSystem root = new RootFileSystem();
      long freeBytes = maxBytes;
      for (Manifest.Descriptor blob : manifest.layers()) {
        Path layerDirectory = obtainLayer(repository, blob, freeBytes);
        freeBytes -= evictor.getLayerBytes(layerDirectory);
        root.applyLayer(layerDirectory);
      }
      Usage usage =
          new Usage(
              manifest.layers().stream().map(ImageCache::getLayerName).toList(),
              root.writeTree(staging.resolve(UnpackedImage.ROOT_NAME)));
      Files.write(staging.resolve(USAGE_FILE_NAME), Json.encodeValue(usage));
      Files.createFile(staging.resolve(UnpackedImage.LOCK_FILE_NAME));
    }
  }

  private static Manifest fetchVerifiedManifest(ImageRepository repository, String digest)
      throws IOException {
    ImageRepository.FetchedManifest fetched = repository.fetchManifest(digest);
    if (!fetched.digest().equals(digest)) {
      throw ImageException.ofInvalidContent(
          "the content of its manifest " + digest + " has the digest " + fetched.digest());
    }
    return fetched.manifest();
  }

  private Path obtainLayer(ImageRepository repository, Manifest.Descriptor blob, long freeBytes)
      throws IOException {
    Path layerDirectory = directory.resolve("layers").resolve(getLayerName(blob));
    createOnce(
        layerDirectory,
        layerLocks,
        staging -> {
          Path archive = staging.resolve("archive");
          BlobDownload.downloadBlob(repository, blob, archive, freeBytes);
          Layer.extractArchive(archive, staging, freeBytes);
          Files.delete(archive);
        });
    return layerDirectory;
  }

  private static String getLayerName(Manifest.Descriptor blob) {
    return blob.digest().replace(':', '-');
  }

  private void createOnce(Path target, Striped<Lock> locks, DirectoryWriter writer)
      throws IOException {
    Lock lock = locks.get(target);
    lock.lock();
    try {
      if (Files.exists(target)) {
        return;
      }
      Path staging = stagingArea.createDirectory();
      try {
        writer.writeDirectory(staging);
        Files.setLastModifiedTime(staging, FileTime.from(clock.instant()));
        Files.move(staging, target, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        // Another process may have created it meanwhile.
        if (!Files.exists(target)) {
          throw e;
        }
      } finally {
        Directories.deleteTree(staging);
      }
    } finally {
      lock.unlock();
    }
  }
}
