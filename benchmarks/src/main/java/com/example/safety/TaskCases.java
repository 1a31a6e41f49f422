package com.example.safety;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RecursiveTask;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Threads, pools, queues and latches. */
@SuppressWarnings("FutureReturnValueIgnored")
final class TaskCases {
  static final List<Case> ALL =
      List.of(
          new Case("submitting-thread", 1_000_000, TaskCases::submitFromThread),
          new Case("bounded-queue", 3_000_000, TaskCases::passThroughQueue),
          new Case("latch", 20_000, TaskCases::awaitLatch),
          new Case("drained-queue", 300_000, TaskCases::drainQueue),
          new Case("queue-backlog", 500_000, TaskCases::fillQueue),
          new Case("short-lived-queues", 100_000, TaskCases::abandonQueues),
          new Case("pool-backlog", 300_000, TaskCases::fillPool),
          new Case("rejected-tasks", 100_000, TaskCases::rejectTasks),
          new Case("cancelled-timeouts", 200_000, TaskCases::cancelTimeouts),
          new Case("short-threads", 500, TaskCases::startThreads),
          new Case("fork-join", 200_000, TaskCases::countRecursively),
          new Case("parallel-streams", 5000, TaskCases::sumInParallel),
          new Case("clock-readings", 3_000_000, TaskCases::readClock),
          new Case("priority-pool", 1, TaskCases::orderByPriority),
          new Case("queued-future", 1, TaskCases::inspectQueuedFuture));

  private TaskCases() {}

  private static Object submitFromThread(Environment environment, int size) throws Exception {
    Semaphore permits = new Semaphore(1000);
    Thread thread =
        new Thread(
            () -> {
              for (int index = 0; index < size; index++) {
                permits.acquireUninterruptibly();
                environment.pool.execute(() -> permits.release());
              }
              environment.measureHeap();
            });
    thread.start();
    thread.join();
    permits.acquire(1000);
    return permits.availablePermits();
  }

  private static Object passThroughQueue(Environment environment, int size) throws Exception {
    BlockingQueue<Long> queue = new ArrayBlockingQueue<>(1000);
    Future<Long> consumer =
        environment.pool.submit(
            () -> {
              long sum = 0;
              for (int index = 0; index < size; index++) {
                sum += queue.take();
              }
              return sum;
            });
    for (int index = 0; index < size; index++) {
      queue.put((long) index);
    }
    environment.measureHeap();
    return consumer.get();
  }

  private static Object awaitLatch(Environment environment, int size) throws Exception {
    CountDownLatch latch = new CountDownLatch(size);
    for (int index = 0; index < size; index++) {
      environment.pool.execute(() -> latch.countDown());
    }
    latch.await();
    return latch.getCount();
  }

  private static Object drainQueue(Environment environment, int size) throws Exception {
    BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
    int drainedCount = 0;
    for (int index = 0; index < size; index++) {
      queue.add(index % 100);
      drainedCount += queue.drainTo(new ArrayList<>());
    }
    environment.measureHeap();
    return drainedCount + queue.size();
  }

  private static Object fillQueue(Environment environment, int size) throws Exception {
    BlockingQueue<Long> queue = new LinkedBlockingQueue<>();
    for (int index = 0; index < size; index++) {
      queue.add((long) index);
    }
    environment.measureHeap();
    return queue.size();
  }

  private static Object abandonQueues(Environment environment, int size) throws Exception {
    int count = 0;
    for (int index = 0; index < size; index++) {
      BlockingQueue<String> queue = new ArrayBlockingQueue<>(1);
      queue.add("reply");
      count += queue.size();
    }
    environment.measureHeap();
    return count;
  }

  private static Object fillPool(Environment environment, int size) throws Exception {
    ThreadPoolExecutor pool = createBlockedPool(new LinkedBlockingQueue<>());
    for (int index = 0; index < size; index++) {
      pool.submit(() -> {});
    }
    environment.measureHeap();
    return pool.shutdownNow().size();
  }

  private static Object rejectTasks(Environment environment, int size) throws Exception {
    ThreadPoolExecutor pool = createBlockedPool(new ArrayBlockingQueue<>(1));
    Runnable task = () -> {};
    AtomicInteger sameCount = new AtomicInteger();
    pool.setRejectedExecutionHandler(
        (rejected, executor) -> sameCount.addAndGet(rejected == task ? 1 : 0));
    for (int index = 0; index < size; index++) {
      pool.execute(task);
    }
    return List.of(sameCount, pool.shutdownNow().get(0) == task);
  }

  private static Object cancelTimeouts(Environment environment, int size) throws Exception {
    ScheduledThreadPoolExecutor scheduler = new ScheduledThreadPoolExecutor(1);
    scheduler.setRemoveOnCancelPolicy(true);
    for (int index = 0; index < size; index++) {
      scheduler.schedule(() -> {}, 30, TimeUnit.SECONDS).cancel(false);
    }
    environment.measureHeap();
    return scheduler.shutdownNow().size();
  }

  private static Object startThreads(Environment environment, int size) throws Exception {
    AtomicInteger runCount = new AtomicInteger();
    for (int index = 0; index < size; index++) {
      Thread thread = new Thread(() -> runCount.incrementAndGet());
      thread.start();
      thread.join();
    }
    return runCount;
  }

  private static Object countRecursively(Environment environment, int size) throws Exception {
    return ForkJoinPool.commonPool().invoke(new LeafCount(size));
  }

  private static Object sumInParallel(Environment environment, int size) throws Exception {
    long sum = 0;
    for (int index = 0; index < size; index++) {
      sum += IntStream.range(0, 1000).parallel().sum();
    }
    return sum;
  }

  private static Object readClock(Environment environment, int size) throws Exception {
    long startNanos = System.nanoTime();
    int count = 0;
    for (int index = 0; index < size; index++) {
      count += System.nanoTime() - startNanos >= 0 ? 1 : 0;
    }
    environment.measureHeap();
    return count;
  }

  private static Object orderByPriority(Environment environment, int size) throws Exception {
    ThreadPoolExecutor pool = createBlockedPool(new PriorityBlockingQueue<>());
    Runnable removed = new PriorityTask(3);
    List.of(new PriorityTask(2), removed, new PriorityTask(1)).forEach(pool::execute);
    return List.of(pool.remove(removed), pool.shutdownNow());
  }

  private static Object inspectQueuedFuture(Environment environment, int size) throws Exception {
    ThreadPoolExecutor pool = createBlockedPool(new LinkedBlockingQueue<>());
    Future<?> future = pool.submit(new PriorityTask(1));
    return List.of(
        future.getClass(),
        future.toString().replaceAll("@\\w+", ""),
        pool.shutdownNow().get(0) == future);
  }

  private static ThreadPoolExecutor createBlockedPool(BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, queue);
    pool.submit(
        () -> {
          new Semaphore(0).acquire();
          return 0;
        });
    return pool;
  }

  private record PriorityTask(int priority) implements Runnable, Comparable<PriorityTask> {
    @Override
    public void run() {}

    @Override
    public int compareTo(PriorityTask other) {
      return Integer.compare(priority, other.priority);
    }
  }

  private static final class LeafCount extends RecursiveTask<Integer> {
    private static final long serialVersionUID = 1;
    private final int size;

    LeafCount(int size) {
      this.size = size;
    }

    @Override
    protected Integer compute() {
      if (size == 1) {
        return 1;
      }
      LeafCount left = new LeafCount(size / 2);
      left.fork();
      return new LeafCount(size - size / 2).compute() + left.join();
    }
  }
}
