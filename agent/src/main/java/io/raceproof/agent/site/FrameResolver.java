package io.raceproof.agent.site;

import io.raceproof.agent.memory.BoundedCache;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.CodeFrame;
import java.util.Objects;

/**
 * Converts stack frames. HotSpot reports no file or line for a method that was running when its
 * class was retransformed, so such a frame gets those that it had before. Thread-safe.
 */
final class FrameResolver {
  /** {@link StackWalker.StackFrame#getDescriptor} needs the option. */
  static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final long FRAME_BYTES = 56;
  private static final BoundedCache<Long, CodeFrame> SAVED_FRAMES = new BoundedCache<>();

  private FrameResolver() {}

  static CodeFrame resolveFrame(StackWalker.StackFrame frame) {
    int lineNumber = frame.getLineNumber();
    CodeFrame saved = lineNumber < 0 ? SAVED_FRAMES.get(hashLocation(frame)) : null;
    return saved != null
        ? saved
        : new CodeFrame(
            frame.getClassName(),
            frame.getMethodName(),
            Objects.requireNonNullElse(frame.getFileName(), ""),
            Math.max(0, lineNumber));
  }

  /** As {@link #resolveFrame}, and keeps the result for after a retransformation. */
  static CodeFrame saveFrame(StackWalker.StackFrame frame) {
    CodeFrame resolved = resolveFrame(frame);
    return frame.getLineNumber() < 0
        ? resolved
        : SAVED_FRAMES.put(hashLocation(frame), resolved, FRAME_BYTES);
  }

  private static long hashLocation(StackWalker.StackFrame frame) {
    return Hashing.combineHashes(
        Hashing.hashText(
            frame.getClassName() + "." + frame.getMethodName() + frame.getDescriptor()),
        frame.getByteCodeIndex());
  }
}
