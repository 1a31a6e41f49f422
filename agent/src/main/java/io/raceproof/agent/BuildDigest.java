package io.raceproof.agent;

import io.raceproof.protocol.codec.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;

/**
 * Identifies a build by the names and checksums of the classes on its class path. Locations,
 * timestamps and packaging do not affect it. For a jar it reads only the central directory.
 */
final class BuildDigest {
  private static final String CLASS_SUFFIX = ".class";

  private final Set<File> visited = new HashSet<>();
  private long digest;

  private BuildDigest() {}

  static String computeDigest(String classPath) {
    BuildDigest build = new BuildDigest();
    for (String element : classPath.split(File.pathSeparator, -1)) {
      if (!element.isEmpty()) {
        build.addElement(new File(element));
      }
    }
    return HexFormat.of().toHexDigits(build.digest);
  }

  private void addElement(File element) {
    try {
      if (element.isDirectory()) {
        addDirectory(element, "");
      } else if (visited.add(element.getCanonicalFile())) {
        addJar(element);
      }
    } catch (IOException | IllegalArgumentException expected) {
      // The class loader skips an unreadable element too.
    }
  }

  private void addJar(File file) throws IOException {
    try (JarFile jar = new JarFile(file, false)) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().endsWith(CLASS_SUFFIX) || entry.getName().endsWith(".jar")) {
          addEntry(entry.getName(), entry.getCrc());
        }
      }
      Manifest manifest = jar.getManifest();
      String references =
          manifest == null ? null : manifest.getMainAttributes().getValue("Class-Path");
      for (String reference : Objects.requireNonNullElse(references, "").split(" ", -1)) {
        if (reference.endsWith(".jar")) {
          addElement(new File(file.toURI().resolve(reference)));
        }
      }
    }
  }

  private void addDirectory(File directory, String prefix) throws IOException {
    File[] children = visited.add(directory.getCanonicalFile()) ? directory.listFiles() : null;
    for (File child : children == null ? new File[0] : children) {
      String name = child.getName();
      if (name.endsWith(CLASS_SUFFIX)) {
        CRC32 checksum = new CRC32();
        checksum.update(Files.readAllBytes(child.toPath()));
        addEntry(prefix + name, checksum.getValue());
      } else if (name.indexOf('.') < 0 && name.indexOf('-') < 0 && child.isDirectory()) {
        addDirectory(child, prefix + name + "/");
      }
    }
  }

  private void addEntry(String name, long checksum) {
    digest += Hashing.combineHashes(Hashing.hashText(name), checksum);
  }
}
