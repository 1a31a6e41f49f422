package io.raceproof.system.store;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * A service without the agent, which forwards no header but those of W3C. It handles {@code
 * /MODE/PATH} by requesting {@code /PATH}.
 */
final class UnwatchedHop implements AutoCloseable {
  private static final String REPLAY_HEADER = "Idempotent-Replayed";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private final int calleePort;

  private record Reply(int status, String body, List<String> replayMarks) {
    Reply(int status, String body) {
      this(status, body, List.of());
    }

    Reply annotate() {
      return new Reply(status, "{\"result\": \"" + body + "\", \"version\": 2}");
    }

    Reply merge(Reply other) {
      return new Reply(200, body + "," + other.body);
    }

    Reply wrap() {
      return new Reply(200, "{\"result\": \"" + body + "\"}");
    }
  }

  UnwatchedHop(int port, int calleePort) throws IOException {
    this.calleePort = calleePort;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(threads);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String[] parts = exchange.getRequestURI().getPath().substring(1).split("/", 2);
      String mode = parts[0];
      byte[] body = exchange.getRequestBody().readAllBytes();
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + calleePort + "/" + parts[1]))
              .POST(
                  mode.equals("rewrite")
                      ? HttpRequest.BodyPublishers.ofString("{\"source\": \"hop\"}")
                      : HttpRequest.BodyPublishers.ofByteArray(body));
      if (!List.of("drop", "rewrite").contains(mode)) {
        for (String name : List.of("traceparent", "tracestate", "baggage")) {
          exchange
              .getRequestHeaders()
              .getOrDefault(name, List.of())
              .forEach(value -> request.header(name, value));
        }
      }
      Reply reply =
          createReply(
              mode,
              () ->
                  client
                      .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                      .thenApply(
                          response ->
                              new Reply(
                                  response.statusCode(),
                                  response.body(),
                                  response.headers().allValues(REPLAY_HEADER))));
      reply.replayMarks.forEach(mark -> exchange.getResponseHeaders().add(REPLAY_HEADER, mark));
      exchange.sendResponseHeaders(reply.status, reply.body.length());
      exchange.getResponseBody().write(reply.body.getBytes(StandardCharsets.UTF_8));
    }
  }

  private Reply createReply(String mode, Supplier<CompletableFuture<Reply>> callee) {
    return switch (mode) {
      case "forward", "drop" -> callee.get().join();
      case "wrap", "rewrite" -> callee.get().join().wrap();
      case "annotate" -> callee.get().join().annotate();
      case "outside" -> new Reply(200, "shipped");
      case "parallel" -> callee.get().thenCombine(callee.get(), Reply::merge).join();
      case "sequence" -> callee.get().join().merge(callee.get().join());
      case "lock" -> {
        synchronized (this) {
          yield callee.get().join();
        }
      }
      default -> throw new IllegalArgumentException(mode);
    };
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
