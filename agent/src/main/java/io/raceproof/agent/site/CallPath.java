package io.raceproof.agent.site;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.CodeFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash of the woven application frames of one task, up to one invocation. Woven code maintains
 * it, so that reading it costs no stack walk. Confined to the task's thread.
 */
public class CallPath {
  /** Stands for the library code that calls the outermost woven method. */
  protected static final long ROOT_METHOD_ID = 0;

  private final long invocationHash;
  private int line;

  /** Tells apart the proxies whose interceptors run after their targets have returned. */
  private long returnedCalleeHash;

  protected CallPath(@Nullable CallPath caller, long methodId) {
    invocationHash = (caller == null ? 0 : caller.getHash()) + methodId;
  }

  /** Overloads share an id, as they do in a site's frames. */
  public static long computeMethodId(String className, String methodName) {
    return Hashing.combineHashes(Hashing.hashText(className), Hashing.hashText(methodName));
  }

  /** Returns the hash that a stack has if all its application {@code frames} are woven. */
  static long computeHash(List<CodeFrame> frames) {
    long hash = new CallPath(null, ROOT_METHOD_ID).getHash();
    for (int index = frames.size() - 1; index >= 0; index--) {
      CodeFrame frame = frames.get(index);
      hash =
          Hashing.combineHashes(
              hash + computeMethodId(frame.className(), frame.methodName()), frame.line());
    }
    return hash;
  }

  /** Runs before each call that the invocation makes. */
  public final void beginCall(int sourceLine) {
    line = sourceLine;
    returnedCalleeHash = 0;
  }

  protected final void endCall(CallPath callee) {
    returnedCalleeHash = callee.invocationHash;
  }

  final long getHash() {
    return Hashing.combineHashes(invocationHash, line);
  }

  final long getReturnedCalleeHash() {
    return returnedCalleeHash;
  }
}
