package io.raceproof.server.config;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.json.Json;
import io.raceproof.sandbox.testbed.CatalogPaths;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Computes, for each catalog service, a hash of its command, environment and code files. It depends
 * on file content, so machines with the same builds agree. A file is read again only when its size
 * or modification time changes. One thread uses an instance.
 */
public final class BuildFingerprints {
  private static final Pattern CODE_FILE = Pattern.compile(".*\\.(jar|war|class|java)");
  private static final Set<String> CLASS_PATH_OPTIONS =
      Set.of("-cp", "-classpath", "--class-path", "-p", "--module-path");
  private static final int MAX_FILES_PER_DIRECTORY = 50_000;

  private Map<Long, Long> contentHashes = new HashMap<>();
  private Map<Long, Long> previousContentHashes = new HashMap<>();

  /** Omits a service whose files cannot be read, such as during a rebuild. */
  public Map<String, Long> computeFingerprints(Map<String, ServiceEntry> services) {
    previousContentHashes = contentHashes;
    contentHashes = new HashMap<>();
    Map<Path, Long> treeHashes = new HashMap<>();
    Map<String, Long> fingerprints = new TreeMap<>();
    services.forEach(
        (name, entry) ->
            hashEntry(entry, treeHashes).ifPresent(hash -> fingerprints.put(name, hash)));
    return fingerprints;
  }

  /**
   * Hashes the declarations, the schema files, and the settings of entries that no build
   * fingerprint covers.
   */
  public long hashSettings(Configuration configuration) {
    long hash = Hashing.hashBytes(Json.encodeValue(configuration.declarations()));
    for (Map.Entry<String, ServiceEntry> service : configuration.services().entrySet()) {
      ServiceEntry entry = service.getValue();
      hash +=
          Hashing.hashText(
              service.getKey()
                  + entry.port()
                  + entry.startupTimeout()
                  + entry.credentials()
                  + entry.databases());
      for (String schema : entry.databases().values()) {
        try (Stream<Path> files = Files.walk(Path.of(entry.workingDirectory()).resolve(schema))) {
          hash += files.filter(Files::isRegularFile).mapToLong(this::hashFile).sum();
        } catch (IOException | UncheckedIOException | InvalidPathException unreadable) {
          // The hash changes once the schema is readable.
        }
      }
    }
    return hash;
  }

  static long hashMetadata(Path path) {
    File file = path.toFile();
    return Hashing.combineHashes(
        Hashing.combineHashes(Hashing.hashText(path.toString()), file.length()),
        file.lastModified());
  }

  private OptionalLong hashEntry(ServiceEntry entry, Map<Path, Long> treeHashes) {
    long hash = Hashing.hashText(entry.command() + " " + new TreeMap<>(entry.env()));
    Set<Path> classPath = listClassPath(entry);
    try {
      for (Path path : CatalogPaths.listPaths(entry)) {
        if (Files.isRegularFile(path) || (Files.isDirectory(path) && classPath.contains(path))) {
          hash += treeHashes.computeIfAbsent(path, this::hashTree);
        }
      }
      return OptionalLong.of(hash);
    } catch (UncheckedIOException | InvalidPathException e) {
      return OptionalLong.empty();
    }
  }

  /** Other directories that an entry names, such as {@code HOME}, are not code. */
  private static Set<Path> listClassPath(ServiceEntry entry) {
    List<String> command = entry.command();
    Stream<String> optionValues =
        IntStream.range(1, command.size())
            .filter(index -> CLASS_PATH_OPTIONS.contains(command.get(index - 1)))
            .mapToObj(command::get);
    return Stream.concat(optionValues, Stream.ofNullable(entry.env().get("CLASSPATH")))
        .flatMap(value -> Stream.of(value.replace("*", "").split(File.pathSeparator, -1)))
        .map(Path.of(entry.workingDirectory())::resolve)
        .collect(Collectors.toSet());
  }

  private long hashTree(Path root) {
    try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      return paths
          .limit(MAX_FILES_PER_DIRECTORY)
          .filter(path -> CODE_FILE.matcher(path.toString()).matches() && Files.isRegularFile(path))
          .mapToLong(this::hashFile)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long hashFile(Path file) {
    return contentHashes.computeIfAbsent(
        hashMetadata(file),
        metadata -> previousContentHashes.computeIfAbsent(metadata, key -> hashContent(file)));
  }

  private static long hashContent(Path file) {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      long size = input.transferTo(OutputStream.nullOutputStream());
      return Hashing.combineHashes(size, input.getChecksum().getValue());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
