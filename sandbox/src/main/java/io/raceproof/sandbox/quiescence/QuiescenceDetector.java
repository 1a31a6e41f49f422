package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects an instant at which no thread of this process or its descendants can run.
 *
 * <p>A scan reads every thread's wait state, then every thread's scheduler counters. If all were
 * waiting and no counter changed since a reading before the scan, no thread ran during the scan, so
 * all were waiting at once. Loopback sockets, pipes and futexes wake their receiver before the
 * sender's system call returns, so no message is in transit either. This needs no knowledge of the
 * libraries, locks or servers involved.
 *
 * <p>Confined to the thread that created it, which it does not observe.
 */
public final class QuiescenceDetector {
  private static final long MIN_POLL_NANOS = 100_000;
  private static final long MAX_POLL_NANOS = 4_000_000;

  /** The number of detections for which a thread that ran stays in {@link #activeThreads}. */
  private static final int ACTIVE_DETECTION_COUNT = 16;

  private final ThreadTable table = new ThreadTable();

  /** The detection in which each thread last ran. Polling only these keeps most polls short. */
  private final Map<KernelThread, Long> activeThreads = new LinkedHashMap<>();

  private long detectionIndex;

  public QuiescenceDetector() throws IOException {}

  /** Leaves out the given children of this process, and their descendants. */
  public void setExcludedProcesses(Set<Long> childProcessIds) {
    if (table.setExcludedProcesses(childProcessIds)) {
      activeThreads.clear();
    }
  }

  /** Returns true at quiescence, or false once {@code timeout} has passed without it. */
  public boolean awaitQuiescence(Duration timeout) {
    detectionIndex++;
    activeThreads.values().removeIf(index -> index < detectionIndex - ACTIVE_DETECTION_COUNT);
    long startNanos = System.nanoTime();
    KernelThread busyThread = null;
    while (true) {
      if (busyThread == null || busyThread.isWaiting()) {
        busyThread =
            activeThreads.keySet().stream()
                .filter(thread -> !thread.isWaiting())
                .findFirst()
                .orElse(null);
      }
      if (busyThread == null && scanThreads()) {
        table.confirmListing();
        return true;
      }
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > timeout.toNanos()) {
        return false;
      }
      if (busyThread != null) {
        LockSupport.parkNanos(Math.min(MAX_POLL_NANOS, MIN_POLL_NANOS + elapsedNanos / 4));
      }
    }
  }

  /** Returns the names of the threads that are running now. */
  public List<String> listRunningThreads() {
    return table.getThreads().stream()
        .filter(thread -> !thread.isWaiting())
        .map(KernelThread::readName)
        .toList();
  }

  private boolean scanThreads() {
    activeThreads.replaceAll((thread, index) -> thread.refreshCounters() ? detectionIndex : index);
    boolean quiescent;
    try {
      quiescent = !table.discoverThreads();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (KernelThread thread : table.getThreads()) {
      if (!thread.isWaiting()) {
        activeThreads.put(thread, detectionIndex);
        return false;
      }
    }
    for (KernelThread thread : table.getThreads()) {
      if (thread.refreshCounters()) {
        activeThreads.put(thread, detectionIndex);
        quiescent = false;
      }
    }
    return quiescent;
  }
}
