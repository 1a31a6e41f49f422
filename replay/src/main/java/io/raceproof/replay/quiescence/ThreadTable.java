package io.raceproof.replay.quiescence;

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
 * The threads of this process and its descendants, except the owning thread and the JVMs' own
 * background threads. Confined to the thread that created it.
 */
final class ThreadTable {
  private static final long UNRELATED = -1;
  private static final Path PROC = Path.of("/proc");

  /** No Java thread waits for these. The kernel truncates names to 15 characters. */
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("C[12] CompilerThre|VM Periodic Tas|Signal Dispatch|Notification Th");

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(4096);
  private final Path ownerDirectory;
  private final Map<Path, KernelThread> threads = new LinkedHashMap<>();
  private final Set<Path> backgroundThreads = new HashSet<>();

  /** For each process id, the id of its ancestor that is a child of this process. */
  private final Map<String, Long> rootIds = new HashMap<>();

  private Set<Long> excludedRootIds = Set.of();
  private String lastCreatedId = "";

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
    lastCreatedId = "";
    return true;
  }

  /** Adds the threads created since the previous call, and returns whether there were any. */
  boolean discoverThreads() throws IOException {
    // The last field is the newest thread id in this PID namespace, or 0 if the kernel omits it.
    String loadAverage = KernelThread.readText(PROC.resolve("loadavg")).strip();
    String createdId = loadAverage.substring(loadAverage.lastIndexOf(' ') + 1);
    if (createdId.equals(lastCreatedId) && createdId.length() > 1) {
      return false;
    }
    lastCreatedId = createdId;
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
    boolean discovered = false;
    for (Path directory : directories) {
      if (!threads.containsKey(directory) && !backgroundThreads.contains(directory)) {
        addThread(directory);
        discovered = true;
      }
    }
    return discovered;
  }

  private void retainThreads(Set<Path> directories) throws IOException {
    backgroundThreads.retainAll(directories);
    for (var entries = threads.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Path, KernelThread> entry = entries.next();
      if (entry.getValue().hasExited() || !directories.contains(entry.getKey())) {
        entry.getValue().close();
        entries.remove();
      }
    }
  }

  private void addThread(Path directory) {
    if (BACKGROUND_NAME.matcher(KernelThread.readText(directory.resolve("comm"))).lookingAt()) {
      backgroundThreads.add(directory);
      return;
    }
    boolean inJvm = KernelThread.readText(directory.resolve("../../comm")).startsWith("java");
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
