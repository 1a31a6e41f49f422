package io.raceproof.agent.hook.protobuf;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/** The file descriptors that the process has built and still references. Thread-safe. */
public final class LoadedFiles {
  private static final int MAX_FILE_COUNT = 4096;
  private static final List<WeakReference<Object>> FILES = new ArrayList<>();

  private static long version;

  private LoadedFiles() {}

  public static synchronized void addFile(Object file) {
    if (FILES.size() == MAX_FILE_COUNT) {
      FILES.removeIf(reference -> reference.refersTo(null));
    }
    if (FILES.size() < MAX_FILE_COUNT) {
      FILES.add(new WeakReference<>(file));
      version++;
    }
  }

  /** Returns a number that changes with each added file. */
  public static synchronized long getVersion() {
    return version;
  }

  /** Each class loader's copy of the library has its own {@code fileClass}. */
  public static synchronized <T> List<T> listFiles(Class<T> fileClass) {
    return FILES.stream()
        .map(WeakReference::get)
        .filter(fileClass::isInstance)
        .map(fileClass::cast)
        .toList();
  }
}
