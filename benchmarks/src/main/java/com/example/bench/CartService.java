package com.example.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.RedisClient;

/**
 * The agent benchmark's service: one average hop, with one request, two Redis commands and one
 * outgoing call. Its arguments are its own port, Redis's port and the pricing service's port.
 */
public final class CartService {
  private static final int THREAD_COUNT = 16;

  private final ObjectMapper mapper = new ObjectMapper();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final RedisClient redis;
  private final URI pricingUri;

  private CartService(int redisPort, int pricingPort) {
    ConnectionPoolConfig pool = new ConnectionPoolConfig();
    pool.setMaxTotal(THREAD_COUNT);
    pool.setMaxIdle(THREAD_COUNT);
    redis = RedisClient.builder().hostAndPort("127.0.0.1", redisPort).poolConfig(pool).build();
    pricingUri = URI.create("http://127.0.0.1:" + pricingPort + "/prices");
  }

  public static void main(String[] arguments) throws IOException {
    CartService service =
        new CartService(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
            0);
    server.createContext("/carts/", service::updateCart);
    server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
    server.start();
  }

  private void updateCart(HttpExchange exchange) throws IOException {
    try (exchange) {
      ObjectNode cart = (ObjectNode) mapper.readTree(exchange.getRequestBody().readAllBytes());
      String key = "cart:" + cart.get("user").asText();
      String stored = redis.get(key);
      cart.put("version", stored == null ? 1 : mapper.readTree(stored).get("version").asInt() + 1);
      cart.put("total", fetchTotal(cart.get("lines")));
      cart.put("updated_at", System.currentTimeMillis());
      cart.put("revision", UUID.randomUUID().toString());
      String document = mapper.writeValueAsString(cart);
      redis.set(key, document);
      byte[] response = document.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, response.length);
      exchange.getResponseBody().write(response);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private long fetchTotal(JsonNode lines) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(pricingUri)
            .header("Content-Type", "application/json")
            .timeout(Duration.ofSeconds(30))
            .POST(HttpRequest.BodyPublishers.ofByteArray(mapper.writeValueAsBytes(lines)))
            .build();
    return mapper
        .readTree(client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body())
        .get("total")
        .asLong();
  }
}
