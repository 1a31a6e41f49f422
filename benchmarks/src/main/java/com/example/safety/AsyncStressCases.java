package com.example.safety;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import kotlin.Unit;
import kotlinx.coroutines.BuildersKt;
import kotlinx.coroutines.CoroutineStart;
import kotlinx.coroutines.Dispatchers;
import kotlinx.coroutines.GlobalScope;
import kotlinx.coroutines.future.FutureKt;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;
import reactor.netty.DisposableServer;
import reactor.netty.http.server.HttpServer;

/**
 * Many concurrent requests whose branches join each other through futures, on different threads.
 * Each branch consumes random values, and so needs a task.
 */
final class AsyncStressCases {
  private static final int CLIENT_COUNT = 4;
  private static final int REQUEST_COUNT = 2000;
  private static final int SPIN_LIMIT = 2000;
  private static final AtomicLong CALL_COUNT = new AtomicLong();

  static final List<Case> ALL =
      List.of(
          new Case(
              "reactor-stress",
              REQUEST_COUNT,
              (environment, size) ->
                  sendRequests(environment, size, AsyncStressCases::joinPublishers)),
          new Case(
              "coroutine-stress",
              REQUEST_COUNT,
              (environment, size) ->
                  sendRequests(environment, size, AsyncStressCases::joinCoroutines)));

  private AsyncStressCases() {}

  private static Mono<Integer> joinPublishers() {
    return joinFutures(AsyncStressCases::loadFromPublisher);
  }

  private static Mono<Integer> joinCoroutines() {
    return joinFutures(AsyncStressCases::loadFromCoroutine);
  }

  /** Awaits some futures in the request's own branch, and others in concurrent ones. */
  private static Mono<Integer> joinFutures(Supplier<CompletableFuture<Integer>> loader) {
    Mono<Integer> load = consumeElsewhere(Mono.fromFuture(loader));
    return Flux.concat(load, load, load, load, Flux.merge(load, load)).reduce(Integer::sum);
  }

  /** The future's publisher goes on working after its result, as a cache's loader does. */
  private static CompletableFuture<Integer> loadFromPublisher() {
    return Mono.just(1)
        .publishOn(Schedulers.parallel())
        .doFinally(
            signal -> {
              // Varies the delay, so that some requests meet the joiner.
              for (int count = (int) (CALL_COUNT.incrementAndGet() * 37 % SPIN_LIMIT);
                  count > 0;
                  count--) {
                Thread.onSpinWait();
              }
              drawValue();
            })
        .toFuture();
  }

  private static CompletableFuture<Integer> loadFromCoroutine() {
    return FutureKt.<Integer>future(
        GlobalScope.INSTANCE,
        Dispatchers.getDefault(),
        CoroutineStart.DEFAULT,
        (scope, continuation) -> {
          BuildersKt.launch(
              scope,
              Dispatchers.getIO(),
              CoroutineStart.DEFAULT,
              (childScope, childContinuation) -> {
                loadFromPublisher().thenRun(AsyncStressCases::drawValue).isDone();
                return Unit.INSTANCE;
              });
          return drawValue();
        });
  }

  private static Mono<Integer> consumeElsewhere(Mono<Integer> source) {
    return source.publishOn(Schedulers.single()).map(value -> value + drawValue());
  }

  private static int drawValue() {
    return UUID.randomUUID().version();
  }

  private static Object sendRequests(
      Environment environment, int size, Supplier<Mono<Integer>> handler) throws Exception {
    DisposableServer server =
        HttpServer.create()
            .bindAddress(() -> new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .handle(
                (request, response) ->
                    response.sendString(Mono.defer(handler).map(String::valueOf)))
            .bindNow();
    ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT);
    try {
      List<Future<Long>> sums = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        sums.add(clients.submit(() -> sumResponses(server.port(), size / CLIENT_COUNT)));
      }
      long total = 0;
      for (Future<Long> sum : sums) {
        total += awaitUnlessDeadlocked(sum);
      }
      environment.measureHeap();
      return total;
    } finally {
      clients.shutdownNow();
      server.dispose();
    }
  }

  /** Uses a plain socket, so that each request starts a trace of its own. */
  private static long sumResponses(int port, int requestCount) throws IOException {
    long sum = 0;
    for (int index = 0; index < requestCount; index++) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket
            .getOutputStream()
            .write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        String response =
            new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        sum += Long.parseLong(response.substring(response.lastIndexOf('\n') + 1));
      }
    }
    return sum;
  }

  private static long awaitUnlessDeadlocked(Future<Long> sum) throws Exception {
    while (true) {
      try {
        return sum.get(1, TimeUnit.SECONDS);
      } catch (TimeoutException running) {
        if (ManagementFactory.getThreadMXBean().findDeadlockedThreads() != null) {
          throw new IllegalStateException("threads are deadlocked", running);
        }
      }
    }
  }
}
