package shop;

import com.sun.net.httpserver.HttpServer;
import java.lang.reflect.InvocationTargetException;
import java.net.*;
import java.net.http.*;
import java.util.*;
import java.util.concurrent.Executors;
import redis.clients.jedis.*;

/**
 * Runs the flow class that shop.flow names. A request to /NAME calls its method NAME(id, amount).
 */
public class ShopService {
  static final String NAME = System.getProperty("shop.name");
  static final boolean CONTROL = Boolean.getBoolean("shop.control");
  static final JedisPool POOL = new JedisPool("127.0.0.1", Integer.getInteger("shop.redis"));
  static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public static void main(String[] arguments) throws Exception {
    Object flow =
        Class.forName("shop." + System.getProperty("shop.flow")).getConstructor().newInstance();
    if (flow instanceof GrpcFlows.Server grpc) grpc.serveForever();
    HttpServer server =
        HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.getInteger("shop.port")), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext(
        "/",
        exchange -> {
          String name = exchange.getRequestURI().getPath().substring(1);
          String reply = "pong";
          int status = 200;
          if (!name.equals("ping")) {
            Map<String, String> query = new HashMap<>();
            for (String pair : exchange.getRequestURI().getQuery().split("&"))
              query.put(pair.split("=")[0], pair.split("=")[1]);
            try {
              reply =
                  (String)
                      flow.getClass()
                          .getMethod(name, String.class, long.class)
                          .invoke(flow, query.get("id"), Long.parseLong(query.get("amount")));
            } catch (ReflectiveOperationException failure) {
              failure.printStackTrace();
              status = 500;
              reply =
                  String.valueOf(
                      failure instanceof InvocationTargetException ? failure.getCause() : failure);
            }
          }
          if (reply.startsWith("{"))
            exchange.getResponseHeaders().set("Content-Type", "application/json");
          exchange.sendResponseHeaders(status, reply.getBytes().length);
          exchange.getResponseBody().write(reply.getBytes());
          exchange.close();
        });
    server.start();
  }

  /** Equals Secrets.derive_secret in cases.py, so that no request has to carry the value. */
  static String deriveSecret(String sample) {
    try {
      String digest =
          HexFormat.of()
              .formatHex(
                  java.security.MessageDigest.getInstance("SHA-256")
                      .digest((System.getProperty("shop.salt") + sample).getBytes()));
      StringBuilder secret = new StringBuilder(digest.substring(0, 33));
      for (int index = 0; index < 33; index += 3)
        secret.setCharAt(index, (char) ('G' + Character.digit(digest.charAt(index), 16)));
      return secret.toString();
    } catch (java.security.NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static String formatKey(String kind, String id) {
    return NAME + ":" + kind + ":" + id;
  }

  static String getValue(String kind, String id) {
    try (Jedis redis = POOL.getResource()) {
      return redis.get(formatKey(kind, id));
    }
  }

  static long getNumber(String kind, String id) {
    return Long.parseLong(getValue(kind, id));
  }

  static void setValue(String kind, String id, Object value) {
    try (Jedis redis = POOL.getResource()) {
      redis.set(formatKey(kind, id), value.toString());
    }
  }

  static void sleepFor(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Loses an update if two calls overlap. */
  static void addUnguarded(String id, long amount, long delayMillis) {
    long balance = getNumber("wallet", id);
    sleepFor(delayMillis);
    setValue("wallet", id, balance + amount);
  }

  /** Returns false, and changes nothing, if another write intervened. */
  static boolean tryAdd(String id, long amount, long delayMillis) {
    try (Jedis redis = POOL.getResource()) {
      String key = formatKey("wallet", id);
      redis.watch(key);
      long balance = Long.parseLong(redis.get(key));
      sleepFor(delayMillis);
      Transaction transaction = redis.multi();
      transaction.set(key, Long.toString(balance + amount));
      return transaction.exec() != null;
    }
  }

  /** Charges twice if two calls overlap. */
  static void chargeOnce(String id, long amount) {
    if (getValue("paid", id) == null) {
      postCharge(id, amount);
      setValue("paid", id, "yes");
    }
  }

  static void postCharge(String id, long amount) {
    try {
      CLIENT.send(
          HttpRequest.newBuilder(
                  URI.create(
                      "http://127.0.0.1:"
                          + Integer.getInteger("shop.gateway")
                          + "/"
                          + NAME
                          + "/charges"))
              .header("Content-Type", "application/json")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      "{\"order\":\"" + id + "\",\"amount\":" + amount + "}"))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
