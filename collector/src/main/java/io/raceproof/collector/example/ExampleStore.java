package io.raceproof.collector.example;

import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.io.UncachedReader;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.ReaderSite;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The best example of each site, in one file per trace. A file is deleted with the last example
 * that it holds. Past a limit the least recently replaced examples are evicted. Thread-safe.
 */
final class ExampleStore {
  static final int FORMAT_VERSION = 1;
  static final int MAX_TEMPLATES_PER_SITE = 32;

  /** Exceeds the period of a monthly job. */
  static final Duration MAX_AGE = Duration.ofDays(35);

  private static final Logger LOGGER = LoggerFactory.getLogger(ExampleStore.class);
  private static final String SUFFIX = ".example";
  private static final int MAX_SITE_COUNT = 1 << 16;
  private static final int MAX_TABLES_PER_SITE = 1024;

  private record ExampleFile(
      int formatVersion, List<ExampleSource.Example> examples, List<Trace> traces) {}

  /** The part of an {@link ExampleFile} that a restart needs. */
  private record FileIndex(int formatVersion, List<ExampleSource.Example> examples) {}

  /** {@code sequence} orders the changes that {@link #listSites} reports. */
  private record Entry(ExampleSource.Example example, long sequence) {
    ReaderSite site() {
      return example.site();
    }
  }

  private final Path directory;
  private final long maxBytes;
  private final InstantSource clock;
  private final Map<Long, List<Entry>> entriesBySite = new LinkedHashMap<>();
  private final Map<Long, Integer> referenceCounts = new HashMap<>();
  private final Map<Long, Integer> fileSizes = new HashMap<>();
  private final AtomicLong corruptFileCount = new AtomicLong();
  private final UncachedReader reader = new UncachedReader();
  private long storedBytes;
  private long sequence;

  ExampleStore(Path directory, long maxBytes, InstantSource clock) {
    this.directory = directory;
    this.maxBytes = maxBytes;
    this.clock = clock;
    // Exceeds the cursors that an earlier process handed out.
    sequence = TimeUnit.MILLISECONDS.toMicros(clock.millis());
  }

