package io.raceproof.agent.util;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Attaches state to objects of the host without keeping them alive. A value must not reference its
 * key. Thread-safe.
 */
public final class WeakIdentityMap<K, V> {
  private final ConcurrentHashMap<Object, V> entries = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collectedKeys = new ReferenceQueue<>();

  public @Nullable V get(K key) {
    return entries.isEmpty() ? null : entries.get(new LookupKey(key));
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public void put(K key, V value) {
    removeCollectedKeys();
    entries.put(new WeakKey(key, collectedKeys), value);
  }

  /** Returns the key's value. Under contention {@code factory} may run more than once. */
  public V computeIfAbsent(K key, Function<? super K, ? extends V> factory) {
    V present = get(key);
    if (present != null) {
      return present;
    }
    removeCollectedKeys();
    V created = factory.apply(key);
    present = entries.putIfAbsent(new WeakKey(key, collectedKeys), created);
    return present == null ? created : present;
  }

  public @Nullable V remove(K key) {
    return entries.isEmpty() ? null : entries.remove(new LookupKey(key));
  }

  private void removeCollectedKeys() {
    for (Reference<?> key = collectedKeys.poll(); key != null; key = collectedKeys.poll()) {
      entries.remove(key);
    }
  }

  private static final class WeakKey extends WeakReference<Object> {
    private final int hash;

    WeakKey(Object key, ReferenceQueue<Object> queue) {
      super(key, queue);
      hash = System.identityHashCode(key);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object key = get();
      return other == this || (key != null && other instanceof WeakKey weak && weak.refersTo(key));
    }
  }

  private static final class LookupKey {
    private final Object key;

    LookupKey(Object key) {
      this.key = key;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof WeakKey weak && weak.refersTo(key);
    }
  }
}
