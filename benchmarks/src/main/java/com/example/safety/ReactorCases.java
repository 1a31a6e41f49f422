package com.example.safety;

import com.sun.management.ThreadMXBean;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import reactor.core.Disposable;
import reactor.core.Fuseable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.publisher.Sinks;
import reactor.core.scheduler.Schedulers;
import reactor.netty.DisposableServer;
import reactor.netty.http.client.HttpClient;
import reactor.netty.http.server.HttpServer;

/** Reactor's operators, and the libraries on top of them. */
final class ReactorCases {
  private static final int COMMAND_COUNT = 2000;

  static final List<Case> ALL =
      List.of(
          new Case("reactor-long-flat-map", 100_000, ReactorCases::mergeBranches),
          new Case("reactor-pending-branches", 100_000, ReactorCases::awaitPendingBranches),
          new Case("reactor-retained-publishers", 50_000, ReactorCases::retainPublishers),
          new Case("reactor-publisher-backlog", 1_600_000, ReactorCases::retainRanges),
          new Case("reactor-open-subscriptions", 400_000, ReactorCases::retainSubscriptions),
          new Case("reactor-resubscription", 20_000, ReactorCases::subscribeRecursively),
          new Case("reactor-objects", 1, ReactorCases::describeObjects),
          new Case(
              "reactor-lettuce", COMMAND_COUNT, COMMAND_COUNT / 10, ReactorCases::sendCommands),
          new Case("reactor-large-bodies", 1, ReactorCases::echoLargeBody),
          new Case("reactor-composite-bodies", 1, ReactorCases::echoCompositeBody));

  /** Its threads outlive a case, whose CPU time would otherwise omit them. */
  private static final class SharedClient {
    static final RedisClient INSTANCE = RedisClient.create();
  }

  private ReactorCases() {}

  /** Each branch consumes a random value, and so needs a task. */
  private static Object mergeBranches(Environment environment, int size) {
    return Objects.requireNonNull(
        Flux.range(0, size)
            .flatMap(index -> Mono.fromSupplier(UUID::randomUUID).map(UUID::version))
            .publishOn(Schedulers.single())
            .reduce(Integer::sum)
            .block());
  }

  private static Object awaitPendingBranches(Environment environment, int size) {
    List<Sinks.One<Integer>> sinks = Stream.generate(Sinks::<Integer>one).limit(size).toList();
    var sum =
        Mono.zip(sinks.stream().map(Sinks.One::asMono).toList(), values -> values.length)
            .toFuture();
    environment.measureHeap();
    sinks.forEach(sink -> sink.emitValue(1, Sinks.EmitFailureHandler.FAIL_FAST));
    return sum.join();
  }

  private static Object retainPublishers(Environment environment, int size) {
    List<Mono<Integer>> publishers = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      publishers.add(createPublisher(index));
    }
    environment.measureHeap();
    return Objects.requireNonNull(Flux.concat(publishers).count().block());
  }

  /** The padding of a range holds the agent's field, which the budget does not count. */
  private static Object retainRanges(Environment environment, int size) {
    List<Flux<Integer>> publishers = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      publishers.add(Flux.range(index, 2));
    }
    environment.measureHeap();
    return Objects.requireNonNull(Flux.concat(publishers).count().block());
  }

  private static Object retainSubscriptions(Environment environment, int size) {
    List<Disposable> subscriptions = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      subscriptions.add(Mono.never().subscribe());
    }
    environment.measureHeap();
    subscriptions.forEach(Disposable::dispose);
    return subscriptions.size();
  }

  private static Mono<Integer> createPublisher(int value) {
    return Mono.just(value);
  }

  private static Object subscribeRecursively(Environment environment, int size)
      throws InterruptedException {
    CountDownLatch remaining = new CountDownLatch(size);
    subscribeUntilZero(remaining);
    remaining.await();
    return remaining.getCount();
  }

  private static void subscribeUntilZero(CountDownLatch remaining) {
    if (remaining.getCount() > 0) {
      Mono.fromRunnable(remaining::countDown)
          .subscribeOn(Schedulers.single())
          .doOnTerminate(() -> subscribeUntilZero(remaining))
          .subscribe();
    }
  }

  private static Object describeObjects(Environment environment, int size) {
    List<Object> observations = new ArrayList<>();
    Mono<Integer> failing =
        createPublisher(0)
            .doOnSubscribe(
                subscription -> {
                  observations.add(subscription.getClass().getName());
                  observations.add(subscription instanceof Fuseable.QueueSubscription);
                })
            .map(divisor -> 1 / divisor)
            .doOnError(failure -> observations.add(failure.toString()));
    observations.add(failing.getClass().getName());
    observations.add(failing.retry(1).onErrorReturn(-1).block());
    observations.add(Mono.never().timeout(Duration.ofMillis(1), Mono.just("late")).block());
    return observations;
  }

  private static Object sendCommands(Environment environment, int size) {
    try (var connection =
        SharedClient.INSTANCE.connect(RedisURI.create("127.0.0.1", environment.redisPort))) {
      return Objects.requireNonNull(
          Flux.range(0, size)
              .flatMap(index -> connection.reactive().set("reactive:" + index, "1"), 16)
              .count()
              .block());
    }
  }

  private static Object echoLargeBody(Environment environment, int size) {
    DisposableServer server =
        HttpServer.create()
            .host("127.0.0.1")
            .handle((request, response) -> response.send(request.receive().retain()))
            .bindNow();
    try {
      return Objects.requireNonNull(
          HttpClient.newConnection()
              .post()
              .uri("http://127.0.0.1:" + server.port() + "/echo")
              .send(
                  (request, output) ->
                      output.sendByteArray(Mono.just(new byte[1 << 16]).repeat(255)))
              .responseContent()
              .reduce(0L, (count, chunk) -> count + chunk.readableBytes())
              .doOnNext(count -> environment.measureHeap())
              .block());
    } finally {
      server.disposeNow();
    }
  }

  /** Also returns whether the event loops have left the body's parts unmerged. */
  private static Object echoCompositeBody(Environment environment, int size) {
    // The first exchange loads classes.
    var unused = exchangeCompositeBodies();
    return exchangeCompositeBodies();
  }

  private static Object exchangeCompositeBodies() {
    DisposableServer server =
        HttpServer.create()
            .host("127.0.0.1")
            .handle(
                (request, response) ->
                    request
                        .receive()
                        .then()
                        .then(
                            Mono.defer(
                                () -> response.send(Mono.just(createCompositeBody())).then())))
            .bindNow();
    try {
      long startBytes = sumEventLoopAllocations();
      long length =
          Objects.requireNonNull(
              HttpClient.create()
                  .post()
                  .uri("http://127.0.0.1:" + server.port())
                  .send(Mono.fromSupplier(ReactorCases::createCompositeBody))
                  .responseContent()
                  .map(chunk -> (long) chunk.readableBytes())
                  .reduce(Long::sum)
                  .block());
      return List.of(length, sumEventLoopAllocations() - startBytes < length * 3 / 4);
    } finally {
      server.disposeNow();
    }
  }

  private static long sumEventLoopAllocations() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("reactor-http"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.getId()))
        .sum();
  }

  private static ByteBuf createCompositeBody() {
    ByteBuf[] parts = new ByteBuf[64];
    ByteBuffer shared = ByteBuffer.allocateDirect(1 << 20);
    Arrays.setAll(parts, index -> Unpooled.wrappedBuffer(shared.duplicate()));
    return Unpooled.wrappedBuffer(parts.length, parts);
  }
}
