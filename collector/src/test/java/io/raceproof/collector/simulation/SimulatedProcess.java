package io.raceproof.collector.simulation;

import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One incarnation of a process, with its own clock. It can be paused and killed. */
final class SimulatedProcess implements Scheduler {
  private final EventQueue queue;
  private final Deque<Runnable> deferredTasks = new ArrayDeque<>();
  private long clockOffsetMicros;

  // The cost of each clock reading in the running task of a computing worker, and their sum.
  private long stepMicros;
  private long computedMicros;

  /** Returns the cost of the running task's work so far, besides its clock readings. */
  private LongSupplier workMicros = () -> 0;

  private boolean alive = true;
  private boolean paused;
  private boolean busy;

  SimulatedProcess(EventQueue queue) {
    this.queue = queue;
  }

  @Override
  public long getWallMicros() {
    return queue.getNowMicros() + clockOffsetMicros;
  }

  @Override
  public long getMonotonicMicros() {
    computedMicros += stepMicros;
    return queue.getNowMicros() - EventQueue.START_MICROS + computedMicros + workMicros.getAsLong();
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    queue.scheduleTask(delayMicros, () -> runTask(task));
  }

  void runTask(Runnable task) {
    if (alive && (paused || busy)) {
      deferredTasks.add(task);
    } else if (alive) {
      task.run();
    }
  }

  /**
   * Returns a worker whose tasks each take {@code durations}, with their effect halfway through,
   * and then {@code effectDurations}.
   */
  Worker createWorker(LongSupplier durations, LongSupplier effectDurations) {
    return new Worker() {
      private long idleMicros;

      @Override
      public <T> void submitTask(
          Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        long halfMicros = durations.getAsLong() / 2;
        idleMicros = Math.max(idleMicros, queue.getNowMicros()) + 2 * halfMicros;
        scheduleTask(
            idleMicros - halfMicros - queue.getNowMicros(),
            () -> {
              try {
                T result = task.call();
                scheduleTask(
                    halfMicros + effectDurations.getAsLong(), () -> onSuccess.accept(result));
              } catch (IOException e) {
                scheduleTask(halfMicros, () -> onFailure.accept(e));
              } catch (Exception e) {
                throw new IllegalStateException("a worker task failed", e);
              }
            });
      }
    };
  }

  /**
   * Returns a worker whose tasks compute for {@code stepCosts} between two readings of the clock,
   * and for {@code unitCosts} whenever {@code unitCounts} rises by one.
   */
  Worker createComputingWorker(
      LongSupplier stepCosts, LongSupplier unitCosts, LongSupplier unitCounts) {
    Worker instant =
        createWorker(
            () -> 0,
            () -> {
              long micros = Math.max(0, computedMicros) + workMicros.getAsLong();
              workMicros = () -> 0;
              stepMicros = 0;
              computedMicros = 0;
              return micros;
            });
    Deque<Runnable> waiting = new ArrayDeque<>();
    return new Worker() {
      @Override
      public <T> void submitTask(
          Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        waiting.add(
            () ->
                instant.submitTask(
                    () -> {
                      stepMicros = stepCosts.getAsLong();
                      computedMicros = -stepMicros;
                      long startCount = unitCounts.getAsLong();
                      workMicros =
                          () -> (unitCounts.getAsLong() - startCount) * unitCosts.getAsLong();
                      return task.call();
                    },
                    result -> {
                      waiting.remove();
                      Optional.ofNullable(waiting.peek()).ifPresent(Runnable::run);
                      onSuccess.accept(result);
                    },
                    onFailure));
        if (waiting.size() == 1) {
          waiting.element().run();
        }
      }
    };
  }

  void setClockOffset(long micros) {
    clockOffsetMicros = micros;
  }

  void setPaused(boolean value) {
    paused = value;
    runDeferredTasks();
  }

  /** Delays all further tasks, as if the current one computed for {@code durationMicros}. */
  void consumeCpu(long durationMicros) {
    if (durationMicros > 0) {
      busy = true;
      queue.scheduleTask(
          durationMicros,
          () -> {
            busy = false;
            runDeferredTasks();
          });
    }
  }

  private void runDeferredTasks() {
    while (!paused && !busy && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }

  void killProcess() {
    alive = false;
  }

  boolean isAlive() {
    return alive;
  }
}
