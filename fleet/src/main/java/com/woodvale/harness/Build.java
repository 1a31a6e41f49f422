package com.woodvale.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A build of the services. The system property {@code woodvale.jars} names the jars' directory. */
public enum Build {
  BUGGY(""),
  FIXED("-fixed");

  final String fileSuffix;

  Build(String fileSuffix) {
    this.fileSuffix = fileSuffix;
  }

  Path getJarFile() {
    return Path.of(
            System.getProperty("woodvale.jars", "fleet/target"),
            "raceproof-fleet" + fileSuffix + ".jar")
        .toAbsolutePath();
  }

  /**
   * Returns a jar with a digest of its own, which runs this build's classes. It is written only if
   * it is absent or older than this build.
   */
  Path createOwnJarFile(String processName, boolean withSpring) {
    Path sharedJar = getJarFile();
    Path ownJar =
        sharedJar.resolveSibling(
            (withSpring ? "spring-" : "service-") + processName + fileSuffix + ".jar");
    if (ownJar.toFile().lastModified() >= sharedJar.toFile().lastModified()) {
      return ownJar;
    }
    try (JarFile shared = new JarFile(sharedJar.toFile())) {
      String mainClass =
          shared.getManifest().getMainAttributes().getValue(Attributes.Name.MAIN_CLASS);
      Manifest manifest = new Manifest();
      Attributes attributes = manifest.getMainAttributes();
      attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
      attributes.put(Attributes.Name.MAIN_CLASS, mainClass);
      attributes.put(Attributes.Name.CLASS_PATH, formatClassPath(sharedJar, withSpring));
      String classFile = mainClass.replace('.', '/') + ".class";
      Path temporary = Files.createTempFile(sharedJar.getParent(), processName, ".tmp");
      try (JarOutputStream output =
          new JarOutputStream(Files.newOutputStream(temporary), manifest)) {
        // A build is identified by its class files. This one is never loaded.
        output.putNextEntry(new JarEntry(processName + "/" + classFile));
        shared.getInputStream(shared.getEntry(classFile)).transferTo(output);
      }
      return Files.move(temporary, ownJar, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + ownJar, e);
    }
  }

  private static String formatClassPath(Path sharedJar, boolean withSpring) throws IOException {
    try (Stream<Path> libraries =
        withSpring ? Files.list(sharedJar.resolveSibling("spring")).sorted() : Stream.empty()) {
      return Stream.concat(Stream.of(sharedJar), libraries)
          .map(file -> sharedJar.resolveSibling("").relativize(file).toString())
          .collect(Collectors.joining(" "));
    }
  }
}
