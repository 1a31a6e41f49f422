package io.raceproof.controller.blob;

import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.UncachedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One controller's blobs, each in an fsynced file named {@code SHA256-LENGTH}. Thread-safe. */
public final class BlobDirectory implements BlobStore {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64})-(\\d{1,9})");

  private static final int MAX_WRITE_BYTES = 128 << 10;

  private final Path directory;
  private final UncachedReader uncached = new UncachedReader();
  private final AtomicLong corruptFileCount = new AtomicLong();
  private volatile long freeBytes;

  /** For each stored blob, the consecutive scans since its last write that found no reference. */
  private final Map<BlobId, Integer> unreferencedScanCounts = new HashMap<>();

  /** The blobs whose content this process wrote or last read with a matching checksum. */
  private final Set<BlobId> verifiedIds = new HashSet<>();

  public BlobDirectory(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Directories.forcePath(directory.resolve(".."));
    measureFreeSpace();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        Matcher name = FILE_NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          unreferencedScanCounts.put(new BlobId(name.group(1), Integer.parseInt(name.group(2))), 0);
        } else {
          // An unfinished write, or a cache that state version 1 derived from its log.
          Directories.deleteTree(path);
        }
      }
    }
  }

  @Override
  public BlobId storeBlob(byte[] content) throws IOException {
    return storeBlobs(List.of(content)).get(0);
  }

  /** Stores {@code contents} with one fsync of the directory, and returns their ids. */
  List<BlobId> storeBlobs(List<byte[]> contents) throws IOException {
    Map<Path, BlobId> idsByTemporaryFile = new LinkedHashMap<>();
    try {
      for (byte[] content : contents) {
        Path temporary = Files.createTempFile(directory, "", ".tmp");
        idsByTemporaryFile.put(temporary, BlobId.of(content));
        try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
          for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.position() < content.length; ) {
            // Each thread keeps a direct buffer as large as its largest write.
            channel.write(
                buffer.limit(Math.min(content.length, buffer.position() + MAX_WRITE_BYTES)));
          }
          channel.force(true);
        }
      }
      for (Map.Entry<Path, BlobId> entry : idsByTemporaryFile.entrySet()) {
        installFile(entry.getKey(), entry.getValue());
      }
    } finally {
      for (Path temporary : idsByTemporaryFile.keySet()) {
        Files.deleteIfExists(temporary);
      }
    }
    Directories.forcePath(directory);
    measureFreeSpace();
    return List.copyOf(idsByTemporaryFile.values());
  }

  private synchronized void installFile(Path temporary, BlobId id) throws IOException {
    Files.move(temporary, getPath(id), StandardCopyOption.ATOMIC_MOVE);
    unreferencedScanCounts.put(id, 0);
    verifiedIds.add(id);
  }

  /**
   * A missing or corrupt file causes {@link NoSuchFileException} and no longer counts as stored.
   */
  @Override
  public byte[] readBlob(BlobId id) throws IOException {
    return readBlob(id, /* fromDevice= */ false);
  }

  /** Like {@link #readBlob}, but bypasses the page cache. */
  void verifyBlob(BlobId id) throws IOException {
    readBlob(id, /* fromDevice= */ true);
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  void measureFreeSpace() {
    freeBytes = directory.toFile().getUsableSpace();
  }

  /** Returns how many files this process has found corrupt. */
  long getCorruptFileCount() {
    return corruptFileCount.get();
  }

  private byte[] readBlob(BlobId id, boolean fromDevice) throws IOException {
    try {
      byte[] content =
          fromDevice ? uncached.readFile(getPath(id)) : Files.readAllBytes(getPath(id));
      if (!BlobId.of(content).equals(id)) {
        Files.delete(getPath(id));
        corruptFileCount.incrementAndGet();
        throw new NoSuchFileException(getPath(id).toString(), null, "checksum mismatch");
      }
      synchronized (this) {
        if (unreferencedScanCounts.containsKey(id)) {
          verifiedIds.add(id);
        }
      }
      return content;
    } catch (IOException e) {
      synchronized (this) {
        verifiedIds.remove(id);
        // Any other error may be temporary, so it does not make the blob count as lost.
        if (e instanceof NoSuchFileException) {
          unreferencedScanCounts.remove(id);
        }
      }
      throw e;
    }
  }

  @Override
  public synchronized boolean isVerified(BlobId id) {
    return verifiedIds.contains(id);
  }

  /**
   * Registers a file of {@code id} that an operator has copied into the directory. A shorter one
   * may still be in transfer.
   */
  synchronized void registerRestoredFile(BlobId id) throws IOException {
    Path path = getPath(id);
    if (!containsBlob(id) && Files.exists(path) && Files.size(path) == id.byteCount()) {
      Directories.forcePath(path);
      Directories.forcePath(directory);
      unreferencedScanCounts.put(id, 0);
    }
  }

  /** Whether a file has the name of {@code id}. Its content may be corrupt. */
  synchronized boolean containsBlob(BlobId id) {
    return unreferencedScanCounts.containsKey(id);
  }

  /**
   * Counts one scan, and returns the blobs that were unreferenced in {@code minScanCount} scans.
   */
  synchronized List<BlobId> scanUnreferenced(Set<BlobId> referenced, int minScanCount) {
    unreferencedScanCounts.replaceAll((id, count) -> referenced.contains(id) ? 0 : count + 1);
    return unreferencedScanCounts.entrySet().stream()
        .filter(entry -> entry.getValue() >= minScanCount)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Deletes a blob unless it was written again since the last scan. */
  synchronized void deleteUnreferenced(BlobId id) throws IOException {
    if (unreferencedScanCounts.getOrDefault(id, 0) > 0) {
      Files.deleteIfExists(getPath(id));
      unreferencedScanCounts.remove(id);
      verifiedIds.remove(id);
    }
  }

  private Path getPath(BlobId id) {
    return directory.resolve(id.sha256() + "-" + id.byteCount());
  }
}
