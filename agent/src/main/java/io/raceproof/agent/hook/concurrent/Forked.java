package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Joins;
import io.raceproof.agent.context.Loops;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.CodeOwner;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinTask;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an application's function as a forked task. It implements every functional interface that
 * futures accept, and calls the one through which it is invoked. Only executors and futures see it.
 */
@SuppressWarnings({"unchecked", "FunctionalInterfaceClash"})
public class Forked {
  /** The JDK's HTTP client composes with it a number of times that depends on timing. */
  private static final Class<?> IDENTITY_TYPE = Function.identity().getClass();

  private static final ClassLoader PLATFORM_LOADER = ClassLoader.getPlatformClassLoader();

  final Object function;
  private final @Nullable Stage stage;

  private Forked(Object function, @Nullable Stage stage) {
    this.function = function;
    this.stage = stage;
  }

  /** Forks the current task for {@code function}, unless that is a library's internal work. */
  public static @Nullable Task forkFor(@Nullable Object function) {
    return Tracer.mayFork()
            && function != null
            && findPropagated(function) != null
            && !isNextPass(function)
        ? Tracer.forkCurrentTask()
        : null;
  }

  /** An implicit job that submits itself again is a loop, each of whose passes is a trace. */
  private static boolean isNextPass(Object function) {
    return Loops.isInsideImplicitJob()
        && !(function instanceof ForkJoinTask)
        && ScheduledJobs.isRunning(function);
  }

  /** Returns the submitted object inside {@code function}, or null if it is a library's work. */
  static @Nullable Object findPropagated(Object function) {
    // A shortcut for the tasks of the JDK's HTTP client and server.
    if (function.getClass().getClassLoader() == PLATFORM_LOADER) {
      return null;
    }
    Object submitted = Wrappers.unwrapFunction(function);
    return isPropagated(submitted.getClass()) ? submitted : null;
  }

  static boolean isPropagated(Class<?> type) {
    if (type.getClassLoader() == null) {
      // The results of Function.andThen and Executors.callable stand for application code.
      return (type.getName().startsWith("java.util.function.") && type != IDENTITY_TYPE)
          || type.getName().endsWith("$RunnableAdapter");
    }
    return CodeOwner.classify(type) != CodeOwner.INFRASTRUCTURE;
  }

  /** Returns {@code function} itself if there is nothing to fork. */
  public static Object wrapUnary(Object function, Object... sources) {
    Task task = forkFor(function);
    return task == null ? function : new Unary(function, new Stage(task, sources));
  }

  static Object wrapBinary(Object function, Object... sources) {
    Task task = forkFor(function);
    return task == null ? function : new Binary(function, new Stage(task, sources));
  }

  /** Returns a runnable that runs as {@code task}, or outside any trace if that is null. */
  public static Runnable bind(Runnable body, @Nullable Task task) {
    return new Unary(body, task == null ? null : new Stage(task));
  }

  /** Makes a wait on {@code future} join {@code function}, if that was wrapped. */
  public static void attach(Object future, Object function) {
    if (function instanceof Forked forked && forked.stage != null) {
      Joins.attach(future, forked.stage);
    }
  }

  /** Returns the task of {@code function}, if that was wrapped. */
  static @Nullable Task findTask(Object function) {
    return function instanceof Forked forked && forked.stage != null
        ? forked.stage.getTask()
        : null;
  }

  /** A future's description includes its function's. */
  @Override
  public final String toString() {
    return function.toString();
  }

  final Activation enter() {
    return stage == null ? Tracer.activateWorker(null) : stage.enter();
  }

  final void exit(Activation activation, @Nullable Object result) {
    activation.close();
    if (stage != null) {
      stage.exit(result);
    }
  }

  /** Wraps a function of no or one argument. */
  static final class Unary extends Forked
      implements Runnable,
          Callable<Object>,
          Supplier<Object>,
          Consumer<Object>,
          Function<Object, Object> {
    Unary(Object function, @Nullable Stage stage) {
      super(function, stage);
    }

    @Override
    public void run() {
      Activation activation = enter();
      try {
        ((Runnable) function).run();
      } finally {
        exit(activation, null);
      }
    }

    @Override
    public Object call() throws Exception {
      Activation activation = enter();
      try {
        return ((Callable<Object>) function).call();
      } finally {
        exit(activation, null);
      }
    }

    @Override
    public Object get() {
      Activation activation = enter();
      try {
        return ((Supplier<Object>) function).get();
      } finally {
        exit(activation, null);
      }
    }

    @Override
    public void accept(Object argument) {
      Activation activation = enter();
      try {
        ((Consumer<Object>) function).accept(argument);
      } finally {
        exit(activation, null);
      }
    }

    @Override
    public Object apply(Object argument) {
      Activation activation = enter();
      Object result = null;
      try {
        result = ((Function<Object, Object>) function).apply(argument);
        return result;
      } finally {
        exit(activation, result);
      }
    }
  }

  /** Wraps a function of two arguments. */
  static final class Binary extends Forked
      implements BiConsumer<Object, Object>, BiFunction<Object, Object, Object> {
    Binary(Object function, Stage stage) {
      super(function, stage);
    }

    @Override
    public void accept(Object first, Object second) {
      Activation activation = enter();
      try {
        ((BiConsumer<Object, Object>) function).accept(first, second);
      } finally {
        exit(activation, null);
      }
    }

    @Override
    public Object apply(Object first, Object second) {
      Activation activation = enter();
      try {
        return ((BiFunction<Object, Object, Object>) function).apply(first, second);
      } finally {
        exit(activation, null);
      }
    }
  }
}
