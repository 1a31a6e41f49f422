package io.raceproof.agent.site;

import io.raceproof.protocol.event.CodeFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds immutable lists of frames, innermost first. Repeated calls share one result, so that the
 * publishers and contexts of one call site need no list of their own. Threads share the caches'
 * immutable entries without synchronization, and a lost update costs one allocation.
 */
@SuppressWarnings("ReferenceEquality")
public final class FrameLists {
  private static final int CACHE_SIZE = 1024;
  private static final @Nullable Singleton[] SINGLETONS = new Singleton[CACHE_SIZE];
  private static final @Nullable Concatenation[] CONCATENATIONS = new Concatenation[CACHE_SIZE];

  private FrameLists() {}

  private record Singleton(CodeFrame frame, List<CodeFrame> list) {}

  private record Concatenation(
      List<CodeFrame> inner, List<CodeFrame> outer, List<CodeFrame> list) {}

  /** The result is shared only if the strings are interned, as a class's constants are. */
  public static List<CodeFrame> obtainSingleton(
      String className, String methodName, String fileName, int line) {
    int index = (31 * className.hashCode() + methodName.hashCode() + line) & (CACHE_SIZE - 1);
    Singleton cached = SINGLETONS[index];
    if (cached == null
        || cached.frame.line() != line
        || cached.frame.methodName() != methodName
        || cached.frame.className() != className
        || cached.frame.fileName() != fileName) {
      CodeFrame frame = new CodeFrame(className, methodName, fileName, line);
      cached = new Singleton(frame, List.of(frame));
      SINGLETONS[index] = cached;
    }
    return cached.list;
  }

  /**
   * Keeps the innermost {@link SiteCapture#MAX_FRAME_COUNT} frames. No argument may change later.
   */
  public static List<CodeFrame> concatenateFrames(List<CodeFrame> inner, List<CodeFrame> outer) {
    if (inner.isEmpty() || outer.isEmpty()) {
      return inner.isEmpty() ? outer : inner;
    }
    int index =
        (31 * System.identityHashCode(inner) + System.identityHashCode(outer)) & (CACHE_SIZE - 1);
    Concatenation cached = CONCATENATIONS[index];
    if (cached == null || cached.inner != inner || cached.outer != outer) {
      CodeFrame[] joined =
          new CodeFrame[Math.min(SiteCapture.MAX_FRAME_COUNT, inner.size() + outer.size())];
      for (int depth = 0; depth < joined.length; depth++) {
        joined[depth] = depth < inner.size() ? inner.get(depth) : outer.get(depth - inner.size());
      }
      cached = new Concatenation(inner, outer, List.of(joined));
      CONCATENATIONS[index] = cached;
    }
    return cached.list;
  }
}
