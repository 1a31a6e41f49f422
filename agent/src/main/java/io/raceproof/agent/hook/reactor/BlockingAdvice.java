package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.context.AwaitedWork;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import reactor.util.context.Context;

/** Makes {@code block()} join the calls that its subscription made. */
final class BlockingAdvice {
  private static final String SUBSCRIBER = "reactor.core.publisher.BlockingSingleSubscriber";
  private static final String OPTIONAL_SUBSCRIBER =
      "reactor.core.publisher.BlockingOptionalMonoSubscriber";

  /** Operators ask for the context on any thread. */
  private static final WeakIdentityMap<Object, AwaitedWork> AWAITED = new WeakIdentityMap<>();

  private BlockingAdvice() {}

  @After(
      type = {SUBSCRIBER, OPTIONAL_SUBSCRIBER},
      method = "<init>")
  static void attachWork(@This Object subscriber) {
    if (Tracer.getCurrentTask() != null) {
      AWAITED.put(subscriber, new AwaitedWork());
    }
  }

  /** Where a version inherits this method, its calls stay unjoined. */
  @After(
      type = {SUBSCRIBER, OPTIONAL_SUBSCRIBER},
      method = "currentContext()",
      optional = true)
  static Context addWork(@This Object subscriber, @Return Context context) {
    AwaitedWork work = AWAITED.get(subscriber);
    return work != null ? context.put(AwaitedWork.class, work) : context;
  }

  @After(
      type = {SUBSCRIBER, OPTIONAL_SUBSCRIBER},
      method = "blockingGet(")
  static void joinWork(@This CountDownLatch subscriber, @Thrown @Nullable Throwable failure) {
    AwaitedWork work = AWAITED.remove(subscriber);
    if (work != null && subscriber.getCount() == 0) {
      Tracer.join(work);
    }
  }
}
