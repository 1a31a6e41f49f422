package io.raceproof.faulttest.disk;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.io.Directories;
import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One node's data directory, and the files beside it through which the test controls its {@link
 * DiskAgent}. Methods that change or copy the data require that the node is not running.
 */
public record NodeDisk(Path root) {
  private static final int SECTOR_BYTES = 512;

  public Path getDataDirectory() {
    return root.resolve("data");
  }

  public Path getControllerDirectory() {
    return getDataDirectory().resolve("controller");
  }

  Path getUndoFile(long inode) {
    return root.resolve("undo").resolve(Long.toString(inode));
  }

  static long readInode(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:ino");
  }

  public void writeSpeed(DiskSpeed speed) throws IOException {
    Path staged =
        Files.write(
            root.resolve("speed.new"),
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(speed.latencyMillis())
                .putLong(speed.bytesPerSecond())
                .array());
    Files.move(staged, root.resolve("speed"), StandardCopyOption.ATOMIC_MOVE);
  }

  DiskSpeed readSpeed() throws IOException {
    try (DataInputStream input =
        new DataInputStream(new FileInputStream(root.resolve("speed").toFile()))) {
      return new DiskSpeed(input.readLong(), input.readLong());
    }
  }

  /** Makes all writes durable, as the kernel does some time after a process has died. */
  public void flushCache() throws IOException {
    Directories.deleteTree(root.resolve("undo"));
    Files.createDirectories(root.resolve("undo"));
  }

  /**
   * Drops the writes that were never synced, tears the oldest of each file, and returns their
   * count.
   */
  public int dropUnsyncedWrites(Random random) throws IOException {
    int writeCount = 0;
    for (Path file : listFiles()) {
      Path undoFile = getUndoFile(readInode(file));
      if (Files.exists(undoFile)) {
        writeCount += new UndoLog(undoFile).revertWrites(file, SECTOR_BYTES * random.nextInt(3));
      }
    }
    flushCache();
    return writeCount;
  }

  /**
   * Overwrites up to one sector with random bytes, and describes it. The file is the newest in one
   * of the three directories written last.
   */
  public String corruptSector(Random random) throws IOException {
    Set<Path> seenDirectories = new HashSet<>();
    List<Path> files =
        listFiles().stream()
            .filter(file -> file.toFile().length() > SECTOR_BYTES)
            .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
            .filter(file -> seenDirectories.add(file.getParent()))
            .limit(3)
            .toList();
    if (files.isEmpty()) {
      return "no file";
    }
    Path file = files.get(random.nextInt(files.size()));
    byte[] content = Files.readAllBytes(file);
    int usedBytes = content.length;
    while (usedBytes > 1 && content[usedBytes - 1] == 0) {
      usedBytes--;
    }
    int offset = usedBytes - 1 - random.nextInt(Math.min(usedBytes, 1 << 17));
    for (int index = offset; index < Math.min(usedBytes, offset + SECTOR_BYTES); index++) {
      content[index] = (byte) random.nextInt();
    }
    Files.write(file, content);
    return getDataDirectory().relativize(file) + " at " + offset + " of " + usedBytes;
  }

  public void eraseData() throws IOException {
    try (Stream<Path> children = Files.list(getDataDirectory())) {
      children.forEach(Directories::deleteTree);
    }
  }

  public void saveBackup() throws IOException {
    Directories.deleteTree(root.resolve("backup"));
    copyTree(getDataDirectory(), root.resolve("backup"));
  }

  public boolean hasBackup() {
    return Files.exists(root.resolve("backup"));
  }

  public void restoreBackup() throws IOException {
    eraseData();
    copyTree(root.resolve("backup"), getDataDirectory());
  }

  /** Leaves the collector's data as it is. */
  public void restoreControllerBackup() throws IOException {
    eraseControllerData();
    copyTree(root.resolve("backup/controller"), getControllerDirectory());
  }

  public void eraseControllerData() {
    Directories.deleteTree(getControllerDirectory());
  }

  /** Returns those of {@code patterns}, each of at least 8 bytes, that occur whole in some file. */
  public Set<Bytes> findStored(Collection<Bytes> patterns) throws IOException {
    Map<Long, List<Bytes>> patternsByPrefix =
        patterns.stream()
            .collect(Collectors.groupingBy(pattern -> ByteBuffer.wrap(pattern.unwrap()).getLong()));
    boolean[] firstBytes = new boolean[256];
    patterns.forEach(pattern -> firstBytes[pattern.unwrap()[0] & 0xff] = true);
    Set<Bytes> found = new HashSet<>();
    for (Path file : listFiles()) {
      byte[] content = readIfPresent(file);
      ByteBuffer words = ByteBuffer.wrap(content);
      for (int offset = 0; offset + Long.BYTES <= content.length; offset++) {
        if (firstBytes[content[offset] & 0xff]) {
          for (Bytes pattern : patternsByPrefix.getOrDefault(words.getLong(offset), List.of())) {
            if (Arrays.equals(
                content,
                offset,
                Math.min(content.length, offset + pattern.length()),
                pattern.unwrap(),
                0,
                pattern.length())) {
              found.add(pattern);
            }
          }
        }
      }
    }
    return found;
  }

  private List<Path> listFiles() {
    return streamFiles(getDataDirectory().toFile()).sorted().toList();
  }

  /** Unlike {@link Files#walk}, tolerates files that a running node deletes meanwhile. */
  private static Stream<Path> streamFiles(File file) {
    return file.isFile()
        ? Stream.of(file.toPath())
        : Stream.ofNullable(file.listFiles())
            .flatMap(Arrays::stream)
            .flatMap(NodeDisk::streamFiles);
  }

  private static byte[] readIfPresent(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException deleted) {
      return new byte[0];
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        if (Files.isDirectory(path)) {
          Files.createDirectories(target.resolve(source.relativize(path)));
        } else {
          Files.copy(
              path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }
}
