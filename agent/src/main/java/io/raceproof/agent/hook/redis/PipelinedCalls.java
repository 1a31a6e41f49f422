package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.codec.Bytes;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * The latest calls of each thread that have no reply yet. A probe overtakes them, so it cannot show
 * the state of their keys before the thread's next command.
 */
final class PipelinedCalls {
  /** Also limits how often one pipeline waits for a probe. */
  private static final int MAX_CALL_COUNT = 8;

  private static final ThreadLocal<Deque<WeakReference<CommandCall>>> CALLS =
      ThreadLocal.withInitial(() -> new ArrayDeque<>(2));

  private PipelinedCalls() {}

  static void addCall(CommandCall call) {
    Deque<WeakReference<CommandCall>> calls = CALLS.get();
    while (!calls.isEmpty() && (calls.size() >= MAX_CALL_COUNT || hasEnded(calls.getFirst()))) {
      calls.removeFirst();
    }
    calls.addLast(new WeakReference<>(call));
  }

  /** Whether a command that this thread has issued may still change one of {@code keys}. */
  static boolean mayChangeKeys(List<Bytes> keys) {
    int pendingCount = 0;
    for (WeakReference<CommandCall> reference : CALLS.get()) {
      CommandCall call = reference.get();
      if (call != null
          && !call.hasEnded()
          && (++pendingCount == MAX_CALL_COUNT || !Collections.disjoint(call.listKeys(), keys))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasEnded(WeakReference<CommandCall> reference) {
    CommandCall call = reference.get();
    return call == null || call.hasEnded();
  }
}
