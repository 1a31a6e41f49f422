package com.example.redis;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URL;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import redis.clients.jedis.Jedis;

/** Sends Redis commands whose accesses their own text does not show. Argument: the URI. */
public final class ImplicitAccessApplication {
  private final URI redisUri;
  private final HttpServer server;

  private ImplicitAccessApplication(URI redisUri) throws IOException {
    this.redisUri = redisUri;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    new ImplicitAccessApplication(URI.create(arguments[0])).sendRequests();
  }

  private void sendRequests() throws IOException, InterruptedException {
    addRoute("/expiries", ImplicitAccessApplication::changeExpiries);
    addRoute("/invalidations", ImplicitAccessApplication::invalidateKeys);
    addRoute("/scripts", ImplicitAccessApplication::runScripts);
    addRoute("/create", redis -> redis.set("payment:7:a", "paid"));
    addRoute(
        "/check",
        redis -> {
          redis.keys("payment:7:*");
          sendRequest("/create");
        });
    addRoute("/flush", Jedis::flushDB);
    addRoute("/flush-all", Jedis::flushAll);
    addRoute("/promoted", redis -> redis.incr("promoted"));
    ExecutorService threads = Executors.newCachedThreadPool();
    server.setExecutor(threads);
    server.start();
    sendRequest("/expiries");
    sendRequest("/invalidations");
    sendRequest("/scripts");
    sendRequest("/create");
    sendRequest("/check");
    sendRequest("/flush");
    sendRequest("/flush-all");
    try (Jedis redis = new Jedis(redisUri)) {
      redis.replicaof(redisUri.getHost(), redisUri.getPort());
      redis.replicaofNoOne();
    }
    // The identity is probed once in each second.
    Thread.sleep(1100);
    sendRequest("/promoted");
    Thread.sleep(1100);
    sendRequest("/promoted");
    server.stop(0);
    threads.shutdown();
  }

  private static void changeExpiries(Jedis redis) {
    redis.set("written", "1");
    redis.expire("written", 90);
    redis.expire("unchecked", 90);
    redis.get("read");
    redis.expire("read", 90);
    redis.ttl("timed");
    redis.get("timed");
    redis.expire("timed", 90);
    redis.persist("persisted");
  }

  private static void invalidateKeys(Jedis redis) {
    redis.incr("window");
    redis.pexpire("window", 2000);
    redis.pexpire("renewed", 3_600_000);
    redis.pexpire("invalidated", 2000);
    redis.get("checked");
    redis.pexpire("checked", 2000);
    String loop = "for _, key in ipairs(redis.call('KEYS', %s)) do redis.call('DEL', key) end";
    redis.eval(loop.formatted("ARGV[1]"), 0, "cache:*");
    redis.eval(loop.formatted("'cache:*'"));
    redis.eval(loop.formatted("ARGV[1] .. '*'"), 0, "cache:");
  }

  private static void runScripts(Jedis redis) {
    redis.evalsha(redis.scriptLoad("return redis.call('incr', 'count:' .. ARGV[1])"), 0, "7");
    redis.eval("return redis.call('get', string.upper(ARGV[1]))", 0, "a");
  }

  private void addRoute(String path, Consumer<Jedis> handler) {
    server.createContext(path, exchange -> handleRequest(exchange, handler));
  }

  private void handleRequest(HttpExchange exchange, Consumer<Jedis> handler) throws IOException {
    try (exchange;
        Jedis redis = new Jedis(redisUri)) {
      handler.accept(redis);
      exchange.sendResponseHeaders(204, -1);
    }
  }

  private void sendRequest(String path) {
    try {
      new URL("http", "127.0.0.1", server.getAddress().getPort(), path).openStream().close();
    } catch (IOException e) {
      throw new AssertionError("the request to " + path + " failed", e);
    }
  }
}
