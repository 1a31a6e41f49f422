package io.raceproof.protocol.io;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class Directories {
  private Directories() {}

  /**
   * Forces every file and directory under {@code root} to disk. Skips those that are deleted
   * meanwhile.
   */
  public static void forceTree(Path root) throws IOException {
    try {
      if (Files.isDirectory(root)) {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(root)) {
          for (Path child : children) {
            forceTree(child);
          }
        }
      }
      forcePath(root);
    } catch (NoSuchFileException deleted) {
      // Nothing is left to force.
    }
  }

  /** Forces one file, or one directory's entries, to disk. */
  public static void forcePath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes as much of {@code root} as possible, without following symbolic links. */
  public static void deleteTree(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    } catch (IOException | UncheckedIOException alreadyDeleted) {
      // Another caller removed the tree.
    }
  }
}
