package com.example.deployed;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;

/**
 * Sells stock under a lock whose name comes from the resource {@code Release.class}. Each release
 * is correct by itself. The arguments are its port, and a file that holds Redis's port.
 */
public final class CanaryShop {
  /** The test holds one release's first command until the other has sent its own. */
  private static final int REDIS_TIMEOUT_MILLIS = 60_000;

  private CanaryShop() {}

  public static void main(String[] arguments) throws IOException {
    String lockName;
    try (InputStream release = CanaryShop.class.getResourceAsStream("/Release.class")) {
      lockName = new String(release.readAllBytes(), StandardCharsets.UTF_8);
    }
    int redisPort = Integer.parseInt(Files.readString(Path.of(arguments[1])));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
            0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", exchange -> sellItem(exchange, lockName, redisPort));
    server.start();
  }

  private static void sellItem(HttpExchange exchange, String lockName, int redisPort)
      throws IOException {
    String id = exchange.getRequestURI().getPath().replace("/buy/", "");
    int status = 409;
    try (Jedis redis = new Jedis("127.0.0.1", redisPort, REDIS_TIMEOUT_MILLIS)) {
      if (redis.set(lockName + ":" + id, "1", SetParams.setParams().nx()) != null) {
        long stock = Long.parseLong(redis.get("stock:" + id));
        Thread.sleep(100);
        redis.set("stock:" + id, Long.toString(stock - 1));
        redis.del(lockName + ":" + id);
        status = 204;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    exchange.sendResponseHeaders(status, -1);
    exchange.close();
  }
}
