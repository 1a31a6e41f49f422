package io.raceproof.agent.comparison;

import io.raceproof.agent.util.WeakIdentityMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices the elements that requests add to the lists, queues, and traversed maps and sets that
 * outlive them. Another thread may work on such an element outside the request's trace. Classes
 * that {@link CollectionRewriter} has rewritten call the {@code record} methods. Thread-safe.
 */
public final class SharedCollections {
  private static final WeakIdentityMap<Object, String> FIELD_NAMES = new WeakIdentityMap<>();

  private static final Set<String> TRAVERSED_FIELD_NAMES = ConcurrentHashMap.newKeySet();

  private static volatile BooleanSupplier insideRequest = () -> true;
  private static volatile AppendListener appendListener = (collection, element, fieldName) -> {};

  /** Receives each addition to a shared collection. */
  public interface AppendListener {
    void observeAppend(Object collection, @Nullable Object element, String fieldName);
  }

  private SharedCollections() {}

  /** {@code requestTest} tells whether the calling thread works for an actor of a run. */
  public static void setListener(BooleanSupplier requestTest, AppendListener listener) {
    insideRequest = requestTest;
    appendListener = listener;
  }

  /** An object that a request builds, such as its response, ends with that request. */
  public static void recordField(@Nullable Object value, String fieldName) {
    if (!insideRequest.getAsBoolean()) {
      recordStaticField(value, fieldName);
    }
  }

  /** Of several fields that hold {@code value}, a traversed one names it. */
  public static void recordStaticField(@Nullable Object value, String fieldName) {
    String knownName = value == null ? null : FIELD_NAMES.get(value);
    if (value != null && (knownName == null || !TRAVERSED_FIELD_NAMES.contains(knownName))) {
      FIELD_NAMES.put(value, fieldName);
    }
  }

  /**
   * A key that a map or set already holds counts too, because another thread may remove it between
   * the two additions.
   */
  public static void recordAppend(@Nullable Object collection, @Nullable Object element) {
    String fieldName = collection == null ? null : FIELD_NAMES.get(collection);
    if (collection != null
        && fieldName != null
        && (collection instanceof List
            || collection instanceof Queue
            || TRAVERSED_FIELD_NAMES.contains(fieldName))) {
      appendListener.observeAppend(collection, element, fieldName);
    }
  }

  /** See {@link TraversalScanner}. */
  static void markTraversed(String fieldName) {
    TRAVERSED_FIELD_NAMES.add(fieldName);
  }
}
