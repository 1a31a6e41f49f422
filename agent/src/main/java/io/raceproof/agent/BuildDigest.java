package io.raceproof.agent;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.io.StreamFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * Identifies a build by the names and checksums of the classes on its class path. Locations,
 * timestamps and packaging do not affect it. For a jar, nested or not, it reads only the central
 * directory.
 */
final class BuildDigest {
  private static final String CLASS_SUFFIX = ".class";

  private static final String[] ARCHIVE_CLASS_ROOTS = {"BOOT-INF/classes/", "WEB-INF/classes/"};
  private static final Pattern NESTED_LIBRARY =
      Pattern.compile("(BOOT|WEB)-INF/lib(-provided)?/[^/]+\\.jar");
  private static final Set<String> ARCHIVE_DIRECTORIES =
      Set.of("BOOT-INF", "WEB-INF", "lib-provided");

  // The layout of a zip file's central directory entry.
  private static final int ENTRY_SIGNATURE = 0x02014b50;
  private static final int ENTRY_CHECKSUM_OFFSET = 16;
  private static final int ENTRY_LENGTHS_OFFSET = 28;
  private static final int ENTRY_NAME_OFFSET = 46;
  // The layout of the record that follows the central directory.
  private static final int END_SIGNATURE = 0x06054b50;
  private static final int END_DIRECTORY_SIZE_OFFSET = 12;
  private static final int END_BYTES = 22;

  private final Set<File> visited = new HashSet<>();
  private long digest;

  private BuildDigest() {}

  static String computeDigest(String classPath) {
    BuildDigest build = new BuildDigest();
    for (String element : classPath.split(File.pathSeparator, -1)) {
      // An empty class path is the working directory, unless a module is launched.
      if (!element.isEmpty()
          || (classPath.isEmpty() && System.getProperty("jdk.module.main") == null)) {
        build.addElement(new File(element).getAbsoluteFile());
      }
    }
    return HexFormat.of().toHexDigits(build.digest);
  }

  private void addElement(File element) {
    try {
      if (element.isDirectory()) {
        addDirectory(element, "");
      } else if (!isPackagingTool(element.getName()) && visited.add(element.getCanonicalFile())) {
        addJar(element);
      }
    } catch (IOException | IllegalArgumentException expected) {
      // The class loader skips an unreadable element too.
    }
  }

  private void addJar(File file) throws IOException {
    try (JarFile jar = new JarFile(file, false)) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        if (entry.getName().endsWith(".jar") && NESTED_LIBRARY.matcher(entry.getName()).matches()) {
          addNestedJar(jar, entry);
        } else if (entry.getName().endsWith(CLASS_SUFFIX) || entry.getName().endsWith(".jar")) {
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

  /**
   * Skips to the central directory, which costs nothing in the uncompressed entries of an
   * executable jar.
   */
  private void addNestedJar(JarFile outer, JarEntry entry) throws IOException {
    if (isPackagingTool(entry.getName())) {
      return;
    }
    ByteBuffer tail = readTail(outer, entry, END_BYTES + 0xffff);
    int endOffset = tail.limit() - END_BYTES;
    while (endOffset >= 0 && tail.getInt(endOffset) != END_SIGNATURE) {
      endOffset--;
    }
    if (endOffset < 0) {
      return;
    }
    ByteBuffer directory =
        readTail(
            outer,
            entry,
            tail.limit()
                - endOffset
                + Integer.toUnsignedLong(tail.getInt(endOffset + END_DIRECTORY_SIZE_OFFSET)));
    int offset = 0;
    while (offset + ENTRY_NAME_OFFSET <= directory.limit()
        && directory.getInt(offset) == ENTRY_SIGNATURE) {
      int nameLength = directory.getChar(offset + ENTRY_LENGTHS_OFFSET);
      String name =
          new String(
              directory.array(),
              directory.arrayOffset() + offset + ENTRY_NAME_OFFSET,
              nameLength,
              StandardCharsets.UTF_8);
      if (name.endsWith(CLASS_SUFFIX) || name.endsWith(".jar")) {
        addEntry(name, Integer.toUnsignedLong(directory.getInt(offset + ENTRY_CHECKSUM_OFFSET)));
      }
      offset +=
          ENTRY_NAME_OFFSET
              + nameLength
              + directory.getChar(offset + ENTRY_LENGTHS_OFFSET + 2)
              + directory.getChar(offset + ENTRY_LENGTHS_OFFSET + 4);
    }
    if (offset == 0) {
      // A Zip64 archive has further records before the end record.
      addEntry(entry.getName(), entry.getCrc());
    }
  }

  private static ByteBuffer readTail(JarFile outer, JarEntry entry, long byteCount)
      throws IOException {
    try (InputStream input = outer.getInputStream(entry)) {
      input.skipNBytes(entry.getSize() - byteCount);
      return ByteBuffer.wrap(input.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  private static boolean isPackagingTool(String jarName) {
    return jarName.contains("spring-boot-jarmode-");
  }

  private void addDirectory(File directory, String prefix) throws IOException {
    File[] children = visited.add(directory.getCanonicalFile()) ? directory.listFiles() : null;
    for (File child : children == null ? new File[0] : children) {
      String name = child.getName();
      if (name.endsWith(CLASS_SUFFIX)) {
        CRC32 checksum = new CRC32();
        checksum.update(StreamFiles.readBytes(child.toPath()));
        addEntry(prefix + name, checksum.getValue());
      } else if (NESTED_LIBRARY.matcher(prefix + name).matches()) {
        addElement(child);
      } else if ((ARCHIVE_DIRECTORIES.contains(name)
              || (name.indexOf('.') < 0 && name.indexOf('-') < 0))
          && child.isDirectory()) {
        addDirectory(child, prefix + name + "/");
      }
    }
  }

  private void addEntry(String name, long checksum) {
    // Unpacking an executable jar may drop its launcher.
    if (!name.startsWith("org/springframework/boot/loader/")) {
      digest += Hashing.combineHashes(Hashing.hashText(removeClassRoot(name)), checksum);
    }
  }

  private static String removeClassRoot(String name) {
    for (String root : ARCHIVE_CLASS_ROOTS) {
      if (name.startsWith(root)) {
        return name.substring(root.length());
      }
    }
    return name;
  }
}
