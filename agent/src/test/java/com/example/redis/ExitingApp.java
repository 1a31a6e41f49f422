package com.example.redis;

import java.net.URI;
import java.util.concurrent.Semaphore;
import redis.clients.jedis.Jedis;

/** Exits while another thread keeps incrementing {@code count}. Argument: the Redis URI. */
public final class ExitingApp {
  private ExitingApp() {}

  public static void main(String[] arguments) {
    Jedis redis = new Jedis(URI.create(arguments[0]), 60_000);
    Semaphore increments = new Semaphore(0);
    new Thread(
            () -> {
              while (true) {
                redis.incr("count");
                increments.release();
              }
            })
        .start();
    increments.acquireUninterruptibly(10);
    System.exit(0);
  }
}
