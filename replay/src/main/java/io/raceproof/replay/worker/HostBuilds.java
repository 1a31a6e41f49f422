package io.raceproof.replay.worker;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.replay.host.HostRequest;
import io.raceproof.sandbox.redeploy.ManifestBuilder;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a host has seen of each service's build. Both its warm processes and its overlay mounts keep
 * a replaced file's old content. Not thread-safe.
 */
final class HostBuilds {
  /** A job checks its own services. Checking hundreds of others would cost more than the job. */
  private static final Duration FULL_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final BuildFingerprints builds;
  private final Instant startTime = Instant.now();
  private final long schemaHash;
  private final Map<String, Long> fingerprints;

  /** The services whose files the host may have opened. */
  private final Map<String, UsedService> usedServices = new HashMap<>();

  private Map<String, ServiceEntry> catalog;
  private long fullCheckNanos = System.nanoTime();

  /**
   * @param realPaths for each path that a process was started from, the file that it then led to
   */
  private record UsedService(Instant currentAt, Map<String, Optional<Path>> realPaths) {}

  HostBuilds(BuildFingerprints builds, Map<String, ServiceEntry> catalog) {
    this.builds = builds;
    this.catalog = catalog;
    fingerprints = builds.computeFingerprints(catalog);
    schemaHash = builds.hashSchemas(catalog.values());
  }

  void addUsedServices(Collection<String> services) {
    services.forEach(this::obtainUsedService);
  }

  void addBuildPaths(String service, Collection<String> paths) {
    Map<String, Optional<Path>> realPaths = obtainUsedService(service).realPaths;
    paths.forEach(path -> realPaths.computeIfAbsent(path, HostBuilds::findRealPath));
  }

  /** Whether the private databases are those that {@code currentCatalog} would create. */
  boolean hasCurrentSchemas(Map<String, ServiceEntry> currentCatalog) {
    return builds.hashSchemas(currentCatalog.values()) == schemaHash
        && listDatabases(currentCatalog).equals(listDatabases(catalog));
  }

  /** Lists the services whose entry or files have changed. The next job needs {@code services}. */
  Set<String> listChangedServices(
      Map<String, ServiceEntry> currentCatalog, Collection<String> services) {
    addUsedServices(services);
    Map<String, ServiceEntry> checked = new HashMap<>(currentCatalog);
    if (System.nanoTime() - fullCheckNanos > FULL_CHECK_INTERVAL.toNanos()) {
      fullCheckNanos = System.nanoTime();
      checked.keySet().retainAll(usedServices.keySet());
    } else {
      checked.keySet().retainAll(new HashSet<>(services));
    }
    Map<String, Long> currentFingerprints = builds.computeFingerprints(checked);
    Set<String> changed = new HashSet<>(catalog.keySet());
    changed.addAll(currentCatalog.keySet());
    changed.removeIf(service -> Objects.equals(catalog.get(service), currentCatalog.get(service)));
    for (String service : checked.keySet()) {
      if (!Objects.equals(currentFingerprints.get(service), fingerprints.get(service))
          || hasChangedPath(obtainUsedService(service))) {
        changed.add(service);
      }
    }
    return changed;
  }

  /** Returns the request that updates {@code changedServices}, and assumes that it succeeds. */
  HostRequest.ReplaceBuilds planReplacement(
      Map<String, ServiceEntry> currentCatalog,
      Set<String> changedServices,
      Predicate<Path> isVisible)
      throws IOException {
    Instant now = Instant.now();
    Map<String, ServiceEntry> entries = new HashMap<>(currentCatalog);
    entries.keySet().retainAll(changedServices);
    fingerprints.keySet().removeAll(changedServices);
    // Precedes the manifest, so that a later change is found again.
    fingerprints.putAll(builds.computeFingerprints(entries));
    ManifestBuilder manifest = new ManifestBuilder(builds, startTime, isVisible);
    for (String service : changedServices) {
      Set<String> paths = obtainUsedService(service).realPaths.keySet();
      usedServices.put(service, new UsedService(now, new HashMap<>()));
      addBuildPaths(service, paths);
      for (String path : paths) {
        manifest.addCode(Path.of(path));
      }
    }
    for (ServiceEntry service : entries.values()) {
      for (ServiceEntry entry : service.listBuilds()) {
        manifest.addEntry(entry);
      }
    }
    catalog = currentCatalog;
    return new HostRequest.ReplaceBuilds(currentCatalog, changedServices, manifest.build());
  }

  private UsedService obtainUsedService(String service) {
    return usedServices.computeIfAbsent(
        service, key -> new UsedService(startTime, new HashMap<>()));
  }

  private static Map<String, Map<String, String>> listDatabases(Map<String, ServiceEntry> entries) {
    Map<String, Map<String, String>> databases = new HashMap<>();
    entries.forEach((service, entry) -> databases.put(service, entry.databases()));
    databases.values().removeIf(Map::isEmpty);
    return databases;
  }

  /** A launch script hides its class path from the fingerprint. */
  private static boolean hasChangedPath(UsedService service) {
    return service.realPaths.entrySet().stream()
        .anyMatch(
            path ->
                !findRealPath(path.getKey()).equals(path.getValue())
                    || hasChangedSince(Path.of(path.getKey()), service.currentAt));
  }

  private static Optional<Path> findRealPath(String path) {
    try {
      return Optional.of(Path.of(path).toRealPath());
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  private static boolean hasChangedSince(Path root, Instant time) {
    if (!Files.exists(root)) {
      return false;
    }
    try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : paths.toList()) {
        boolean isCode =
            path.toString().endsWith(".class") || (path.equals(root) && Files.isRegularFile(path));
        if (isCode
            && ((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant().isAfter(time)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException concurrentChange) {
      return true;
    }
  }
}
