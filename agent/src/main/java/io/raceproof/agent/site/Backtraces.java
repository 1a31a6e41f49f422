package io.raceproof.agent.site;

import io.raceproof.protocol.codec.Hashing;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the raw backtrace that HotSpot keeps in a {@link Throwable}, which identifies a stack
 * without resolving any name or line. The backtrace is a chain of chunks:
 *
 * <pre>
 * [0] short[] method ids | [1] int[] bytecode indices | [2] Object[] classes | ... | next chunk
 * </pre>
 *
 * <p>The layout is no public API, so it is verified once. Thread-safe.
 */
final class Backtraces {
  private static final int FIRST_LINK_INDEX = 3;
  private static final int PROBE_DEPTH = 70;
  private static final @Nullable Field BACKTRACE = findVerifiedField();

  private Backtraces() {}

  /** On a JVM with another layout, it hashes the resolved frames, which is several times slower. */
  static long hashStack(Throwable stack) {
    if (BACKTRACE != null) {
      return hashBacktrace(BACKTRACE, stack);
    }
    long hash = 0;
    for (StackTraceElement frame : stack.getStackTrace()) {
      hash = Hashing.combineHashes(hash, frame.hashCode());
    }
    return hash;
  }

  private static long hashBacktrace(Field backtrace, Throwable stack) {
    long hash = 0;
    try {
      for (Object[] chunk = (Object[]) backtrace.get(stack);
          chunk != null;
          chunk = getNext(chunk)) {
        short[] methods = (short[]) chunk[0];
        int[] bytecodeIndices = (int[]) chunk[1];
        Object[] classes = (Object[]) chunk[2];
        for (int index = 0; index < classes.length && classes[index] != null; index++) {
          long method = ((long) System.identityHashCode(classes[index]) << 32) + methods[index];
          hash = Hashing.combineHashes(hash, method + bytecodeIndices[index]);
        }
      }
    } catch (IllegalAccessException failure) {
      throw new LinkageError("cannot read " + backtrace, failure);
    }
    return hash;
  }

  private static Object @Nullable [] getNext(Object[] chunk) {
    for (int index = FIRST_LINK_INDEX; index < chunk.length; index++) {
      if (chunk[index] instanceof Object[] next && next.length == chunk.length) {
        return next;
      }
    }
    return null;
  }

  /** Requires that the hash tells apart two stacks that differ only beyond the first chunks. */
  private static @Nullable Field findVerifiedField() {
    try {
      Field backtrace = Throwable.class.getDeclaredField("backtrace");
      backtrace.setAccessible(true);
      long first = hashBacktrace(backtrace, captureDeepStack(PROBE_DEPTH));
      long second = hashBacktrace(backtrace, captureDeepStack(PROBE_DEPTH));
      return first == second ? null : backtrace;
    } catch (NoSuchFieldException | RuntimeException otherLayout) {
      return null;
    }
  }

  private static Throwable captureDeepStack(int depth) {
    return depth == 0 ? new Throwable() : captureDeepStack(depth - 1);
  }
}
