package io.raceproof.faulttest.disk;

import java.io.FileDescriptor;
import java.io.IOException;

/**
 * The part of {@link DiskAgent} that the JDK's classes can see: it lives in the bootstrap class
 * loader.
 */
public class DiskHooks {
  public static volatile DiskHooks installed = new DiskHooks();

  /** Precedes a change of {@code length} bytes from {@code offset}. */
  public void beginWrite(FileDescriptor descriptor, long offset, long length) throws IOException {}

  /** Precedes an fsync, and returns the argument of {@link #endSync}. */
  public long beginSync(FileDescriptor descriptor) throws IOException {
    return 0;
  }

  public void endSync(FileDescriptor descriptor, long writeCount) throws IOException {}
}
