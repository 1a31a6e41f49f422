package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.cluster.SettingsFingerprints;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.json.Json;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The definition of a catalog service's build: a hash of its command, environment, code files and
 * schema scripts. It depends on file content, so machines with the same builds agree. A file is
 * read again only when its inode, size or change time differs. Thread-safe.
 */
public final class BuildFingerprints {
  private static final Pattern CODE_FILE = Pattern.compile(".*\\.(jar|war|class|java)");
  private static final Set<String> CLASS_PATH_OPTIONS =
      Set.of("-cp", "-classpath", "--class-path", "-p", "--module-path");
  private static final int MAX_FILES_PER_DIRECTORY = 50_000;

  private static final int MAX_CACHED_FILE_COUNT = 200_000;

  private final Map<Path, FileContent> contents = new ConcurrentHashMap<>();

  /** {@code manifestClassPath} holds the files that a jar's {@code Class-Path} attribute names. */
  private record FileContent(long metadataHash, long hash, List<Path> manifestClassPath) {}

  /** Omits a service whose files cannot be read, such as during a rebuild. */
  public Map<String, Long> computeFingerprints(Map<String, ServiceEntry> services) {
    Listing listing = new Listing();
    Map<String, Long> fingerprints = new TreeMap<>();
    services.forEach(
        (name, entry) -> hashEntry(entry, listing).ifPresent(hash -> fingerprints.put(name, hash)));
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
    }
    return SettingsFingerprints.combineHashes(hash, hashSchemas(configuration.services().values()));
  }

  /** Hashes the content of the entries' schema scripts. */
  public long hashSchemas(Collection<ServiceEntry> entries) {
    long hash = 0;
    for (ServiceEntry entry : entries) {
      for (String schema : entry.databases().values()) {
        try (Stream<Path> files =
            Files.walk(
                Path.of(entry.workingDirectory()).resolve(schema), FileVisitOption.FOLLOW_LINKS)) {
          hash +=
              files.filter(Files::isRegularFile).mapToLong(file -> readContent(file).hash).sum();
        } catch (IOException | UncheckedIOException | InvalidPathException unreadable) {
          // The hash changes once the schema is readable.
        }
      }
    }
    return hash;
  }

  /**
   * Hashes what changes whenever the file behind {@code path} is written or replaced, even if its
   * size and modification time stay equal.
   */
  public static long hashMetadata(Path path) {
    try {
      return Hashing.hashText(
          path
              + " "
              + new TreeMap<>(
                  Files.readAttributes(path, "unix:dev,ino,size,ctime,lastModifiedTime")));
    } catch (IOException absent) {
      return Hashing.hashText(path.toString());
    }
  }

  /**
   * Lists the class path directories of {@code entry}, and the code files that it names or needs.
   */
  public Set<Path> listCodePaths(ServiceEntry entry) {
    Listing listing = new Listing();
    Set<Path> paths = new HashSet<>();
    for (Path root : listCodeRoots(entry)) {
      if (Files.isDirectory(root)) {
        paths.add(root);
      }
      paths.addAll(listing.collectFiles(root, new HashMap<>()));
    }
    return paths;
  }

  public long hashFile(Path file) {
    return readContent(file).hash;
  }

  public static boolean isCodeFile(Path path) {
    return CODE_FILE.matcher(path.toString()).matches();
  }

  private OptionalLong hashEntry(ServiceEntry entry, Listing listing) {
    long hash =
        Hashing.hashText(
                entry.command()
                    + " "
                    + new TreeMap<>(entry.env())
                    + Objects.toString(entry.image(), ""))
            + hashSchemas(List.of(entry));
    try {
      for (Path root : listCodeRoots(entry)) {
        hash +=
            listing.collectFiles(root, new HashMap<>()).stream()
                .mapToLong(file -> listing.getContent(file).hash)
                .sum();
      }
      return OptionalLong.of(hash);
    } catch (UncheckedIOException | InvalidPathException e) {
      return OptionalLong.empty();
    }
  }

  private static List<Path> listCodeRoots(ServiceEntry entry) {
    Set<Path> classPath = listClassPath(entry);
    return CatalogPaths.listPaths(entry).stream()
        .filter(
            path ->
                Files.isRegularFile(path) || (Files.isDirectory(path) && classPath.contains(path)))
        .toList();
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

  /** Reads each file's metadata once, however many services share it. Not thread-safe. */
  private final class Listing {
    private final Map<Path, List<Path>> filesByRoot = new HashMap<>();
    private final Map<Path, FileContent> contentsByFile = new HashMap<>();

    /**
     * Adds the code files under {@code root} and their libraries to {@code files}, by their normal
     * forms.
     */
    Collection<Path> collectFiles(Path root, Map<Path, Path> files) {
      for (Path file : filesByRoot.computeIfAbsent(root, BuildFingerprints::listCodeFiles)) {
        if (files.putIfAbsent(file.normalize(), file) == null) {
          getContent(file).manifestClassPath.forEach(library -> collectFiles(library, files));
        }
      }
      return files.values();
    }

    FileContent getContent(Path file) {
      return contentsByFile.computeIfAbsent(file, BuildFingerprints.this::readContent);
    }
  }

  private static List<Path> listCodeFiles(Path root) {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      return paths
          .limit(MAX_FILES_PER_DIRECTORY)
          .filter(path -> isCodeFile(path) && Files.isRegularFile(path))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FileContent readContent(Path file) {
    long metadataHash = hashMetadata(file);
    FileContent content = contents.get(file);
    if (content == null || content.metadataHash != metadataHash) {
      if (contents.size() >= MAX_CACHED_FILE_COUNT) {
        contents.clear();
      }
      content = new FileContent(metadataHash, hashContent(file), readManifestClassPath(file));
      contents.put(file, content);
    }
    return content;
  }

  private static List<Path> readManifestClassPath(Path file) {
    if (!file.toString().endsWith(".jar")) {
      return List.of();
    }
    try (JarFile jar = new JarFile(file.toFile(), /* verify= */ false)) {
      URI base = file.toRealPath().toUri();
      return Optional.ofNullable(jar.getManifest())
          .map(manifest -> manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH))
          .stream()
          .flatMap(references -> Stream.of(references.split("\\s+", -1)))
          .filter(reference -> !reference.isEmpty())
          .map(base::resolve)
          .filter(uri -> "file".equals(uri.getScheme()))
          .map(Path::of)
          .toList();
    } catch (IOException | IllegalArgumentException unreadable) {
      // The class loader skips such a jar's references too.
      return List.of();
    }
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
