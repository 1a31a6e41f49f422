package com.example.jdk;

import com.example.jdk.jobs.NarrowingQueue;
import com.google.common.util.concurrent.AbstractScheduledService;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Random;
import java.util.Timer;
import java.util.TimerTask;
import java.util.UUID;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RecursiveAction;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.TransferQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Each endpoint uses one concurrency idiom. It marks points of its execution by calling {@code
 * /mark/NAME} on itself.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "JavaUtilDate"})
public final class ConcurrencyApp {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpClient client = HttpClient.newHttpClient();
  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(1);
  private final LinkedBlockingQueue<String> queue = new LinkedBlockingQueue<>();

  private interface Action {
    void run() throws Exception;
  }

  private static final class DueWork implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return 0;
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(0, other.getDelay(TimeUnit.NANOSECONDS));
    }
  }

  @SuppressWarnings("serial")
  private static class WorkQueue extends LinkedBlockingQueue<String> {
    void addWork() {
      super.add("");
    }

    void putWork() throws InterruptedException {
      super.put("");
    }

    void takeWork() throws InterruptedException {
      super.take();
    }
  }

  @SuppressWarnings("serial")
  private static final class OverridingQueue extends WorkQueue {
    @Override
    public void put(String element) {
      offer(element);
    }

    @Override
    public String take() throws InterruptedException {
      return super.take();
    }
  }

  /** Has a method of {@link BlockingQueue} without implementing that interface. */
  @SuppressWarnings("serial")
  private static final class NonBlockingQueue<E> extends ConcurrentLinkedQueue<E> {
    void put(E element) {
      add(element);
    }
  }

  private ConcurrencyApp() throws IOException {}

  public static void main(String[] arguments) throws IOException {
    ConcurrencyApp app = new ConcurrencyApp();
    app.addJoinedIdioms();
    app.addUnjoinedIdioms();
    app.addQueueIdioms();
    app.addPublisherIdioms();
    app.addJobs();
    app.addWaitingLoops();
    app.addReschedulingJobs();
    app.server.createContext("/mark", exchange -> respond(exchange, "marked"));
    app.server.createContext("/values", exchange -> respond(exchange, consumeValues()));
    app.server.createContext("/silent", exchange -> {});
    app.server.setExecutor(Executors.newCachedThreadPool());
    app.server.start();
    System.out.println("port " + app.server.getAddress().getPort());
  }

  private void addPublisherIdioms() {
    addIdiom(
        "publisher-consume",
        () -> {
          SubmissionPublisher<String> publisher = new SubmissionPublisher<>(pool, 1);
          CompletableFuture<Void> consumed = publisher.consume(this::mark);
          List.of("first", "second", "third", "inner").forEach(publisher::submit);
          publisher.close();
          consumed.get();
        });
    addIdiom(
        "publisher-error",
        () -> {
          SubmissionPublisher<String> publisher = new SubmissionPublisher<>(Runnable::run, 1);
          CompletableFuture<Void> consumed = publisher.consume(this::mark);
          publisher.submit("inner");
          publisher.closeExceptionally(new IllegalStateException());
          consumed.exceptionally(failure -> null).get();
        });
    SubmissionPublisher<String> shared = new SubmissionPublisher<>();
    shared.consume(this::mark);
    addIdiom("publisher-shared", () -> shared.submit("inner"));
  }

  private void addJoinedIdioms() {
    Runnable inner = () -> mark("inner");
    addIdiom(
        "queue-inaccessible-element",
        () -> {
          NarrowingQueue jobs = new NarrowingQueue();
          jobs.addJob(inner);
          Runnable job = jobs.poll();
          job.run();
        });
    DefaultEventExecutorGroup netty = new DefaultEventExecutorGroup(1);
    addIdiom("netty-get", () -> netty.submit(inner).get());
    addIdiom("netty-sync", () -> netty.submit(inner).sync());
    addIdiom("netty-execute", () -> netty.execute(inner));
    addIdiom("submit", () -> pool.submit(inner).get());
    addIdiom("invoke-all", () -> pool.invokeAll(List.of(Executors.callable(inner))));
    addIdiom("run-async", () -> CompletableFuture.runAsync(inner).join());
    addIdiom(
        "all-of", () -> CompletableFuture.allOf(markAsync("inner"), markAsync("sibling")).join());
    addIdiom(
        "combine",
        () -> markAsync("sibling").thenCombine(markAsync("inner"), (first, second) -> "").get());
    addIdiom(
        "compose",
        () ->
            markAsync("first")
                .thenCompose(first -> markAsync("inner"))
                .thenApply(HttpResponse::body)
                .join());
    addIdiom(
        "delayed-executor",
        () ->
            CompletableFuture.runAsync(
                    inner, CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS))
                .join());
    addIdiom("schedule", () -> scheduler.schedule(inner, 1, TimeUnit.MILLISECONDS).get());
    addIdiom("fork-join", () -> ForkJoinPool.commonPool().submit(inner).join());
    addIdiom(
        "recursive",
        () ->
            new RecursiveAction() {
              @Override
              protected void compute() {
                inner.run();
              }
            }.fork().join());
    addIdiom(
        "thread",
        () -> {
          Thread thread = new Thread(inner);
          thread.start();
          thread.join();
        });
    addIdiom(
        "latch",
        () -> {
          CountDownLatch latch = new CountDownLatch(1);
          pool.execute(
              () -> {
                inner.run();
                latch.countDown();
              });
          latch.await();
        });
    addIdiom(
        "complete",
        () -> {
          CompletableFuture<String> result = new CompletableFuture<>();
          pool.execute(
              () -> {
                inner.run();
                result.complete("");
              });
          result.join();
        });
    addIdiom(
        "virtual-thread",
        () ->
            ((Thread)
                    Thread.class
                        .getMethod("startVirtualThread", Runnable.class)
                        .invoke(null, inner))
                .join());
    addIdiom(
        "virtual-executor",
        () ->
            ((ExecutorService)
                    Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null))
                .submit(inner)
                .get());
  }

  private void addUnjoinedIdioms() {
    addIdiom("execute", () -> pool.execute(() -> mark("inner")));
    addIdiom(
        "execute-after-signals",
        () -> {
          for (int index = 0; index < 70; index++) {
            new CompletableFuture<String>().complete("");
            new CountDownLatch(1).countDown();
          }
          pool.execute(() -> mark("inner"));
        });
    addIdiom("one-way", () -> markAsync("inner"));
    addIdiom("timer", () -> new Timer().schedule(createTimerTask("inner", 1), 1));
    addIdiom("queue-reference", () -> List.of("inner").forEach(queue::add));
    addIdiom("queue", () -> queue.put("inner"));
    addIdiom(
        "get-timeout",
        () -> {
          Semaphore permit = new Semaphore(0);
          Future<?> result =
              pool.submit(
                  () -> {
                    mark("inner");
                    permit.acquireUninterruptibly();
                  });
          try {
            result.get(20, TimeUnit.MILLISECONDS);
          } catch (TimeoutException expected) {
            permit.release();
          }
        });
    addIdiom("after-response", () -> send("/respond-early").join());
    server.createContext(
        "/respond-early",
        exchange -> {
          respond(exchange, "");
          mark("inner");
        });
    pool.submit(
        () -> {
          while (true) {
            mark(queue.take());
          }
        });
  }

  private void addQueueIdioms() {
    DelayQueue<DueWork> delayed = new DelayQueue<>();
    addWorker("delay-queue", () -> delayed.put(new DueWork()), () -> delayed.take());
    BlockingDeque<String> deque = new LinkedBlockingDeque<>();
    addWorker("deque-ends", () -> deque.putLast(""), () -> deque.takeFirst());
    TransferQueue<String> transfers = new LinkedTransferQueue<>();
    addWorker("transfer", () -> transfers.transfer(""), () -> transfers.take());
    BlockingQueue<String> added = new LinkedBlockingQueue<>();
    addWorker("add-all", () -> added.addAll(List.of("")), () -> added.take());
    BlockingQueue<String> drained = new LinkedBlockingQueue<>();
    addWorker(
        "drain",
        () -> drained.put(""),
        () -> {
          while (drained.drainTo(new ArrayList<>()) == 0) {
            Thread.sleep(5);
          }
        });
    BlockingQueue<String> batched = new LinkedBlockingQueue<>();
    addWorker(
        "take-then-drain",
        () -> batched.put(""),
        () -> {
          batched.take();
          batched.drainTo(new ArrayList<>());
        });
    WorkQueue subclass = new WorkQueue();
    addWorker("queue-subclass", () -> subclass.put(""), () -> subclass.take());
    WorkQueue superAdded = new WorkQueue();
    addWorker("super-add", superAdded::addWork, () -> superAdded.take());
    WorkQueue superTaken = new WorkQueue();
    addWorker("super-take", superTaken::putWork, superTaken::takeWork);
    Executor delayedForkJoin =
        CompletableFuture.delayedExecutor(
            1,
            TimeUnit.MILLISECONDS,
            Executors.unconfigurableExecutorService(ForkJoinPool.commonPool()));
    addIdiom(
        "delayed-twice",
        () ->
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, delayedForkJoin)
                .execute(() -> mark("inner")));
    addIdiom("delayed-wrapped-pool", this::executeOnWrappedPool);
    addMonitoredWorker("early-monitor", unused -> {}, () -> mark("early-backlog"));
    addPeekingWorker("peek", () -> mark("inner"), () -> {});
    addPeekingWorker("peek-check-remove", () -> mark("check"), () -> mark("inner"));
    addPeekingWorker("peek-remove", () -> {}, () -> mark("inner"));
    addMonitoredWorker("sleeping-monitor", unused -> {}, () -> Thread.sleep(1));
    addMonitoredWorker("reporting-monitor", monitored -> monitored.poll(), () -> mark("backlog"));
    OverridingQueue overriding = new OverridingQueue();
    addWorker("queue-override", () -> overriding.put(""), overriding::take);
    BlockingQueue<String> collected = new LinkedBlockingQueue<>();
    Collection<String> sink = collected;
    addWorker("collection-add", () -> sink.add(""), () -> collected.take());
    BlockingQueue<String> allCollected = new LinkedBlockingQueue<>();
    Collection<String> batchSink = allCollected;
    addWorker("collection-add-all", () -> batchSink.addAll(List.of("")), () -> allCollected.take());
    NonBlockingQueue<DueWork> nonBlocking = new NonBlockingQueue<>();
    addWorker(
        "queue-own-method",
        () -> nonBlocking.put(new DueWork()),
        () -> {
          while (nonBlocking.poll() == null) {
            Thread.sleep(5);
          }
        });
    addPollingJob("scheduled-poll", () -> mark("inner"), () -> {});
    addPollingJob("scheduled-batch", () -> {}, () -> mark("batch-write"));
    BlockingQueue<String> history = new LinkedBlockingQueue<>();
    addIdiom("fill-history", () -> history.put("element"));
    Runnable evict =
        () -> {
          history.poll();
          mark("inner");
        };
    addIdiom("evict-history", () -> pool.submit(evict).get());
  }

  /** The pool rejects every object but the command itself. */
  private void executeOnWrappedPool() {
    Runnable command = () -> mark("inner");
    ExecutorService selective =
        new ThreadPoolExecutor(0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
          @Override
          protected void beforeExecute(Thread worker, Runnable task) {
            if (!task.equals(command)) {
              throw new IllegalArgumentException("unexpected task: " + task.getClass());
            }
          }
        };
    CompletableFuture.delayedExecutor(
            1, TimeUnit.MILLISECONDS, Executors.unconfigurableExecutorService(selective))
        .execute(command);
  }

  private void addPollingJob(String name, Runnable handleElement, Runnable handleBatch) {
    BlockingQueue<String> polled = new LinkedBlockingQueue<>();
    addIdiom(name, () -> polled.put(""));
    scheduler.scheduleWithFixedDelay(
        // A lambda would share its name with the other jobs of this class.
        new Runnable() {
          @Override
          public void run() {
            int elementCount = 0;
            for (; polled.poll() != null; elementCount++) {
              handleElement.run();
            }
            if (elementCount > 0) {
              handleBatch.run();
            }
          }
        },
        10,
        10,
        TimeUnit.MILLISECONDS);
  }

  private void addPeekingWorker(String name, Action beforeRemoval, Action afterRemoval) {
    BlockingQueue<String> peeked = new LinkedBlockingQueue<>();
    addIdiom(name, () -> peeked.put(""));
    pool.submit(
        () -> {
          while (true) {
            if (peeked.peek() == null) {
              Thread.sleep(5);
            } else {
              beforeRemoval.run();
              peeked.remove();
              afterRemoval.run();
            }
          }
        });
  }

  /** Another thread peeks at the element and runs {@code afterPeek} before the worker takes it. */
  private void addMonitoredWorker(
      String name, Consumer<BlockingQueue<String>> beforeInsertion, Action afterPeek) {
    BlockingQueue<String> monitored = new LinkedBlockingQueue<>();
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch peeked = new CountDownLatch(1);
    addWorker(
        name,
        () -> {
          started.await();
          monitored.put("");
        },
        () -> {
          beforeInsertion.accept(monitored);
          started.countDown();
          peeked.await();
          monitored.take();
        });
    pool.submit(
        () -> {
          while (monitored.peek() == null) {
            Thread.sleep(5);
          }
          afterPeek.run();
          peeked.countDown();
          return null;
        });
  }

  private void addWorker(String name, Action send, Action receive) {
    addIdiom(name, send);
    pool.submit(
        () -> {
          while (true) {
            receive.run();
            mark("inner");
          }
        });
  }

  @SuppressWarnings("WaitNotInLoop")
  private void addWaitingLoops() {
    addLoop("latch-loop", () -> new CountDownLatch(1).await(1, TimeUnit.MILLISECONDS));
    addLoop("semaphore-loop", () -> new Semaphore(0).tryAcquire(1, TimeUnit.MILLISECONDS));
    addLoop("poll-loop", () -> new LinkedBlockingQueue<>().poll(1, TimeUnit.MILLISECONDS));
    addLoop("deque-loop", () -> new LinkedBlockingDeque<>().pollLast(1, TimeUnit.MILLISECONDS));
    addLoop("guava-loop", () -> Uninterruptibles.sleepUninterruptibly(1, TimeUnit.MILLISECONDS));
    addLoop(
        "time-unit-loop",
        () -> {
          synchronized (this) {
            TimeUnit.MILLISECONDS.timedWait(this, 1);
          }
        });
    addLoop(
        "monitor-loop",
        () -> {
          synchronized (this) {
            wait(1);
          }
        });
    addLoop(
        "condition-loop",
        () -> {
          Lock lock = new ReentrantLock();
          lock.lock();
          try {
            lock.newCondition().await(1, TimeUnit.MILLISECONDS);
          } finally {
            lock.unlock();
          }
        });
  }

  private void addLoop(String name, Action pause) {
    pool.submit(
        () -> {
          for (int pass = 0; pass < 2; pass++) {
            mark(name);
            pause.run();
          }
          return null;
        });
  }

  /** A request starts each job, which then runs twice. */
  private void addJobs() {
    addIdiom(
        "start-jobs",
        () -> {
          AtomicInteger runCount = new AtomicInteger();
          scheduler.scheduleWithFixedDelay(
              () -> {
                if (runCount.incrementAndGet() <= 2) {
                  mark("scheduled-job");
                }
              },
              1,
              10,
              TimeUnit.MILLISECONDS);
          new Timer().schedule(createTimerTask("timer-job", 2), 1, 1);
        });
    pool.submit(
        () -> {
          Thread.sleep(1);
          for (int pass = 0; pass < 2; pass++) {
            mark("loop-read");
            Thread.sleep(1);
            mark("loop-write");
            TimeUnit.MILLISECONDS.sleep(1);
          }
          return null;
        });
  }

  private void addReschedulingJobs() {
    scheduleRuns(
        "callable-job",
        2,
        run -> scheduler.schedule(() -> runAndReturn(run), 1, TimeUnit.MILLISECONDS));
    Executor delayed = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, pool);
    scheduleRuns("run-async-job", 2, run -> CompletableFuture.runAsync(run, delayed));
    scheduleRuns(
        "supply-async-job",
        2,
        run -> CompletableFuture.supplyAsync(() -> runAndReturn(run), delayed));
    scheduleRuns("resubmitted-job", 2, pool::execute);
    scheduler.schedule(
        () -> {
          mark("job-parent");
          return scheduler.schedule(() -> markAsync("job-child").get(), 1, TimeUnit.MILLISECONDS);
        },
        1,
        TimeUnit.MILLISECONDS);
    new AbstractScheduledService() {
      private int runCount;

      @Override
      protected void runOneIteration() {
        if (++runCount <= 2) {
          ConcurrencyApp.this.mark("guava-service");
        }
      }

      @Override
      protected Scheduler scheduler() {
        return Scheduler.newFixedDelaySchedule(1, 10, TimeUnit.MILLISECONDS);
      }
    }.startAsync();
  }

  private static String runAndReturn(Runnable run) {
    run.run();
    return "";
  }

  /** Each run pauses, and then passes the next one to {@code submit}. */
  private void scheduleRuns(String name, int runCount, Consumer<Runnable> submit) {
    if (runCount > 0) {
      submit.accept(
          () -> {
            mark(name);
            LockSupport.parkNanos(1_000_000);
            scheduleRuns(name, runCount - 1, submit);
          });
    }
  }

  private TimerTask createTimerTask(String name, int runLimit) {
    return new TimerTask() {
      private int runCount;

      @Override
      public void run() {
        mark(name);
        if (++runCount == runLimit) {
          cancel();
        }
      }
    };
  }

  private static String consumeValues() {
    LongSupplier reference = System::currentTimeMillis;
    LongSupplier boundReference = new Random()::nextLong;
    Supplier<Date> constructorReference = Date::new;
    Function<ZoneOffset, ZonedDateTime> factoryReference = ZonedDateTime::now;
    UUID id = UUID.randomUUID();
    new SecureRandom().nextBytes(new byte[16]);
    return List.of(
            id.getMostSignificantBits(),
            id.getLeastSignificantBits(),
            System.nanoTime(),
            reference.getAsLong() * 1_000_000,
            boundReference.getAsLong(),
            constructorReference.get().getTime() * 1_000_000,
            Duration.between(Instant.EPOCH, factoryReference.apply(ZoneOffset.UTC)).toNanos(),
            new Date().getTime() * 1_000_000,
            Duration.between(Instant.EPOCH, Instant.now()).toNanos(),
            Duration.between(Instant.EPOCH, ZonedDateTime.now(ZoneOffset.UTC)).toNanos(),
            ThreadLocalRandom.current().nextInt(5, 1000),
            new Random().nextLong())
        .toString();
  }

  private void addIdiom(String name, Action action) {
    server.createContext(
        "/" + name,
        exchange -> {
          mark("before");
          try {
            action.run();
          } catch (Exception failure) {
            throw new IOException(failure);
          }
          mark("after");
          respond(exchange, "done");
        });
  }

  private void mark(String name) {
    markAsync(name).join();
  }

  private CompletableFuture<HttpResponse<String>> markAsync(String name) {
    return send("/mark/" + name);
  }

  private CompletableFuture<HttpResponse<String>> send(String path) {
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
    return client.sendAsync(
        HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void respond(HttpExchange exchange, String body) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }
}
