package com.example.redis;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.Jedis;

/**
 * Stores a new session in Redis and issues its token. The header {@code X-Generator} selects how
 * the token is made, and {@code X-Carrier} where the response has it. Argument: the Redis URI.
 */
public final class LoginApp {
  /** Longer than the interval between two batches. */
  private static final long RESPONSE_DELAY_MILLIS = 400;

  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private LoginApp() {}

  public static void main(String[] arguments) throws IOException {
    Jedis redis = new Jedis(URI.create(arguments[0]), 60_000);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/login", exchange -> logIn(redis, exchange));
    server.createContext(
        "/introspect",
        exchange -> {
          String form =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          String token =
              URLDecoder.decode(form.substring("token=".length()), StandardCharsets.UTF_8);
          respond(exchange, redis.get("session:" + token));
        });
    server.createContext(
        "/profile",
        exchange ->
            respond(
                exchange,
                redis.get(
                    "session:"
                        + exchange
                            .getRequestHeaders()
                            .getFirst("Authorization")
                            .substring("Bearer ".length()))));
    server.start();
    System.out.println("port " + server.getAddress().getPort());
  }

  private static void logIn(Jedis redis, HttpExchange exchange) throws IOException {
    String token = generateToken(exchange.getRequestHeaders().getFirst("X-Generator"));
    redis.set("session:" + token, "ann");
    redis.sadd("devices:ann", token);
    LockSupport.parkNanos(RESPONSE_DELAY_MILLIS * 1_000_000);
    String carrier = exchange.getRequestHeaders().getFirst("X-Carrier");
    if (carrier.equals("cookie")) {
      exchange.getResponseHeaders().set("Set-Cookie", "id=" + token);
    }
    respond(
        exchange,
        switch (carrier) {
          case "cookie" -> "ok";
          case "body" -> token;
          default -> "{\"" + carrier + "\":\"" + token + "\"}";
        });
  }

  private static String generateToken(String generator) {
    byte[] bytes = new byte[32];
    (generator.equals("weak-bytes") ? ThreadLocalRandom.current() : SECURE_RANDOM).nextBytes(bytes);
    return switch (generator) {
      case "uuid" -> UUID.randomUUID().toString();
      case "prefixed-uuid" -> "sk_" + UUID.randomUUID().toString().replace("-", "");
      case "reversed-uuid" -> new StringBuilder(UUID.randomUUID().toString()).reverse().toString();
      case "weak-bytes" -> HexFormat.of().formatHex(bytes);
      default -> Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    };
  }

  private static void respond(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
