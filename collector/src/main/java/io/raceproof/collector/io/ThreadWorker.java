package io.raceproof.collector.io;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.raceproof.collector.ingest.DecayingRatio;
import io.raceproof.collector.platform.Scheduler;
import io.raceproof.collector.platform.Worker;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link Worker} with its own thread. Thread-safe. */
public final class ThreadWorker implements Worker, AutoCloseable {
  private static final long STOP_TIMEOUT_SECONDS = 5;

  private static final long CPU_SHARE_MEMORY_MICROS = 2_000_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ExecutorService executor;
  private final Scheduler scheduler;
  private final DecayingRatio recentCpuTime = new DecayingRatio(CPU_SHARE_MEMORY_MICROS);
  private long measuredAtMicros;
  private volatile double cpuShare;

  /** Creates a worker that passes results to {@code scheduler}, which must be thread-safe. */
  public ThreadWorker(String threadName, Scheduler scheduler) {
    this.executor = Executors.newSingleThreadExecutor(new DefaultThreadFactory(threadName, true));
    this.scheduler = scheduler;
  }

  @Override
  public <T> void submitTask(
      Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    executor.execute(
        () -> {
          try {
            T result = measureTask(task);
            scheduler.scheduleTask(0, () -> onSuccess.accept(result));
          } catch (Exception e) {
            scheduler.scheduleTask(0, () -> onFailure.accept(e));
          } catch (Error e) {
            scheduler.scheduleTask(0, () -> onFailure.accept(new ExecutionException(e)));
          }
        });
  }

  @Override
  public double getCpuShare() {
    return cpuShare;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    try {
      executor.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T measureTask(Callable<T> task) throws Exception {
    long startMicros = scheduler.getMonotonicMicros();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    T result = task.call();
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    long endMicros = scheduler.getMonotonicMicros();
    recentCpuTime.decayTerms(endMicros - measuredAtMicros);
    recentCpuTime.addTerms(cpuNanos / 1e3, endMicros - startMicros);
    measuredAtMicros = endMicros;
    cpuShare = recentCpuTime.getRatio();
    return result;
  }
}
