package com.example.redis;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.Jedis;

/**
 * Reaches one DAO method in several ways, each with a key of its own. A request's body holds the
 * way and the number of repetitions. Argument: the Redis URI.
 */
public final class SharedDaoApp {
  private final Map<String, Dao> daos;

  private interface Dao {
    String readValue(String key);
  }

  private record RedisDao(Jedis redis) implements Dao {
    @Override
    public String readValue(String key) {
      return redis.get(key);
    }
  }

  private record DecoratedDao(Dao delegate) implements Dao {
    @Override
    public String readValue(String key) {
      return delegate.readValue(key);
    }
  }

  private record RecoveringDao(Dao delegate) implements Dao {
    @Override
    public synchronized String readValue(String key) {
      long total = 0;
      try {
        for (double weight = 0; weight < 2; weight++) {
          total += failRead(key).length();
        }
        return Long.toString(total);
      } catch (IllegalStateException expected) {
        return delegate.readValue(key + "-retry");
      }
    }

    private String failRead(String key) {
      throw new IllegalStateException(delegate.readValue(key));
    }
  }

  private SharedDaoApp(Dao dao) {
    daos =
        Map.of(
            "direct",
            dao,
            "branch",
            dao,
            "decorated",
            new DecoratedDao(dao),
            "recovering",
            new RecoveringDao(dao),
            "slow",
            key -> {
              LockSupport.parkNanos(2_000_000);
              return dao.readValue(key);
            },
            "lambda",
            key -> dao.readValue(key.strip()));
  }

  public static void main(String[] arguments) throws IOException {
    SharedDaoApp app = new SharedDaoApp(new RedisDao(new Jedis(URI.create(arguments[0]), 60_000)));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/read", app::readValues);
    server.start();
    System.out.println("port " + server.getAddress().getPort());
  }

  private void readValues(HttpExchange exchange) throws IOException {
    String[] words =
        new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8).split(" ", -1);
    Dao dao = daos.get(words[0]);
    for (int count = Integer.parseInt(words[1]); count > 0; count--) {
      if (words[0].equals("branch")) {
        dao.readValue("branch");
      } else {
        dao.readValue(words[0]);
      }
    }
    exchange
        .getResponseHeaders()
        .set(
            "X-Parameter",
            DecoratedDao.class.getDeclaredConstructors()[0].getParameters()[0].getName());
    exchange.sendResponseHeaders(204, -1);
    exchange.close();
  }
}
