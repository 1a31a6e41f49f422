package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The threads of this process and its descendants, except the owning thread. JIT compiler threads
 * count too: they hold locks that class loading waits for. Confined to the thread that created it.
 */
final class ThreadTable {
  private static final long UNRELATED = -1;
  private static final Path PROC = Path.of("/proc");

  /** Threads that a request never wakes. The kernel truncates names to 15 characters. */
  private static final Pattern UNRELATED_NAME =
      Pattern.compile(
          "Signal Dispatch|host-requests|memory-limit|Notification Th|bio_|jemalloc_bg_thd");

  private final Set<Path> unrelatedThreads = new HashSet<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(4096);
  private final Path ownerDirectory;
  private final Map<Path, KernelThread> threads = new LinkedHashMap<>();

  /** For each process id, the id of its ancestor that is a child of this process. */
  private final Map<String, Long> rootIds = new HashMap<>();

  private Set<Long> excludedRootIds = Set.of();
  private String listedNewestId = "";
  private String confirmedNewestId = "";

  ThreadTable() throws IOException {
    ownerDirectory = PROC.resolve("thread-self").toRealPath();
  }

  Collection<KernelThread> getThreads() {
    return threads.values();
  }

  /** Returns whether the set changed. */
  boolean setExcludedProcesses(Set<Long> childProcessIds) {
    if (childProcessIds.equals(excludedRootIds)) {
      return false;
    }
    excludedRootIds = childProcessIds;
    confirmedNewestId = "";
    return true;
  }

  /** Adds the threads created since the previous call, and returns whether there were any. */
  boolean discoverThreads() throws IOException {
    // The last field is the newest thread id in this PID namespace, or 0 if the kernel omits it.
    String loadAverage = KernelThread.readText(PROC.resolve("loadavg")).strip();
    String createdId = loadAverage.substring(loadAverage.lastIndexOf(' ') + 1);
    if (createdId.equals(confirmedNewestId) && createdId.length() > 1) {
      return false;
    }
    listedNewestId = createdId;
    Set<String> processIds = listIds(PROC);
    rootIds.keySet().retainAll(processIds);
    Set<Path> directories = new HashSet<>();
    for (String processId : processIds) {
      long rootId = rootIds.computeIfAbsent(processId, ThreadTable::findRootId);
      if (rootId != UNRELATED && !excludedRootIds.contains(rootId)) {
        Path taskDirectory = PROC.resolve(processId).resolve("task");
        listIds(taskDirectory).forEach(id -> directories.add(taskDirectory.resolve(id)));
      }
    }
    directories.remove(ownerDirectory);
    retainThreads(directories);
    unrelatedThreads.retainAll(directories);
    boolean discovered = false;
    for (Path directory : directories) {
      if (!threads.containsKey(directory) && !unrelatedThreads.contains(directory)) {
        addThread(directory);
        discovered = true;
      }
    }
    return discovered;
  }

  /**
   * Declares the latest listing complete. Only quiescence shows that, because the kernel allocates
   * a thread's id before the thread appears in procfs.
   */
  void confirmListing() {
    confirmedNewestId = listedNewestId;
  }

  private void retainThreads(Set<Path> directories) throws IOException {
    for (var entries = threads.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Path, KernelThread> entry = entries.next();
      if (entry.getValue().hasExited() || !directories.contains(entry.getKey())) {
        entry.getValue().close();
        entries.remove();
      }
    }
  }

  private void addThread(Path directory) {
    if (UNRELATED_NAME.matcher(KernelThread.readText(directory.resolve("comm"))).lookingAt()) {
      unrelatedThreads.add(directory);
      return;
    }
    boolean inJvm =
        KernelThread.readText(directory.resolve("../../comm")).matches("(java|keytool)\n");
    try {
      threads.put(directory, new KernelThread(directory, inJvm, buffer));
    } catch (IOException e) {
      if (Files.exists(directory.resolve("stat"))) {
        throw new UncheckedIOException("cannot observe thread " + directory, e);
      }
    }
  }

  private static Set<String> listIds(Path directory) {
    Set<String> ids = new HashSet<>();
    for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      if (Character.isDigit(name.charAt(0))) {
        ids.add(name);
      }
    }
    return ids;
  }

  private static long findRootId(String processId) {
    long rootId = Long.parseLong(processId);
    Optional<ProcessHandle> process = ProcessHandle.of(rootId);
    while (process.isPresent() && process.get().pid() != ProcessHandle.current().pid()) {
      rootId = process.get().pid();
      process = process.get().parent();
    }
    return process.isPresent() ? rootId : UNRELATED;
  }
}