  /** Indexes the files of earlier processes. Traffic replaces those that are unreadable. */
  synchronized void loadFiles() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Files.createDirectories(directory), "*" + SUFFIX)) {
      for (Path file : files) {
        try {
          byte[] content = Files.readAllBytes(file);
          FileIndex index = CompressedJson.decodeValue(content, FileIndex.class);
          if (index.formatVersion == FORMAT_VERSION) {
            indexFile(index.examples, content.length);
          }
        } catch (FormatException e) {
          LOGGER.warn("Deleting the corrupt example {}: {}", file, e.getMessage());
          Files.delete(file);
          corruptFileCount.incrementAndGet();
        }
      }
    }
    evictExamples();
  }

  /**
   * Stores {@code traces} if one of {@code examples}, which all name the first trace, is the best
   * of its site.
   */
  synchronized void addExamples(List<ExampleSource.Example> examples, List<Trace> traces)
      throws IOException {
    Set<KeyTemplate> used =
        examples.stream().map(example -> example.site().keys()).collect(Collectors.toSet());
    List<ExampleSource.Example> generalized =
        examples.stream().map(example -> generalizeKeys(example, used)).toList();
    storeExamples(generalized, traces);
  }

  /** Like {@link #addExamples}, for {@code generalized} examples whose key templates are final. */
  synchronized void storeExamples(List<ExampleSource.Example> generalized, List<Trace> traces)
      throws IOException {
    if (generalized.stream().anyMatch(this::isBest)) {
      long traceId = traces.get(0).traceId();
      // A delivery's trace is also the example of its queue, which only its publisher's trace
      // reveals.
      Stream<ExampleSource.Example> earlier =
          fileSizes.containsKey(traceId)
              ? streamEntries().map(Entry::example).filter(example -> example.traceId() == traceId)
              : Stream.empty();
      byte[] content =
          CompressedJson.encodeValue(
              new ExampleFile(
                  FORMAT_VERSION,
                  Stream.concat(earlier, generalized.stream()).distinct().toList(),
                  traces));
      PrivateFiles.writeFile(getFile(traceId), content);
      Directories.forcePath(getFile(traceId));
      Directories.forcePath(directory);
      indexFile(generalized, content.length);
      evictExamples();
    }
  }

  /** Many sites share a template, which is matched once and without the lock. */
  List<ExampleSource.Example> listExamples(List<Resource> keys) {
    record Scope(String store, KeyTemplate template) {}
    Map<Scope, Boolean> matches = new HashMap<>();
    return listStoredExamples().stream()
        .filter(
            example ->
                matches.computeIfAbsent(
                    new Scope(example.site().store(), example.site().keys()),
                    unused -> example.site().usesAny(keys)))
        .toList();
  }

  synchronized List<ExampleSource.Example> listStoredExamples() {
    return streamEntries().map(Entry::example).toList();
  }

  synchronized ReaderRegistry.SitePage listSites(long cursor) {
    return new ReaderRegistry.SitePage(
        cursor == sequence
            ? List.of()
            : streamEntries()
                .filter(entry -> entry.sequence > cursor || cursor > sequence)
                .map(Entry::site)
                .toList(),
        cursor,
        sequence);
  }

  List<Trace> readTraces(long traceId) throws IOException {
    try {
      return CompressedJson.decodeValue(Files.readAllBytes(getFile(traceId)), ExampleFile.class)
          .traces;
    } catch (NoSuchFileException | FormatException unreadable) {
      removeIfUnreadable(traceId);
      return List.of();
    }
  }

  long getCorruptFileCount() {
    return corruptFileCount.get();
  }

  synchronized List<Long> listFileIds() {
    return List.copyOf(fileSizes.keySet());
  }

  /**
   * Removes the examples of {@code traceId} if their file is unreadable, so that a peer's copy or
   * new traffic restores them. Returns the bytes read.
   */
  int verifyFile(long traceId) throws IOException {
    try {
      return checkFile(traceId);
    } catch (IOException | FormatException unreadable) {
      removeIfUnreadable(traceId);
      return 0;
    }
  }

  private int checkFile(long traceId) throws IOException {
    byte[] content = reader.readFile(getFile(traceId));
    CompressedJson.checkContent(content);
    return content.length;
  }

  /** Reads the file again under the lock, because it may just have been replaced. */
  private synchronized void removeIfUnreadable(long traceId) throws IOException {
    if (!fileSizes.containsKey(traceId)) {
      return;
    }
    try {
      CompressedJson.decodeValue(reader.readFile(getFile(traceId)), ExampleFile.class);
      return;
    } catch (ClosedByInterruptException shutdown) {
      throw shutdown;
    } catch (IOException | FormatException e) {
      LOGGER.warn("Deleting the corrupt example {}: {}", getFile(traceId), e.toString());
    }
    corruptFileCount.incrementAndGet();
    for (List<Entry> entries : entriesBySite.values()) {
      removeEntries(entries, entry -> entry.example.traceId() == traceId);
    }
    entriesBySite.values().removeIf(List::isEmpty);
  }

  /**
   * Deletes the examples that are older than {@link #MAX_AGE}. A start-up call stays until the next
   * start replaces it.
   */
  synchronized void expireExamples() throws IOException {
    long oldestMicros = TimeUnit.MILLISECONDS.toMicros(clock.millis() - MAX_AGE.toMillis());
    for (List<Entry> entries : entriesBySite.values()) {
      removeEntries(
          entries,
          entry ->
              entry.example.startMicros() < oldestMicros
                  && !entry.site().store().equals(StartupCalls.STORE));
    }
    entriesBySite.values().removeIf(List::isEmpty);
  }

  /**
   * A word that differs between two traces of one site is an id, unless one trace {@code used}
   * both.
   */
  private ExampleSource.Example generalizeKeys(
      ExampleSource.Example example, Set<KeyTemplate> used) {
    KeyTemplate keys = example.site().keys();
    for (Entry entry : entriesBySite.getOrDefault(example.site().id(), List.of())) {
      if (!used.contains(entry.site().keys())) {
        keys = keys.mergeWith(entry.site().keys()).orElse(keys);
      }
    }
    return new ExampleSource.Example(
        example.site().withKeys(keys), example.traceId(), example.keyHash(), example.startMicros());
  }

  private boolean isBest(ExampleSource.Example example) {
    return findRival(example)
        .map(Entry::example)
        .filter(
            rival ->
                rival.site().rank() > example.site().rank()
                    || (rival.site().rank() == example.site().rank()
                        && rival.startMicros() > example.startMicros()))
        .isEmpty();
  }

  private Optional<Entry> findRival(ExampleSource.Example example) {
    ReaderSite site = example.site();
    return entriesBySite.getOrDefault(site.id(), List.of()).stream()
        .filter(
            entry ->
                entry.site().store().equals(site.store())
                    && entry.site().keys().equals(site.keys()))
        .findFirst();
  }

  private void indexFile(List<ExampleSource.Example> examples, int byteCount) throws IOException {
    long traceId = examples.get(0).traceId();
    storedBytes += byteCount - fileSizes.getOrDefault(traceId, 0);
    fileSizes.put(traceId, byteCount);
    referenceCounts.merge(traceId, 1, Integer::sum);
    for (ExampleSource.Example example : examples) {
      if (isBest(example)) {
        addEntry(example);
      }
    }
    releaseFile(traceId);
  }

  private void addEntry(ExampleSource.Example example) throws IOException {
    Entry rival = findRival(example).orElse(null);
    List<Entry> entries =
        Objects.requireNonNullElseGet(entriesBySite.remove(example.site().id()), ArrayList::new);
    entriesBySite.put(example.site().id(), entries);
    int limit = example.site().keys().table() ? MAX_TABLES_PER_SITE : MAX_TEMPLATES_PER_SITE;
    Entry replaced = rival == null && entries.size() >= limit ? entries.get(0) : rival;
    removeEntries(entries, entry -> entry.equals(replaced));
    referenceCounts.merge(example.traceId(), 1, Integer::sum);
    entries.add(
        new Entry(
            example,
            rival != null && rival.site().equals(example.site()) ? rival.sequence : ++sequence));
  }

  private void evictExamples() throws IOException {
    // Only a restart of its service replaces a start-up call, so those are evicted last.
    evictSites(entry -> !entry.site().store().equals(StartupCalls.STORE));
    evictSites(entry -> true);
  }

  private void evictSites(Predicate<Entry> isEvictable) throws IOException {
    Iterator<List<Entry>> sites = entriesBySite.values().iterator();
    while ((storedBytes > maxBytes || entriesBySite.size() > MAX_SITE_COUNT) && sites.hasNext()) {
      List<Entry> entries = sites.next();
      removeEntries(entries, isEvictable);
      if (entries.isEmpty()) {
        sites.remove();
      }
    }
  }

  private void removeEntries(List<Entry> entries, Predicate<Entry> filter) throws IOException {
    for (Entry entry : entries.stream().filter(filter).toList()) {
      entries.remove(entry);
      releaseFile(entry.example.traceId());
    }
  }

  private void releaseFile(long traceId) throws IOException {
    if (referenceCounts.merge(traceId, -1, Integer::sum) == 0) {
      referenceCounts.remove(traceId);
      storedBytes -= Objects.requireNonNull(fileSizes.remove(traceId));
      Files.deleteIfExists(getFile(traceId));
    }
  }

  private Stream<Entry> streamEntries() {
    return entriesBySite.values().stream().flatMap(List::stream);
  }

  private Path getFile(long traceId) {
    return directory.resolve(HexFormat.of().toHexDigits(traceId) + SUFFIX);
  }
}
