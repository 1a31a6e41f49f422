package io.raceproof.collector.io;

import io.raceproof.collector.platform.Disk;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.io.UncachedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Segments as files in one directory, which a lock reserves for this process. Only the writing
 * thread touches the open segment; reads are thread-safe.
 */
public final class FileDisk implements Disk, Closeable {
  private static final String SUFFIX = ".segment";
  private static final int WRITE_BUFFER_BYTES = 1 << 20;

  private final Path directory;
  private final UncachedReader uncached = new UncachedReader();
  private final FileChannel lockChannel;
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
  private @Nullable FileChannel openChannel;
  private long openSegmentId;
  private boolean directorySynced;

  public FileDisk(Path directory) throws IOException {
    this.directory = PrivateFiles.createDirectory(directory.toAbsolutePath());
    Directories.forcePath(Objects.requireNonNullElse(this.directory.getParent(), this.directory));
    lockChannel =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("log directory " + directory + " is locked by another collector");
    }
  }

  @Override
  public List<Long> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d{18}\\" + SUFFIX))
          .map(name -> Long.valueOf(name.replace(SUFFIX, "")))
          .sorted()
          .toList();
    }
  }

  @Override
  public void appendBytes(long segmentId, List<ByteBuffer> parts) throws IOException {
    FileChannel channel = openSegment(segmentId);
    writeBuffer.clear();
    for (ByteBuffer part : parts) {
      for (int offset = part.position(); offset < part.limit(); ) {
        int count = Math.min(part.limit() - offset, writeBuffer.remaining());
        writeBuffer.put(part.slice(offset, count));
        offset += count;
        if (!writeBuffer.hasRemaining()) {
          flushBuffer(channel);
        }
      }
    }
    flushBuffer(channel);
  }

  @Override
  public void syncSegment(long segmentId) throws IOException {
    if (openChannel != null && openSegmentId == segmentId) {
      openChannel.force(false);
    } else {
      Directories.forcePath(getPath(segmentId));
    }
    if (!directorySynced) {
      Directories.forcePath(directory);
      directorySynced = true;
    }
  }

  @Override
  public byte[] readBytes(long segmentId, int offset, int length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(getPath(segmentId).toFile(), "r")) {
      byte[] bytes = new byte[(int) Math.max(0, Math.min(length, file.length() - offset))];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    }
  }

  @Override
  public byte[] readUncached(long segmentId, int offset, int length) throws IOException {
    return uncached.readBytes(getPath(segmentId), offset, length);
  }

  @Override
  public void deleteSegment(long segmentId) throws IOException {
    Files.deleteIfExists(getPath(segmentId));
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }

  @Override
  public void writeFile(String name, byte[] content) throws IOException {
    PrivateFiles.writeFile(directory.resolve(name), content);
    Directories.forcePath(directory.resolve(name));
    Directories.forcePath(directory);
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      closeSegment();
    }
  }

  private FileChannel openSegment(long segmentId) throws IOException {
    if (openChannel == null || openSegmentId != segmentId) {
      closeSegment();
      openChannel =
          PrivateFiles.openChannel(
              getPath(segmentId), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      openSegmentId = segmentId;
      directorySynced = false;
    }
    return openChannel;
  }

  private void closeSegment() throws IOException {
    FileChannel channel = openChannel;
    openChannel = null;
    if (channel != null) {
      channel.close();
    }
  }

  private void flushBuffer(FileChannel channel) throws IOException {
    writeBuffer.flip();
    while (writeBuffer.hasRemaining()) {
      channel.write(writeBuffer);
    }
    writeBuffer.clear();
  }

  private Path getPath(long segmentId) {
    // String.format took over half of the time of a log replay's reads.
    String digits = Long.toString(segmentId);
    return directory.resolve("0".repeat(Math.max(0, 18 - digits.length())) + digits + SUFFIX);
  }
}
