package com.example.deployed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import redis.clients.jedis.Jedis;

/**
 * Three services. The checkout finds the ledger through a registry, and reaches it through a
 * gateway.
 */
public final class DeployedShop {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final long RACE_WINDOW_MILLIS = 1000;

  private DeployedShop() {}

  /** Returns the body of the response. */
  public interface Handler {
    String handleRequest(HttpExchange exchange, List<String> segments) throws Exception;
  }

  /** Takes the service's name, its port, and the port of Redis or of the registry. */
  public static void main(String[] arguments) throws Exception {
    int dependencyPort = Integer.parseInt(arguments[2]);
    startServer(
        Integer.parseInt(arguments[1]),
        switch (arguments[0]) {
          case "ledger" -> createLedger(dependencyPort);
          case "checkout" ->
              createCheckout(
                  sendRequest("GET", "http://127.0.0.1:" + dependencyPort + "/services")
                      .lines()
                      .toList());
          default -> (exchange, segments) -> "sold out";
        });
  }

  public static HttpServer startServer(int port, Handler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body =
                handler
                    .handleRequest(
                        exchange,
                        List.of(exchange.getRequestURI().getPath().substring(1).split("/", -1)))
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
    server.start();
    return server;
  }

  private static Handler createLedger(int redisPort) {
    return (exchange, segments) -> {
      String key =
          Objects.requireNonNull(exchange.getRequestHeaders().getFirst("X-Tenant"))
              + "-"
              + segments.get(1);
      try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
        return String.valueOf(
            switch (segments.get(0)) {
              case "get" -> redis.get(key);
              case "set" -> redis.set(key, segments.get(2));
              case "claim" -> Long.toString(redis.setnx(key, "paid"));
              default -> throw new IllegalArgumentException("unknown path " + segments);
            });
      }
    };
  }

  /** {@code urls} are those of the ledger, the texts service and the card processor. */
  private static Handler createCheckout(List<String> urls) {
    return (exchange, segments) -> {
      String operation = segments.get(0);
      String id = segments.get(1);
      if (operation.equals("earn") || operation.equals("payout")) {
        long points =
            Long.parseLong(
                sendRequest("GET", urls.get(0) + "/get/points:" + id).replace("null", "0"));
        Thread.sleep(RACE_WINDOW_MILLIS);
        return sendRequest(
            "POST",
            operation.equals("earn")
                ? urls.get(0) + "/set/points:" + id + "/" + (points + 50)
                : urls.get(2) + "/payout?amount=" + points);
      }
      boolean accepted =
          operation.equals("safe")
              ? sendRequest("POST", urls.get(0) + "/claim/safe:" + id).equals("1")
              : checkThenSet(urls.get(0), "order:" + id);
      return accepted
          ? sendRequest("POST", urls.get(2) + "/" + operation + "?order=" + id)
          : sendRequest("GET", urls.get(1) + "/" + operation);
    };
  }

  private static boolean checkThenSet(String ledgerUrl, String key) throws Exception {
    if (sendRequest("GET", ledgerUrl + "/get/" + key).equals("paid")) {
      return false;
    }
    Thread.sleep(RACE_WINDOW_MILLIS);
    sendRequest("POST", ledgerUrl + "/set/" + key + "/paid");
    return true;
  }

  private static String sendRequest(String method, String url) throws Exception {
    return CLIENT
        .send(
            HttpRequest.newBuilder(URI.create(url))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
