package io.raceproof.faulttest.disk;

import io.raceproof.server.rpc.Polling;
import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs inside a node. It logs what each write to the data directory replaces, and delays each fsync
 * as the {@link DiskSpeed} demands. Thread-safe.
 */
final class SimulatedDisk extends DiskHooks {
  private final NodeDisk disk;
  private final Field descriptorNumber = FileDescriptor.class.getDeclaredField("fd");
  private final Map<Long, UndoLog> logsByInode = new ConcurrentHashMap<>();

  private SimulatedDisk(NodeDisk disk) throws ReflectiveOperationException {
    this.disk = disk;
    descriptorNumber.setAccessible(true);
  }

  static void install(NodeDisk disk) throws ReflectiveOperationException {
    DiskHooks.installed = new SimulatedDisk(disk);
  }

  @Override
  public void beginWrite(FileDescriptor descriptor, long offset, long length) throws IOException {
    Path link = getLink(descriptor);
    UndoLog log = findLog(link);
    if (log != null) {
      log.addWrite(link, offset, length);
    }
  }

  @Override
  public long beginSync(FileDescriptor descriptor) throws IOException {
    UndoLog log = findLog(getLink(descriptor));
    if (log == null) {
      return 0;
    }
    long writeCount = log.getWriteCount();
    Polling.sleepMillis(disk.readSpeed().getSyncMillis(log.takeWrittenBytes()));
    return writeCount;
  }

  @Override
  public void endSync(FileDescriptor descriptor, long writeCount) throws IOException {
    UndoLog log = findLog(getLink(descriptor));
    if (log != null) {
      log.markDurable(writeCount);
    }
  }

  private @Nullable UndoLog findLog(Path link) throws IOException {
    try {
      return Files.readSymbolicLink(link).startsWith(disk.getDataDirectory())
              && Files.isRegularFile(link)
          ? logsByInode.computeIfAbsent(
              NodeDisk.readInode(link), inode -> new UndoLog(disk.getUndoFile(inode)))
          : null;
    } catch (NoSuchFileException closed) {
      return null;
    }
  }

  private Path getLink(FileDescriptor descriptor) {
    try {
      return Path.of("/proc/self/fd/" + descriptorNumber.getInt(descriptor));
    } catch (IllegalAccessException e) {
      throw new LinkageError("java.io is not open to the disk agent", e);
    }
  }
}
