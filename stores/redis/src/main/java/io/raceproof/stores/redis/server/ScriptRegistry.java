package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.redis.model.RedisScripts;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Lua script bodies by SHA-1 digest. Redis cannot return a script that someone else loaded, so the
 * first miss searches the catalog's files. A digest identifies its script exactly, which makes a
 * wrong candidate harmless. Thread-safe.
 */
final class ScriptRegistry {
  private static final int MAX_DEPTH = 12;
  private static final int MAX_FILE_COUNT = 50_000;
  private static final int MAX_FILE_SIZE = 1 << 20;
  private static final int CONSTANT_UTF8_TAG = 1;
  private static final Pattern REDIS_CALL = Pattern.compile("redis\\.p?call");

  private final Map<String, Bytes> bodies = new HashMap<>();
  private final Deque<ServiceEntry> unsearchedServices = new ArrayDeque<>();
  private final Map<String, ServiceEntry> catalog;
  private final Supplier<List<Path>> imageClassPaths;
  private final Set<SearchRoot> searchedRoots = new HashSet<>();

  ScriptRegistry(StoreEnvironment environment) {
    catalog = environment.catalog();
    imageClassPaths = environment.imageClassPaths();
    restartSearch();
  }

  /** Makes the next miss search the catalog's current files. */
  synchronized void restartSearch() {
    searchedRoots.clear();
    unsearchedServices.clear();
    catalog.values().forEach(entry -> unsearchedServices.addAll(entry.listBuilds()));
    unsearchedServices.removeIf(entry -> entry.image() != null);
  }

  synchronized void addBody(Bytes body) {
    bodies.put(RedisScripts.computeDigest(body), body);
  }

  synchronized @Nullable Bytes findBody(Bytes digest) throws IOException {
    String normalized = digest.toUtf8().toLowerCase(Locale.ROOT);
    for (Path element : imageClassPaths.get()) {
      if (!bodies.containsKey(normalized)) {
        searchTree(new SearchRoot(element, true));
      }
    }
    while (!bodies.containsKey(normalized) && !unsearchedServices.isEmpty()) {
      searchService(unsearchedServices.remove());
    }
    return bodies.get(normalized);
  }

  private void searchService(ServiceEntry service) throws IOException {
    Path directory = Path.of(service.workingDirectory());
    List<String> command = service.command();
    for (int index = 1; index < command.size(); index++) {
      if (List.of("-jar", "-cp", "-classpath", "--class-path").contains(command.get(index - 1))) {
        for (String element : command.get(index).split(File.pathSeparator, -1)) {
          searchTree(new SearchRoot(directory.resolve(element.replace("*", "")), true));
        }
      }
    }
    searchTree(new SearchRoot(directory, false));
  }

  private void searchTree(SearchRoot root) throws IOException {
    if (!searchedRoots.add(root)) {
      return;
    }
    Files.walkFileTree(
        root.path,
        Set.of(),
        MAX_DEPTH,
        new SimpleFileVisitor<>() {
          private int fileCount;

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            String name = file.toString();
            if (Files.isRegularFile(file) && Files.isReadable(file)) {
              if (root.classPath && name.endsWith(".jar")) {
                searchJar(file);
              } else if (root.classPath || name.endsWith(".lua")) {
                searchContent(name, Files.newInputStream(file));
              }
            }
            return ++fileCount < MAX_FILE_COUNT
                ? FileVisitResult.CONTINUE
                : FileVisitResult.TERMINATE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  private void searchJar(Path path) throws IOException {
    try (ZipFile jar = new ZipFile(path.toFile())) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        searchContent(entry.getName(), jar.getInputStream(entry));
      }
    }
  }

  private void searchContent(String name, InputStream input) throws IOException {
    try (input) {
      if (name.endsWith(".lua")) {
        Bytes body = Bytes.wrap(input.readNBytes(MAX_FILE_SIZE));
        addBody(body);
        // A shell's "$(cat FILE)" drops the final newline.
        addBody(Bytes.ofUtf8(body.toUtf8().stripTrailing()));
      } else if (name.endsWith(".class")) {
        addStringConstants(input.readNBytes(MAX_FILE_SIZE));
      }
    }
  }

  /** Adds each constant, a tag and a 16-bit length, that encloses a call to Redis. */
  private void addStringConstants(byte[] classFile) {
    var calls = REDIS_CALL.matcher(new String(classFile, StandardCharsets.ISO_8859_1));
    while (calls.find()) {
      for (int start = calls.start(); start >= 3; start--) {
        int end = start + ByteBuffer.wrap(classFile).getChar(start - 2);
        if (classFile[start - 3] == CONSTANT_UTF8_TAG
            && end >= calls.end()
            && end <= classFile.length) {
          addBody(Bytes.wrap(Arrays.copyOfRange(classFile, start, end)));
        }
      }
    }
  }

  private record SearchRoot(Path path, boolean classPath) {}
}
