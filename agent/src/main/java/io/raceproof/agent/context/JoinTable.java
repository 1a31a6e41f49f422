package io.raceproof.agent.context;

import io.raceproof.agent.memory.AttachmentTable;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work behind one entry's futures, threads and latches. Only tasks of the same trace can join
 * it, so it is freed with its entry. Entries of one trace that overlap in this process, such as a
 * request and its callback, see each other's tables. Thread-safe.
 */
final class JoinTable {
  /** A wait on a handle with more work joins this much, and its label becomes inexact. */
  static final int MAX_WORK_PER_HANDLE = 256;

  private static final int MAX_PEER_COUNT = 64;

  /** More than the budget admits, so it is reached only by entries that never ended. */
  private static final int MAX_OPEN_TRACE_COUNT = 16_384;

  /** An ended task with its stage and last label. */
  private static final long WORK_BYTES = 384;

  private static final Map<Long, WeakReference<JoinTable>> FIRST_BY_TRACE =
      new ConcurrentHashMap<>();

  private final long traceId;
  private final Object branchLock = new Object();
  private @Nullable WeakReference<JoinTable> registration;

  /** The table of the trace's earliest entry that was open when this one started. */
  private JoinTable first = this;

  private volatile @Nullable AttachmentTable<Joinable> own;

  /** In a first table: its own and its peers' attachments. */
  private volatile @Nullable List<AttachmentTable<Joinable>> visible;

  private volatile boolean shared;
  private volatile boolean peerOmitted;

  JoinTable(long traceId) {
    this.traceId = traceId;
  }

  /** Call it before the entry is shared with other threads. */
  void beginEntry() {
    if (FIRST_BY_TRACE.size() > MAX_OPEN_TRACE_COUNT) {
      FIRST_BY_TRACE.clear();
    }
    registration = new WeakReference<>(this);
    WeakReference<JoinTable> present = FIRST_BY_TRACE.putIfAbsent(traceId, registration);
    JoinTable earlier = present == null ? null : present.get();
    if (earlier != null) {
      first = earlier;
      earlier.shared = true;
      shared = true;
    }
  }

  /** Returns the lock of all {@link AsyncBranch}es that see this table's work. */
  Object getBranchLock() {
    return first.branchLock;
  }

  void endEntry() {
    FIRST_BY_TRACE.remove(traceId, registration);
  }

  void releaseHandles() {
    AttachmentTable<Joinable> table = own;
    if (shared) {
      presumeUnreachable();
    } else if (table != null) {
      table.evictAll();
    }
  }

  void presumeUnreachable() {
    AttachmentTable<Joinable> table = own;
    if (table != null) {
      table.presumeUnreachable();
    }
  }

  void attachWork(Object handle, Joinable work) {
    getOrCreateOwn().addValue(handle, work, WORK_BYTES);
  }

  int countWork(Object handle) {
    AttachmentTable<Joinable> table = own;
    return table == null ? 0 : table.countValues(handle);
  }

  /** Includes {@link Joinable#UNKNOWN} if some of the work may be missing. */
  List<Joinable> findWork(Object handle) {
    List<AttachmentTable<Joinable>> tables = Objects.requireNonNullElse(first.visible, List.of());
    List<Joinable> found = List.of();
    boolean incomplete = first.peerOmitted;
    for (int index = 0; index < tables.size(); index++) {
      found = concatenate(found, tables.get(index).listValues(handle, MAX_WORK_PER_HANDLE + 1));
      incomplete |= tables.get(index).hasEvicted();
    }
    // Only a latch has several pieces of work, of which some may be evicted.
    return incomplete && (found.isEmpty() || handle instanceof CountDownLatch)
        ? concatenate(found, List.of(Joinable.UNKNOWN))
        : found;
  }

  private synchronized AttachmentTable<Joinable> getOrCreateOwn() {
    AttachmentTable<Joinable> table = own;
    if (table == null) {
      table = new AttachmentTable<>(work -> {});
      own = table;
      first.addVisible(table);
    }
    return table;
  }

  private synchronized void addVisible(AttachmentTable<Joinable> table) {
    List<AttachmentTable<Joinable>> tables =
        new ArrayList<>(Objects.requireNonNullElse(visible, List.of()));
    if (tables.size() > MAX_PEER_COUNT) {
      tables.remove(tables.get(0) == own ? 1 : 0);
      peerOmitted = true;
    }
    tables.add(table);
    visible = tables;
  }

  private static List<Joinable> concatenate(List<Joinable> head, List<Joinable> tail) {
    return head.isEmpty() ? tail : Stream.concat(head.stream(), tail.stream()).toList();
  }
}
