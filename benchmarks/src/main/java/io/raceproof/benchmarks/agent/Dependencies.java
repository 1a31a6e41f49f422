package io.raceproof.benchmarks.agent;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.emitter.LoopbackCollector;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import io.raceproof.system.LocalServers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What the measured services talk to: Redis, a pricing service, and both agents' sinks. */
final class Dependencies implements AutoCloseable {
  private final LongAdder eventCount = new LongAdder();
  private final Map<String, LongAdder> batchBytesByService = new ConcurrentHashMap<>();
  private final LongAdder spanByteCount = new LongAdder();
  private final LongSummaryStatistics contextBytes = new LongSummaryStatistics();
  private final ExecutorService executor = Executors.newFixedThreadPool(4);
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final LoopbackCollector collector = new LoopbackCollector(this::countBatch);
  private final ServerProcess redis = startRedis();

  Dependencies() throws IOException, InterruptedException {
    server.createContext("/prices", this::computeTotal);
    server.createContext("/v1/traces", this::acceptSpans);
    server.setExecutor(executor);
    server.start();
  }

  static ServerProcess startRedis() throws IOException, InterruptedException {
    return new ServerProcess(
        port ->
            LocalServers.buildStoreCommand(
                "redis", Integer.parseInt(port), "--loglevel", "warning"));
  }

  int getHttpPort() {
    return server.getAddress().getPort();
  }

  int getRedisPort() {
    return redis.getPort();
  }

  ProcessHandle getRedisProcess() {
    return redis.getHandle();
  }

  String getCollectorAddress() {
    return collector.getAddress();
  }

  void resetCounts() {
    eventCount.reset();
    spanByteCount.reset();
    batchBytesByService.clear();
  }

  long getEventCount() {
    return eventCount.sum();
  }

  /** Returns false if fewer than {@code expectedCount} events arrive. */
  boolean waitForEventCount(long expectedCount) throws IOException {
    return Polling.waitUntil(Duration.ofSeconds(10), () -> getEventCount() >= expectedCount);
  }

  long getSpanByteCount() {
    return spanByteCount.sum();
  }

  /** Measures a context header that the agent wrote, before its text encoding. */
  synchronized void recordContext(@Nullable String header) {
    CausalContext context = CausalContext.parseHeader(header);
    if (context != null) {
      contextBytes.accept(context.encode().length());
    }
  }

  synchronized double getMeanContextBytes() {
    return contextBytes.getAverage();
  }

  @Override
  public void close() throws IOException {
    redis.close();
    server.stop(0);
    executor.shutdownNow();
    collector.close();
  }

  /** Returns the size of the batches that the agents of {@code service} have sent. */
  long getBatchBytes(String service) {
    return batchBytesByService.getOrDefault(service, new LongAdder()).sum();
  }

  private void countBatch(Batch batch) {
    List<Event> events = batch.decodeEvents();
    events.forEach(event -> eventCount.add(event.kind().eventCount()));
    if (!events.isEmpty()) {
      batchBytesByService
          .computeIfAbsent(events.get(0).origin().service(), unused -> new LongAdder())
          .add(batch.bytes().length());
    }
  }

  private void computeTotal(HttpExchange exchange) throws IOException {
    try (exchange) {
      recordContext(exchange.getRequestHeaders().getFirst(CausalContext.HEADER_NAME));
      long total = 0;
      for (JsonNode line : Json.MAPPER.readTree(exchange.getRequestBody())) {
        total += line.get("quantity").asLong() * line.get("unit_price").asLong();
      }
      byte[] response =
          ("{\"currency\":\"USD\",\"total\":" + total + "}").getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(200, response.length);
      exchange.getResponseBody().write(response);
    }
  }

  private void acceptSpans(HttpExchange exchange) throws IOException {
    try (exchange) {
      spanByteCount.add(exchange.getRequestBody().readAllBytes().length);
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
