package io.raceproof.benchmarks.queue;

import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.server.rpc.ControlClient;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The threads of all stand-ins, and what they have counted. Thread-safe. */
final class PeakLoad implements AutoCloseable {
  private final ExecutorService threads =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("stand-in", task));
  private final Map<String, Long> counts = new ConcurrentHashMap<>();

  /** By the index of each planted bug without a lease, when its window was decided. */
  private final Map<Long, Long> plantedNanos = new ConcurrentHashMap<>();

  private final Queue<Long> leaseDelayMillis = new ConcurrentLinkedQueue<>();

  interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** Returns a proxy that counts its calls by method, and those that fail. */
  <T> T createProxy(ControlClient client, Class<T> type) {
    T target = client.createProxy(type, Duration.ZERO);
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              addCount(method.getName(), 1);
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                addCount("failures", 1);
                throw e.getCause();
              }
            }));
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }

  void recordPlanting(long index) {
    plantedNanos.put(index, System.nanoTime());
  }

  void recordLease(long index) {
    Long startNanos = plantedNanos.remove(index);
    if (startNanos != null) {
      leaseDelayMillis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
  }

  /** Returns the longest wait of a planted bug since the last call, even if it still waits. */
  long takeMaxLeaseDelayMillis() {
    long maxMillis = 0;
    for (Long millis; (millis = leaseDelayMillis.poll()) != null; ) {
      maxMillis = Math.max(maxMillis, millis);
    }
    long nowNanos = System.nanoTime();
    return plantedNanos.values().stream()
        .mapToLong(startNanos -> TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos))
        .reduce(maxMillis, Math::max);
  }

  /** Runs {@code task} after each {@code pauseMillis}, whether or not its last run has failed. */
  void repeatTask(long pauseMillis, Task task) {
    startTask(
        () -> {
          Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis + 1));
          while (!threads.isShutdown()) {
            long delayMillis = pauseMillis;
            try {
              task.run();
            } catch (IOException counted) {
              delayMillis = Math.max(pauseMillis, 500);
            }
            Thread.sleep(delayMillis);
          }
        });
  }

  /** Repeats {@code task} until it succeeds. */
  void completeTask(Task task) throws InterruptedException {
    while (!threads.isShutdown()) {
      try {
        task.run();
        return;
      } catch (IOException counted) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(500, 2000));
      }
    }
  }

  void startTask(Task task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            if (!threads.isShutdown()) {
              addCount("failures", 1);
              System.err.println("bench: a stand-in failed: " + e);
            }
          }
        });
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
