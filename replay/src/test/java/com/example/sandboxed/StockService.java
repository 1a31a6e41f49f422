package com.example.sandboxed;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import redis.clients.jedis.Jedis;

/**
 * Sells one unit per request. The path selects a racy or an atomic update, and a receipt or none.
 * With "once", a process ignores an order that it has seen.
 */
public final class StockService {
  private static final AtomicLong RECEIPT_SEQUENCE = new AtomicLong(1000);
  private static final Set<String> SEEN_ORDERS = ConcurrentHashMap.newKeySet();

  private StockService() {}

  public static void main(String[] arguments) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(SampleService.PORT), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", StockService::sellUnit);
    server.start();
  }

  private static void sellUnit(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    try (exchange;
        Jedis redis = new Jedis("127.0.0.1", 6379)) {
      if (path.contains("once") && !SEEN_ORDERS.add(exchange.getRequestURI().getQuery())) {
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      String stored = redis.get("stock:7");
      if (path.contains("atomic")) {
        redis.decrBy("stock:7", 3);
      } else {
        redis.set("stock:7", Long.toString((stored == null ? 50 : Long.parseLong(stored)) - 3));
      }
      if (path.contains("receipt")) {
        redis.set(
            "receipt:" + exchange.getRequestURI().getQuery(),
            "R" + RECEIPT_SEQUENCE.incrementAndGet());
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
