package io.raceproof.server.config;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last valid configuration: a file's content, plus the local catalog's entries for services
 * that the file does not name. Thread-safe.
 */
public final class ConfigurationSource {
  private final @Nullable Path file;
  private final LocalCatalog localCatalog;
  private volatile ServerConfiguration current;
  private volatile boolean valid = true;
  private long loadedFingerprint;
  private boolean hadContent;

  /** Loads the configuration, or throws {@link IllegalArgumentException}. */
  public ConfigurationSource(@Nullable Path file, LocalCatalog localCatalog) {
    this.file = file;
    this.localCatalog = localCatalog;
    loadedFingerprint = computeFingerprint();
    current = parseFiles();
  }

  public @Nullable Path getFile() {
    return file;
  }

  public Configuration getConfiguration() {
    return current.configuration();
  }

  public Optional<ServerConfiguration.Webhook> findWebhook() {
    return Optional.ofNullable(current.webhook());
  }

  /** Whether the last reload succeeded. */
  public boolean isValid() {
    return valid;
  }

  /** Reads the files again. If they are invalid, throws and keeps the previous configuration. */
  public synchronized void reloadFiles() {
    loadedFingerprint = computeFingerprint();
    try {
      current = parseFiles();
      valid = true;
    } catch (IllegalArgumentException e) {
      valid = false;
      throw e;
    }
  }

  /** Whether a file has changed since the last reload, successful or not. */
  public synchronized boolean hasChanged() {
    return computeFingerprint() != loadedFingerprint;
  }

  private ServerConfiguration parseFiles() {
    Optional<ServerConfiguration> content =
        Optional.ofNullable(file).flatMap(ConfigurationParser::parseContent);
    if (content.isEmpty() && hadContent) {
      // A file is empty for a moment while it is rewritten, which must not lift its suppressions.
      throw new IllegalArgumentException(
          file + " has become empty; write {} to remove every setting");
    }
    hadContent = content.isPresent();
    ServerConfiguration parsed = content.orElse(ServerConfiguration.EMPTY);
    Map<String, ServiceEntry> services = new LinkedHashMap<>(parsed.configuration().services());
    for (Path entryFile : localCatalog.listFiles()) {
      ConfigurationParser.parseFile(entryFile)
          .configuration()
          .services()
          .forEach(services::putIfAbsent);
    }
    return new ServerConfiguration(
        parsed.configuration().withServices(Collections.unmodifiableMap(services)),
        parsed.webhook());
  }

  private long computeFingerprint() {
    return Stream.concat(Stream.ofNullable(file), localCatalog.listFiles().stream())
        .mapToLong(BuildFingerprints::hashMetadata)
        .sum();
  }
}
