package com.example.bench;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.UnaryOperator;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/**
 * Passes {@link #ITEM_COUNT} in-memory items through a {@link Pipeline} for each request to {@code
 * /NAME}, and answers with the CPU nanoseconds of all Java threads. Its argument is its port.
 */
public final class OperatorService {
  public static final int ITEM_COUNT = 100_000;

  /** A common use of Reactor's operators. */
  @SuppressWarnings("ImmutableEnumChecker")
  public enum Pipeline {
    MAP(items -> items.map(item -> item + 1).filter(item -> item > 0).map(item -> item - 1)),
    /** Each stage comes from a method of its own, and so has its own frames. */
    LAYERS(items -> addOffset(addOffset(addOffset(items, 1), 2), -3)),
    FLAT_MAP_VALUE(items -> items.flatMap(OperatorService::wrapValue)),
    FLAT_MAP(items -> items.flatMap(OperatorService::computeValue)),
    CONCAT_MAP(items -> items.concatMap(OperatorService::computeValue)),
    ZIP(items -> items.concatMap(item -> computeValue(item).zipWith(computeValue(0), Math::max))),
    /** Each branch consumes a random value, and so needs a task and an event. */
    RANDOM(
        items ->
            items.flatMap(
                item -> Mono.fromSupplier(UUID::randomUUID).map(id -> item + id.version() - 4)));

    private final UnaryOperator<Flux<Integer>> operators;

    Pipeline(UnaryOperator<Flux<Integer>> operators) {
      this.operators = operators;
    }
  }

  private OperatorService() {}

  public static void main(String[] arguments) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
            0);
    for (Pipeline pipeline : Pipeline.values()) {
      server.createContext(
          "/" + pipeline + "/",
          exchange -> {
            try (exchange) {
              byte[] body = ("" + measureCpuNanos(pipeline)).getBytes(StandardCharsets.UTF_8);
              exchange.sendResponseHeaders(200, body.length);
              exchange.getResponseBody().write(body);
            }
          });
    }
    server.start();
  }

  private static long measureCpuNanos(Pipeline pipeline) {
    long startNanos = readCpuNanos();
    Long sum = pipeline.operators.apply(Flux.range(0, ITEM_COUNT)).reduce(0L, Long::sum).block();
    long expectedSum = (ITEM_COUNT - 1L) * ITEM_COUNT / 2;
    if (sum == null || sum != expectedSum) {
      throw new IllegalStateException(pipeline + " gave the sum " + sum + ", not " + expectedSum);
    }
    return readCpuNanos() - startNanos;
  }

  private static long readCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static Flux<Integer> addOffset(Flux<Integer> items, int offset) {
    return items.map(item -> item + offset);
  }

  private static Mono<Integer> wrapValue(int value) {
    return Mono.just(value);
  }

  private static Mono<Integer> computeValue(int value) {
    return wrapValue(value + 1).map(larger -> larger - 1);
  }
}
