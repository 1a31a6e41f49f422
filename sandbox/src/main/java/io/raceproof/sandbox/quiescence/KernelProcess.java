package io.raceproof.sandbox.quiescence;

import io.raceproof.sandbox.quiescence.KernelThread.Waker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The threads of one process. JIT compiler threads count too: they hold locks that class loading
 * waits for.
 *
 * <p>Once all threads have waited at once, another process can wake this one only through an
 * <em>entry thread</em>, which waits for something other than a private futex. Until one of those
 * runs, the other threads need no reading. Confined to the detector's thread.
 */
final class KernelProcess extends ScanGroup<KernelThread> {
  /** Threads that a request never wakes. The kernel truncates names to 15 characters. */
  private static final Pattern UNRELATED_NAME =
      Pattern.compile(
          "Signal Dispatch|host-requests|memory-limit|Notification Th|bio_|jemalloc_bg_thd");

  /** Each child process has these. They matter only if it fills its output pipe or exits. */
  private static final Pattern CHILD_SERVICE_NAME =
      Pattern.compile("service-output|process reaper");

  private final long id;
  private final long rootId;
  private final Path taskDirectory;
  private final Set<Long> unrelatedIds = new HashSet<>();
  private final Set<KernelThread> childServiceThreads = new HashSet<>();
  private final List<KernelThread> entryThreads = new ArrayList<>();
  private boolean woken = true;

  /** {@code rootId} is the id of the ancestor that is a child of the detector's process. */
  KernelProcess(long id, long rootId, Scan scan) {
    super(scan);
    this.id = id;
    this.rootId = rootId;
    taskDirectory = ProcFile.PROC.resolve(Long.toString(id)).resolve("task");
  }

  long getId() {
    return id;
  }

  long getRootId() {
    return rootId;
  }

  void ignoreThread(long threadId) {
    unrelatedIds.add(threadId);
  }

  /** Makes the next check read all threads. */
  void markWoken() {
    woken = true;
  }

  Activity checkActivity() {
    if (!woken) {
      Activity activity = checkEntryThreads();
      if (activity != Activity.FINISHED) {
        return activity;
      }
    }
    Activity activity = checkAllMembers();
    woken = activity == Activity.BUSY;
    if (woken) {
      return activity;
    }
    entryThreads.clear();
    for (KernelThread thread : members) {
      if (thread.getWaker() != Waker.OWN_PROCESS && isObserved(thread)) {
        entryThreads.add(thread);
      }
    }
    return Activity.FINISHED;
  }

  void close() {
    members.forEach(KernelThread::close);
  }

  @Override
  Activity checkMember(KernelThread thread) {
    if (!isObserved(thread)) {
      return Activity.NONE;
    }
    Activity activity = thread.checkActivity();
    if (activity == Activity.BUSY) {
      scan.setBusyThread(thread);
    } else if (activity == Activity.FINISHED) {
      if (thread.hasExited()) {
        invalidateListing();
      }
      if (thread.hasExited() ? thread.getId() == id : thread.getWaker() == Waker.PARENT_PROCESS) {
        scan.setChildServiceRequired(true);
      }
    }
    return activity;
  }

  @Override
  void listMembers() {
    Set<Long> ids = ProcFile.listIds(taskDirectory);
    unrelatedIds.retainAll(ids);
    ids.removeAll(unrelatedIds);
    for (var threads = members.iterator(); threads.hasNext(); ) {
      KernelThread thread = threads.next();
      if (thread.hasExited() || !ids.remove(thread.getId())) {
        thread.close();
        threads.remove();
        childServiceThreads.remove(thread);
      }
    }
    ids.forEach(this::addThread);
  }

  private boolean isObserved(KernelThread thread) {
    return scan.isChildServiceRequired() || !childServiceThreads.contains(thread);
  }

  private Activity checkEntryThreads() {
    for (KernelThread thread : entryThreads) {
      Activity activity = checkMember(thread);
      if (activity != Activity.NONE) {
        woken = true;
        return activity;
      }
    }
    return Activity.NONE;
  }

  private void addThread(long threadId) {
    KernelThread thread;
    try {
      thread = new KernelThread(taskDirectory, threadId);
    } catch (IOException e) {
      if (Files.exists(taskDirectory.resolve(threadId + "/stat"))) {
        throw new UncheckedIOException(
            "cannot observe thread " + threadId + " of process " + id, e);
      }
      return;
    }
    String name = thread.readName();
    if (UNRELATED_NAME.matcher(name).lookingAt()) {
      thread.close();
      unrelatedIds.add(threadId);
      return;
    }
    if (id == ProcessHandle.current().pid() && CHILD_SERVICE_NAME.matcher(name).lookingAt()) {
      childServiceThreads.add(thread);
    }
    members.add(0, thread);
  }
}
