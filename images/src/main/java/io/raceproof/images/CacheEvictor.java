package io.raceproof.images;

import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Measures an {@link ImageCache} and evicts its least recently used images. It keeps those that a
 * sandbox has locked, or may be about to lock. Thread-safe.
 */
final class CacheEvictor {
  /** Covers the time between a sandbox's request for an image and its lock. */
  static final Duration MIN_RETENTION = Duration.ofMinutes(1);

  private final Path directory;
  private final StagingArea stagingArea;
  private final Clock clock;
  private final Map<Path, Long> layerSizes = new HashMap<>();

  CacheEvictor(Path directory, StagingArea stagingArea, Clock clock) {
    this.stagingArea = stagingArea;
    this.directory = directory;
    this.clock = clock;
  }

  /** Returns false if the image is not in the cache. */
  synchronized boolean markUsed(Path imageDirectory) throws IOException {
    if (!Files.exists(imageDirectory)) {
      return false;
    }
    Files.setLastModifiedTime(imageDirectory, FileTime.from(clock.instant()));
    return true;
  }

  synchronized long getLayerBytes(Path layerDirectory) throws IOException {
    Long byteCount = layerSizes.get(layerDirectory);
    if (byteCount == null) {
      byteCount = Layer.read(layerDirectory).byteCount();
      layerSizes.put(layerDirectory, byteCount);
    }
    return byteCount;
  }

  synchronized long measureBytes() throws IOException {
    long byteCount = 0;
    for (Path layer : listByAge("layers")) {
      byteCount += getLayerBytes(layer);
    }
    for (Path image : listByAge("roots")) {
      byteCount += readUsage(image).byteCount();
    }
    return byteCount;
  }

  /** No pull of this process may run meanwhile. */
  synchronized void evictImages(long maxBytes) throws IOException {
    deleteUnusedLayers();
    for (Path image : listByAge("roots")) {
      if (measureBytes() <= maxBytes || !isOlderThan(image, MIN_RETENTION)) {
        return;
      }
      try (FileChannel lockFile =
          FileChannel.open(image.resolve(UnpackedImage.LOCK_FILE_NAME), StandardOpenOption.WRITE)) {
        if (lockFile.tryLock() != null) {
          deleteAtomically(image);
          deleteUnusedLayers();
        }
      } catch (OverlappingFileLockException inUse) {
        // A sandbox in this process holds the lock.
      }
    }
  }

  private void deleteUnusedLayers() throws IOException {
    Set<String> usedLayers = new HashSet<>();
    for (Path image : listByAge("roots")) {
      usedLayers.addAll(readUsage(image).layers());
    }
    for (Path layer : listByAge("layers")) {
      if (!usedLayers.contains(String.valueOf(layer.getFileName()))) {
        deleteAtomically(layer);
        layerSizes.remove(layer);
      }
    }
  }

  private void deleteAtomically(Path tree) throws IOException {
    Path staging = stagingArea.createDirectory();
    Files.move(tree, staging.resolve("evicted"), StandardCopyOption.ATOMIC_MOVE);
    Directories.deleteTree(staging);
  }

  private boolean isOlderThan(Path path, Duration age) {
    return path.toFile().lastModified() < clock.instant().minus(age).toEpochMilli();
  }

  private static ImageCache.Usage readUsage(Path image) throws IOException {
    return Json.MAPPER.readValue(
        image.resolve(ImageCache.USAGE_FILE_NAME).toFile(), ImageCache.Usage.class);
  }

  private List<Path> listByAge(String name) throws IOException {
    try (Stream<Path> paths = Files.list(directory.resolve(name))) {
      return paths
          .map(path -> Map.entry(path, path.toFile().lastModified()))
          .sorted(Map.Entry.comparingByValue())
          .map(Map.Entry::getKey)
          .toList();
    }
  }
}
