package io.raceproof.agent.context;

import io.raceproof.agent.site.CallPath;
import org.jspecify.annotations.Nullable;

/** One running invocation of a woven application method. Confined to its thread. */
public final class Invocation extends CallPath {
  /** Shared by all threads; nothing reads its state. */
  private static final Invocation UNTRACKED = new Invocation(null, null, ROOT_METHOD_ID);

  private final @Nullable Activation activation;
  private final @Nullable Invocation caller;

  private Invocation(@Nullable Activation activation, @Nullable Invocation caller, long methodId) {
    super(caller, methodId);
    this.activation = activation;
    this.caller = caller;
  }

  public static Invocation enterMethod(long methodId) {
    Activation top = ThreadContext.peekTop();
    if (!top.tracksInvocations) {
      return UNTRACKED;
    }
    if (top.invocation == null) {
      // The root notes the outermost method's return, after which its proxy may commit.
      top.invocation = new Invocation(top, null, ROOT_METHOD_ID);
    }
    Invocation invocation = new Invocation(top, top.invocation, methodId);
    top.invocation = invocation;
    return invocation;
  }

  /** Runs when the method returns or throws. Idempotent. */
  public void exitMethod() {
    if (activation != null) {
      activation.invocation = caller;
    }
    if (caller != null) {
      caller.endCall(this);
    }
  }
}
