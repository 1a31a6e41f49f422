package shop;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Concurrency within one request. The serial control runs each task on its caller's thread. */
public final class Tasks {
  private static final Executor POOL =
      Boolean.parseBoolean(System.getenv("SHOP_SERIAL"))
          ? Runnable::run
          : Executors.newCachedThreadPool();

  private Tasks() {}

  public static Future<?> startTask(Context context, Flow.Action action) {
    return startTask(POOL, context, action);
  }

  public static Future<?> startTask(Executor executor, Context context, Flow.Action action) {
    Context copy =
        new Context(context.flow, new Context.Input(context.id, context.user, context.amount));
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              action.run(copy);
              return null;
            });
    executor.execute(task);
    return task;
  }

  public static void callInParallel(Context context, String firstOperation, String secondOperation)
      throws Exception {
    Future<?> first = startTask(context, c -> c.callService(firstOperation));
    startTask(context, c -> c.callService(secondOperation)).get();
    first.get();
  }

  /** Calls {@code operation} again if its first attempt exceeds {@code timeoutMillis}. */
  public static void callWithRetry(Context context, String operation, long timeoutMillis)
      throws Exception {
    try {
      startTask(context, c -> c.callService(operation)).get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      context.callService(operation);
    }
  }
}
