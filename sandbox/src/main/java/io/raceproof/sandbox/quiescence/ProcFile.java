package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** A procfs file that stays open, so that each reading is one system call. Not thread-safe. */
final class ProcFile {
  static final Path PROC = Path.of("/proc");

  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(4096));

  private final ByteBuffer buffer = BUFFER.get();
  private final FileChannel channel;
  private String content = "";
  private boolean exited;

  ProcFile(Path path) throws IOException {
    channel = FileChannel.open(path);
  }

  /** Returns the current content, or an empty string if the file's thread has exited. */
  String readContent() {
    try {
      channel.read(buffer.clear(), 0);
    } catch (IOException threadExited) {
      exited = true;
    }
    if (!isContentUnchanged()) {
      byte[] bytes = new byte[buffer.position()];
      buffer.get(0, bytes);
      content = new String(bytes, StandardCharsets.ISO_8859_1);
    }
    return content;
  }

  boolean hasThreadExited() {
    return exited;
  }

  void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the content of {@code file}, or an empty string if its thread has exited. */
  static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException threadExited) {
      return "";
    }
  }

  /** Lists the process or thread ids in {@code directory}, or none if its process has exited. */
  static Set<Long> listIds(Path directory) {
    Set<Long> ids = new HashSet<>();
    for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      if (Character.isDigit(name.charAt(0))) {
        ids.add(Long.parseLong(name));
      }
    }
    return ids;
  }

  private boolean isContentUnchanged() {
    int length = buffer.position();
    if (length != content.length()) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      if (buffer.get(index) != content.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
