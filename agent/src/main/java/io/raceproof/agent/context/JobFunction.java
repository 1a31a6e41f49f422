package io.raceproof.agent.context;

import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * As {@link JobRunnable}, for the function of a future. It calls the interface of {@code function}
 * through which it is invoked. Only the JDK ever sees it.
 */
@SuppressWarnings({"unchecked", "FunctionalInterfaceClash"})
public record JobFunction(String name, Object function)
    implements Runnable, Callable<@Nullable Object>, Supplier<@Nullable Object> {
  @Override
  public void run() {
    Tracer.runJob(name, (Runnable) function);
  }

  @Override
  public @Nullable Object call() throws Exception {
    return callJob((Callable<Object>) function);
  }

  @Override
  public @Nullable Object get() {
    return callJob(((Supplier<Object>) function)::get);
  }

  @Override
  public String toString() {
    return function.toString();
  }

  /** Rethrows the checked exceptions of {@code body} unwrapped. */
  private @Nullable Object callJob(Callable<Object> body) {
    Object[] result = new Object[1];
    Tracer.runJob(
        name,
        () -> {
          try {
            result[0] = body.call();
          } catch (Exception failure) {
            JobFunction.<RuntimeException>throwUnchecked(failure);
          }
        });
    return result[0];
  }

  private static <X extends Exception> void throwUnchecked(Exception failure) throws X {
    throw (X) failure;
  }
}
