package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import redis.clients.jedis.Jedis;

/**
 * A model-labelled flow. Its class name prefixes its URLs and its Redis keys, and names its table.
 */
abstract class NamedFlow extends Flow {
  final String name = getClass().getSimpleName().toLowerCase();

  String toKey(String kind, String id) {
    return name + ":" + kind + ":" + id;
  }

  static void delayWrite() throws InterruptedException {
    Thread.sleep(300);
  }

  /**
   * Returns the first column of the first row, or 0 for a write. {@code @} stands for the table.
   */
  long executeSql(String sql, Object... parameters) throws SQLException {
    try (Connection connection = DriverManager.getConnection(System.getenv("JDBC_URL"));
        PreparedStatement statement = connection.prepareStatement(sql.replace("@", name))) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return statement.execute() && statement.getResultSet().next()
          ? statement.getResultSet().getLong(1)
          : 0;
    }
  }
}

/**
 * A lost debit. The identity provider names the user, and a later deposit adds to the wrong
 * balance.
 */
final class LaterDeposit extends NamedFlow {
  private static String fetchUser(String body) throws IOException {
    try (InputStream input =
        new URL(GATEWAY_URL + "/v1/whoami?login=" + getText(body, "login")).openStream()) {
      return getText(new String(input.readAllBytes(), UTF_8), "user");
    }
  }

  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    if (action.equals("create")) {
      redis.set(toKey("wallet", id), "1000");
      return OK;
    }
    String key = toKey("wallet", fetchUser(body));
    if (action.equals("deposit")) {
      redis.set(key, String.valueOf(Long.parseLong(redis.get(key)) + getNumber(body, "amount")));
      return OK;
    }
    long balance = Long.parseLong(redis.get(key));
    delayWrite();
    redis.set(key, String.valueOf(balance - getNumber(body, "amount")));
    return OK;
  }
}

/**
 * A lost cart item. The checkout finds the cart through the session, orders its items and deletes
 * it.
 */
final class LaterCheckout extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("cart", id);
    switch (action) {
      case "create" -> redis.set(toKey("visit", getText(body, "visit")), id);
      case "show" -> {
        if (redis.get(key) == null) {
          redis.set(key, "[]");
        }
      }
      case "checkout" -> {
        String user = redis.get(toKey("visit", getText(body, "visit")));
        redis.set(toKey("purchase", user), redis.get(toKey("cart", user)));
        redis.del(toKey("cart", user));
      }
      default -> {
        String cart = redis.get(key);
        delayWrite();
        redis.set(
            key,
            cart.replace(
                "]", (cart.length() > 2 ? "," : "") + "\"" + getText(body, "item") + "\"]"));
      }
    }
    return OK;
  }
}

/** An oversell in PostgreSQL. */
abstract class SqlOversell extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    int rowId = Integer.parseInt(id);
    switch (action) {
      case "create" -> executeSql("insert into @ values (?, ?, 1)", rowId, "sku-" + id);
      case "restock" ->
          executeSql(
              "update @ set quantity = quantity + ? where sku = ?",
              getNumber(body, "amount"),
              "sku-" + id);
      case "writeoff" ->
          executeSql(
              "update @ set quantity = quantity - ? where id = ?",
              getNumber(body, "amount"),
              rowId);
      default -> {
        if (executeSql("select quantity from @ where id = ?", rowId) < 1) {
          return CONFLICT;
        }
        delayWrite();
        executeSql(
            "update @ set quantity = quantity - 1 where id = ?" + getReturningClause(id), rowId);
      }
    }
    return OK;
  }

  String getReturningClause(String id) {
    return "";
  }
}

final class OtherRestock extends SqlOversell {}

final class LaterWriteoff extends SqlOversell {}

final class ReturnedSubquery extends SqlOversell {
  /** The control's id is 7102. */
  @Override
  String getReturningClause(String id) {
    return id.endsWith("2")
        ? " returning id"
        : " returning id, (select count(*) from @_ledger where account = @.id)";
  }
}

/** An oversell in Redis. */
abstract class RedisOversell extends NamedFlow {
  abstract void adjustStock(Jedis redis, String id, String body);

  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("stock", id);
    switch (action) {
      case "create" -> redis.set(key, "1");
      case "adjust" -> adjustStock(redis, id, body);
      default -> {
        if (Long.parseLong(redis.get(key)) < 1) {
          return CONFLICT;
        }
        delayWrite();
        redis.decr(key);
        redis.sadd(toKey("orders", id), getText(body, "order"));
      }
    }
    return OK;
  }
}

/** A second sales channel has a correct script, which refuses the sale and changes nothing. */
final class RefusedScript extends RedisOversell {
  @Override
  void adjustStock(Jedis redis, String id, String body) {
    redis.eval(
        "if tonumber(redis.call('GET', KEYS[1])) < 1 then return 0 end redis.call('DECR', KEYS[1]) return 1",
        List.of(toKey("stock", id)),
        List.of());
  }
}

/**
 * Correct: the gateway cancels the surplus order, and the handler recounts the stock from the
 * orders.
 */
final class RecountedCancel extends RedisOversell {
  @Override
  void adjustStock(Jedis redis, String id, String body) {
    redis.srem(toKey("orders", id), getText(body, "order"));
    if ("true".equals(getText(body, "control"))) {
      redis.incr(toKey("stock", id));
    } else {
      redis.set(toKey("stock", id), String.valueOf(1 - redis.scard(toKey("orders", id))));
    }
  }
}

/**
 * Correct: the balance is a copy of the ledger's sum, and an outside scheduler has it recomputed.
 */
final class SqlRecount extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    int rowId = Integer.parseInt(id);
    switch (action) {
      case "create" -> executeSql("insert into @ values (?, ?, 1000)", rowId, "sku-" + id);
      case "recount" -> {
        if ("true".equals(getText(body, "control"))) {
          long sum =
              executeSql("select coalesce(sum(amount), 0) from @_ledger where account = ?", rowId);
          executeSql("update @ set quantity = ? where id = ?", 1000 - sum, rowId);
        } else {
          executeSql(
              "update @ set quantity = 1000 - (select coalesce(sum(amount), 0) from @_ledger where account = ?) where id = ?",
              rowId,
              rowId);
        }
      }
      default -> {
        long balance = executeSql("select quantity from @ where id = ?", rowId);
        delayWrite();
        executeSql(
            "insert into @_ledger values (?, ?, ?)",
            getText(body, "order"),
            rowId,
            getNumber(body, "amount"));
        executeSql(
            "update @ set quantity = ? where id = ?", balance - getNumber(body, "amount"), rowId);
      }
    }
    return OK;
  }
}

/** Correct: the gateway has the service {@code backoffice} cancel the surplus order. */
final class RemoteCancel extends RedisOversell {
  @Override
  void adjustStock(Jedis redis, String id, String body) {
    redis.srem(toKey("orders", id), getText(body, "order"));
    redis.incr(toKey("stock", id));
  }
}

/**
 * An oversell whose requests hold nothing that is redacted. Only {@code adjust} gets an address.
 */
final class TwoHomes extends RedisOversell {
  @Override
  void adjustStock(Jedis redis, String id, String body) {
    redis.set(toKey("newsletter", id), getText(body, "email"));
  }
}

/** An oversell on a key with many later writes that take back no order. */
final class BusyKey extends RedisOversell {
  @Override
  void adjustStock(Jedis redis, String id, String body) {
    redis.incrBy(toKey("stock", id), 50);
  }
}
