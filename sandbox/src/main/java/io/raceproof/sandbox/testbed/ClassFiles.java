package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.ServiceEntry;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads classes from the jars and directories that a catalog entry names, without loading them. */
final class ClassFiles {
  private static final List<String> ROOTS = List.of("", "BOOT-INF/classes/", "WEB-INF/classes/");
  private static final int MAX_BYTE_COUNT = 4 << 20;

  private ClassFiles() {}

  static Optional<Bytes> findClassFile(ServiceEntry entry, String className) {
    try (URLClassLoader loader = new URLClassLoader(listUrls(entry), null)) {
      for (String root : ROOTS) {
        try (InputStream input =
            loader.getResourceAsStream(root + className.replace('.', '/') + ".class")) {
          if (input != null) {
            return Optional.of(Bytes.wrap(input.readNBytes(MAX_BYTE_COUNT)));
          }
        }
      }
      return Optional.empty();
    } catch (IOException | SecurityException unreadable) {
      return Optional.empty();
    }
  }

  private static URL[] listUrls(ServiceEntry entry) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path path : CatalogPaths.listPaths(entry)) {
      if (Files.isDirectory(path) || Files.isRegularFile(path)) {
        urls.add(path.toUri().toURL());
      }
      // The paths lack the wildcard of `lib/*`.
      File[] jars =
          path.toFile().listFiles(file -> file.isFile() && file.getName().endsWith(".jar"));
      for (File jar : jars == null ? new File[0] : jars) {
        urls.add(jar.toURI().toURL());
      }
    }
    return urls.toArray(URL[]::new);
  }
}
