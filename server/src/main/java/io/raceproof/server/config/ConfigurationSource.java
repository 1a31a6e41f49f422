package io.raceproof.server.config;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The last valid configuration: a file's content, plus the local catalog's entries for services
 * that the file does not name. Thread-safe.
 */
public final class ConfigurationSource {
  private final @Nullable Path file;
  private final LocalCatalog localCatalog;
  private final @Nullable LastValidConfiguration copy;
  private volatile ServerConfiguration current;
  private volatile boolean valid = true;
  private long loadedFingerprint;
  private List<IncludePattern> includePatterns = List.of();
  private Set<Path> filesWithContent = Set.of();

  /** Loads the configuration, or throws {@link IllegalArgumentException}. */
  public ConfigurationSource(@Nullable Path file, LocalCatalog localCatalog) {
    this(file, localCatalog, null);
  }

  /** If the files are invalid, starts with what {@link #keepCopy} left in {@code copy}. */
  public ConfigurationSource(
      @Nullable Path file, LocalCatalog localCatalog, @Nullable LastValidConfiguration copy) {
    this.file = file;
    this.localCatalog = localCatalog;
    this.copy = copy;
    try {
      current = parseFiles();
    } catch (IllegalArgumentException e) {
      current =
          Optional.ofNullable(copy).flatMap(LastValidConfiguration::readCopy).orElseThrow(() -> e);
      valid = false;
      LoggerFactory.getLogger(ConfigurationSource.class)
          .warn("Starting with the previous configuration: {}", e.getMessage());
    }
  }

  /** Call it once the node owns its data directory. Each reload then updates the copy. */
  public synchronized void keepCopy() {
    if (copy != null) {
      copy.writeCopy(current);
    }
  }

  public @Nullable Path getFile() {
    return file;
  }

  public Configuration getConfiguration() {
    return current.configuration();
  }

  public List<ServerConfiguration.Webhook> listWebhooks() {
    return current.webhooks();
  }

  public String getTraceUrl() {
    return current.traceUrl();
  }

  /** Whether the last reload succeeded. */
  public boolean isValid() {
    return valid;
  }

  /** Reads the files again. If they are invalid, throws and keeps the previous configuration. */
  public synchronized void reloadFiles() {
    try {
      current = parseFiles();
      valid = true;
      keepCopy();
    } catch (IllegalArgumentException e) {
      valid = false;
      throw e;
    }
  }

  /** Whether a file has changed since the last reload, successful or not. */
  public synchronized boolean hasChanged() {
    return hashOwnFiles() + hashIncludedFiles() != loadedFingerprint;
  }

  private ServerConfiguration parseFiles() {
    // Each file's part of the fingerprint precedes its reading, so that no change is missed.
    long ownHash = hashOwnFiles();
    loadedFingerprint = ownHash + hashIncludedFiles();
    Optional<YamlValue> root = Optional.ofNullable(file).flatMap(YamlValue::readFile);
    includePatterns = root.map(ConfigurationParser::listPatterns).orElse(List.of());
    loadedFingerprint = ownHash + hashIncludedFiles();
    List<YamlValue> included = root.map(ConfigurationParser::readIncluded).orElse(List.of());
    Set<Path> readFiles =
        Stream.concat(root.stream(), included.stream())
            .map(YamlValue::file)
            .collect(Collectors.toSet());
    for (Path listed : Stream.concat(Stream.ofNullable(file), listIncludedFiles()).toList()) {
      if (filesWithContent.contains(listed) && !readFiles.contains(listed)) {
        // A file is empty for a moment while it is rewritten, which must not lift its suppressions.
        throw new IllegalArgumentException(
            listed + " has become empty; write {} to remove every setting");
      }
    }
    filesWithContent = readFiles;
    ServerConfiguration parsed = ConfigurationParser.parseDocuments(root, included);
    Map<String, ServiceEntry> services = new LinkedHashMap<>(parsed.configuration().services());
    for (Path entryFile : localCatalog.listFiles()) {
      ConfigurationParser.parseFile(entryFile)
          .configuration()
          .services()
          .forEach(services::putIfAbsent);
    }
    return new ServerConfiguration(
        parsed.configuration().withServices(Collections.unmodifiableMap(services)),
        parsed.webhooks(),
        parsed.traceUrl());
  }

  private Stream<Path> listIncludedFiles() {
    return includePatterns.stream().flatMap(pattern -> pattern.listFiles().stream());
  }

  private long hashIncludedFiles() {
    return listIncludedFiles().mapToLong(BuildFingerprints::hashMetadata).sum()
        + includePatterns.stream().filter(IncludePattern::hasDirectory).count();
  }

  private long hashOwnFiles() {
    return Stream.concat(Stream.ofNullable(file), localCatalog.listFiles().stream())
        .mapToLong(BuildFingerprints::hashMetadata)
        .sum();
  }
}
