package com.example.giftcards;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.exceptions.JedisException;

/** Serves {@code /cards/ID}. A request body is an amount, and a response body is a balance. */
public final class Server {
  private static final Pattern PATH = Pattern.compile("/cards/(\\d+)(|/funds)");

  private final GiftCards cards;

  private Server(GiftCards cards) {
    this.cards = cards;
  }

  public static void main(String[] arguments) throws IOException {
    int port = Integer.parseInt(System.getenv().getOrDefault("PORT", "8080"));
    String redisAddress = System.getenv().getOrDefault("REDIS_ADDR", "127.0.0.1:6390");
    Server server = new Server(new GiftCards(RedisClient.create(HostAndPort.from(redisAddress))));

    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    http.setExecutor(Executors.newFixedThreadPool(8));
    http.createContext("/cards/", server::handleRequest);
    http.start();
    System.err.println("gift-cards: listening on port " + port);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8).strip();
    Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
    try {
      switch (path.matches() ? exchange.getRequestMethod() + path.group(2) : "") {
        case "GET" -> sendResponse(exchange, 200, cards.getBalance(path.group(1)));
        case "PUT" -> sendResponse(exchange, 200, cards.issueCard(path.group(1), parseCents(body)));
        case "POST/funds" ->
            sendResponse(exchange, 200, cards.addFunds(path.group(1), parseCents(body)));
        default -> sendResponse(exchange, 404, "unknown endpoint");
      }
    } catch (NumberFormatException e) {
      sendResponse(exchange, 400, "the body must be a non-negative amount in cents");
    } catch (JedisException e) {
      sendResponse(exchange, 503, "Redis failed: " + e.getMessage());
    }
  }

  private static long parseCents(String body) {
    return Integer.toUnsignedLong(Integer.parseUnsignedInt(body));
  }

  private static void sendResponse(HttpExchange exchange, int status, Object body)
      throws IOException {
    try (exchange) {
      byte[] bytes = (body + "\n").getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain");
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
