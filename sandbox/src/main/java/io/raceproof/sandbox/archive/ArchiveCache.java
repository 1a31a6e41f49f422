package io.raceproof.sandbox.archive;

import io.raceproof.protocol.io.Directories;
import io.raceproof.sandbox.isolation.Isolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archives that a worker's sandboxes share. An archive costs about as much as it saves in
 * {@link #MIN_START_COUNT} starts, so it is built, in the background, only after that many.
 * Thread-safe.
 */
public final class ArchiveCache implements AutoCloseable {
  public static final int MIN_START_COUNT = 6;

  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCache.class);

  /** Different requests load different classes. */
  private static final int MERGED_LIST_COUNT = 4;

  /** An archive takes 30 to 150 MiB of disk. */
  private static final int MAX_ARCHIVE_COUNT = 16;

  private final Path directory;
  private final Isolation isolation;
  private final ExecutorService builder =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "archive-builder"));
  private final Map<String, Entry> entriesByService = new HashMap<>();
  private int entryCount;

  private static final class Entry {
    final Build build;
    final Path directory;
    int startCount;
    boolean ready;

    Entry(Build build, Path directory) {
      this.build = build;
      this.directory = directory;
    }
  }

  /** Empties {@code directory}, which must be absolute. */
  public ArchiveCache(Path directory, Isolation isolation) throws IOException {
    this.directory = directory;
    this.isolation = isolation;
    Directories.deleteTree(directory);
    Files.createDirectories(directory);
  }

  public Path getDirectory() {
    return directory;
  }

  public synchronized Map<String, ClassArchive> getArchivesByService() {
    Map<String, ClassArchive> archives = new HashMap<>();
    entriesByService.forEach(
        (service, entry) -> {
          if (entry.ready) {
            archives.put(
                service,
                new ClassArchive(
                    entry.build, ArchiveBuilder.getArchiveFile(entry.directory).toString()));
          }
        });
    return archives;
  }

  /** Counts a start that had no archive. */
  public synchronized void addClassList(ClassList list) {
    Entry entry =
        entriesByService.values().stream()
            .filter(other -> other.build.equals(list.build()))
            .findAny()
            .orElseGet(() -> new Entry(list.build(), directory.resolve("build-" + entryCount++)));
    Entry replaced = entriesByService.put(list.service(), entry);
    if (replaced != null && !entriesByService.containsValue(replaced)) {
      Directories.deleteTree(replaced.directory);
    }
    long archiveCount =
        entriesByService.values().stream()
            .distinct()
            .filter(other -> other.startCount >= MIN_START_COUNT)
            .count();
    if (entry.startCount >= MIN_START_COUNT
        || archiveCount >= MAX_ARCHIVE_COUNT
        || builder.isShutdown()) {
      return;
    }
    entry.startCount++;
    boolean last = entry.startCount == MIN_START_COUNT;
    if (entry.startCount > MIN_START_COUNT - MERGED_LIST_COUNT) {
      builder.execute(() -> storeClassList(entry, list, last));
    }
  }

  @Override
  public synchronized void close() {
    builder.shutdownNow();
    Directories.deleteTree(directory);
  }

  private void storeClassList(Entry entry, ClassList list, boolean last) {
    try {
      ArchiveBuilder.mergeClassList(entry.directory, list);
      if (last) {
        ArchiveBuilder.buildArchive(entry.directory, entry.build, isolation);
        synchronized (this) {
          entry.ready = true;
        }
      }
    } catch (IOException e) {
      LOGGER.info("{} keeps starting without a class archive: {}", list.service(), e.toString());
    }
  }
}
