package io.raceproof.agent.util;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * A weak reference that compares by its referent's identity, and cleans up once that is collected.
 */
public abstract class WeakKey extends WeakReference<Object> {
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  /** More than any operation creates, so that cleaning up keeps pace at a constant cost. */
  private static final int CLEANUPS_PER_OPERATION = 4;

  private final int hash;

  protected WeakKey(Object referent) {
    this(referent, System.identityHashCode(referent));
  }

  /** For a subclass that is no key of a map, which spares computing the identity hash. */
  protected WeakKey(Object referent, int hash) {
    super(referent, COLLECTED);
    this.hash = hash;
  }

  /** Returns a key that finds the {@code WeakKey} of {@code referent} in a hash map. */
  public static Object createLookupKey(Object referent) {
    return new LookupKey(referent);
  }

  /**
   * Cleans up after a few collected referents. The caller must hold no lock of the agent's memory
   * classes.
   */
  public static void cleanUpSome() {
    cleanUpKeys(CLEANUPS_PER_OPERATION);
  }

  public static void cleanUpKeys(int maxCount) {
    for (int count = 0; count < maxCount && COLLECTED.poll() instanceof WeakKey key; count++) {
      key.cleanUp();
    }
  }

  /** Runs at most once, on any thread, after the referent was collected. */
  protected abstract void cleanUp();

  @Override
  public final int hashCode() {
    return hash;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    if (other == this) {
      return true;
    }
    Object referent = get();
    return referent != null && other instanceof WeakKey key && key.refersTo(referent);
  }

  private static final class LookupKey {
    private final Object referent;

    LookupKey(Object referent) {
      this.referent = referent;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(referent);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof WeakKey key && key.refersTo(referent);
    }
  }
}
