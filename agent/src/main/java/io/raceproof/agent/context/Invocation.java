package io.raceproof.agent.context;

import io.raceproof.agent.site.CallPath;
import org.jspecify.annotations.Nullable;

/** One running invocation of a woven application method. Confined to its thread. */
public final class Invocation extends CallPath {
  private final Activation activation;
  private final @Nullable Invocation caller;

  private Invocation(Activation activation, long methodId) {
    super(activation.invocation, methodId);
    this.activation = activation;
    caller = activation.invocation;
  }

  public static Invocation enterMethod(long methodId) {
    Activation top = ThreadContext.getCurrent().top;
    if (top.invocation == null) {
      // The root notes the outermost method's return, after which its proxy may commit.
      top.invocation = new Invocation(top, ROOT_METHOD_ID);
    }
    Invocation invocation = new Invocation(top, methodId);
    top.invocation = invocation;
    return invocation;
  }

  /** Runs when the method returns or throws. Idempotent. */
  public void exitMethod() {
    activation.invocation = caller;
    if (caller != null) {
      caller.endCall(this);
    }
  }
}
