package io.raceproof.stores.api;

import io.raceproof.protocol.config.ServiceEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What a private server may use.
 *
 * @param dataDirectory writable, and private to the sandbox
 * @param catalog the operator's service entries, by name
 * @param imageClassPaths lists the jars and class directories of the images that a job has started
 * @param starts runs every start of a server
 */
public record StoreEnvironment(
    Path dataDirectory,
    Map<String, ServiceEntry> catalog,
    Supplier<List<Path>> imageClassPaths,
    ServerStarts starts) {
  public StoreEnvironment(
      Path dataDirectory, Map<String, ServiceEntry> catalog, Supplier<List<Path>> imageClassPaths) {
    this(dataDirectory, catalog, imageClassPaths, new ServerStarts());
  }

  public StoreEnvironment(Path dataDirectory, Map<String, ServiceEntry> catalog) {
    this(dataDirectory, catalog, List::of);
  }
}
