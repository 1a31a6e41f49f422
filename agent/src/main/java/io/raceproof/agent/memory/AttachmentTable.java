package io.raceproof.agent.memory;

import io.raceproof.agent.util.WeakKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Attaches values, in order, to objects of the host without keeping those alive. Many values are
 * never asked for again, so the oldest are evicted when memory is scarce, and an eviction matters
 * only once a lookup misses. A value must not reference its key. Thread-safe; a miss takes no lock.
 */
public final class AttachmentTable<V> {
  private static final int MIN_EVICTING_COUNT = 1024;
  private static final int MAX_COUNT = 16_384;
  private static final long NODE_BYTES = 128;

  /** The oldest node of each key. */
  private final Map<Object, Node> heads = new ConcurrentHashMap<>(2);

  private final MemoryAccount account = new MemoryAccount(this::evictAll);
  private final Consumer<V> discardAction;
  private final long tableBytes;
  private @Nullable Node oldest;
  private @Nullable Node newest;
  private int nodeCount;
  private volatile boolean evicted;
  private long unclaimedEvictionCount;

  /**
   * {@code discardAction} receives each value that is evicted, refused or whose key is collected.
   */
  public AttachmentTable(Consumer<V> discardAction) {
    this(discardAction, 0);
  }

  /** {@code tableBytes} count against the budget while the table has a value. */
  public AttachmentTable(Consumer<V> discardAction, long tableBytes) {
    this.discardAction = discardAction;
    this.tableBytes = tableBytes;
  }

  /**
   * A value past the budget counts as evicted. {@code valueBytes} estimates what only this table
   * retains.
   */
  public void addValue(Object key, V value, long valueBytes) {
    WeakKey.cleanUpSome();
    evictOldest(MAX_COUNT);
    if (AgentMemory.isScarce()) {
      evictOldest(MIN_EVICTING_COUNT);
      evictOldest(MIN_EVICTING_COUNT);
    }
    if (!linkNode(new Node(key, value, NODE_BYTES + valueBytes))) {
      discardAction.accept(value);
    }
  }

  public boolean isEmpty() {
    return heads.isEmpty();
  }

  public int countValues(Object key) {
    Node head = findHead(key);
    return head == null ? 0 : head.valueCount;
  }

  /** Returns the oldest values of {@code key}, at most {@code maxCount}. */
  public List<V> listValues(Object key, int maxCount) {
    if (findHead(key) == null) {
      return List.of();
    }
    List<V> values = new ArrayList<>(1);
    synchronized (this) {
      Node node = findHead(key);
      for (int count = Math.min(maxCount, countValues(key)); node != null && count > 0; count--) {
        values.add(node.value);
        node = node.nextOfKey;
      }
    }
    return Collections.unmodifiableList(values);
  }

  public @Nullable V removeOldestValue(Object key) {
    return findHead(key) == null ? null : removeValue(key, false);
  }

  public @Nullable V removeNewestValue(Object key) {
    return findHead(key) == null ? null : removeValue(key, true);
  }

  /** Whether a lookup may have missed a value that was added. */
  public boolean hasEvicted() {
    return evicted;
  }

  /** As {@link #hasEvicted}, for values that are removed once: each eviction explains one miss. */
  public boolean claimEviction() {
    if (!evicted) {
      return false;
    }
    synchronized (this) {
      evicted = --unclaimedEvictionCount > 0;
    }
    return true;
  }

  /** See {@link MemoryAccount#presumeUnreachable}. */
  public void presumeUnreachable() {
    account.presumeUnreachable();
  }

  public void evictAll() {
    boolean remaining = true;
    while (remaining) {
      remaining = evictOldest(1);
    }
  }

  /** Returns false, and evicts nothing, if there are fewer than {@code minCount} values. */
  private boolean evictOldest(int minCount) {
    Node node;
    synchronized (this) {
      node = nodeCount < minCount ? null : oldest;
      if (node == null) {
        return false;
      }
      unlinkNode(node);
      if (!node.refersTo(null)) {
        countEviction();
      }
    }
    discardAction.accept(node.value);
    return true;
  }

  private void countEviction() {
    unclaimedEvictionCount = Math.max(0, unclaimedEvictionCount) + 1;
    evicted = true;
  }

  private @Nullable Node findHead(Object key) {
    return heads.isEmpty() ? null : heads.get(WeakKey.createLookupKey(key));
  }

  private synchronized @Nullable V removeValue(Object key, boolean newestFirst) {
    Node head = findHead(key);
    if (head == null) {
      return null;
    }
    Node node = newestFirst ? head.previousOfKey : head;
    unlinkNode(node);
    return node.value;
  }

  private synchronized boolean linkNode(Node node) {
    if (!account.tryReserveBytes(node.sizeBytes + (nodeCount == 0 ? tableBytes : 0))) {
      countEviction();
      return false;
    }
    Node head = heads.putIfAbsent(node, node);
    if (head != null) {
      node.mapKey = head.mapKey;
      node.nextOfKey = head;
      node.previousOfKey = head.previousOfKey;
      head.previousOfKey.nextOfKey = node;
      head.previousOfKey = node;
      head.valueCount++;
    }
    node.older = newest;
    if (newest == null) {
      oldest = node;
    } else {
      newest.newer = node;
    }
    newest = node;
    node.linked = true;
    nodeCount++;
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // All nodes of one key are equal.
  private synchronized boolean unlinkNode(Node node) {
    if (!node.linked) {
      return false;
    }
    Node head = Objects.requireNonNull(heads.get(node.mapKey));
    if (--head.valueCount == 0) {
      heads.remove(node.mapKey);
    } else if (head == node) {
      node.nextOfKey.valueCount = head.valueCount;
      heads.put(node.mapKey, node.nextOfKey);
    }
    node.previousOfKey.nextOfKey = node.nextOfKey;
    node.nextOfKey.previousOfKey = node.previousOfKey;
    if (node.older == null) {
      oldest = node.newer;
    } else {
      node.older.newer = node.newer;
    }
    if (node.newer == null) {
      newest = node.older;
    } else {
      node.newer.older = node.older;
    }
    // The node may remain the map's key, and must not retain its neighbors.
    node.nextOfKey = node;
    node.previousOfKey = node;
    node.older = null;
    node.newer = null;
    node.linked = false;
    nodeCount--;
    account.releaseBytes(node.sizeBytes + (nodeCount == 0 ? tableBytes : 0));
    return true;
  }

  /** A member of the table's list by age, and of its key's circular list. */
  private final class Node extends WeakKey {
    final V value;
    final long sizeBytes;
    WeakKey mapKey = this;
    Node nextOfKey = this;
    Node previousOfKey = this;
    @Nullable Node older;
    @Nullable Node newer;
    boolean linked;

    /** Valid in a key's oldest node. */
    int valueCount = 1;

    Node(Object key, V value, long sizeBytes) {
      super(key);
      this.value = value;
      this.sizeBytes = sizeBytes;
    }

    @Override
    protected void cleanUp() {
      if (unlinkNode(this)) {
        discardAction.accept(value);
      }
    }
  }
}
