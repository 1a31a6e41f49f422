package shop;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.params.SetParams;

/** A model-labelled flow. Its class name prefixes its URLs and its Redis keys. */
abstract class NamedFlow extends Flow {
  static final ExecutorService EXECUTOR = Executors.newCachedThreadPool();
  final String name = getClass().getSimpleName().toLowerCase();

  String toKey(String kind, String id) {
    return name + ":" + kind + ":" + id;
  }

  static void delayWrite() throws InterruptedException {
    Thread.sleep(300);
  }
}

/** Two requests can charge one invoice. The action `settle` offsets the surplus charge. */
abstract class ChargeFlow extends NamedFlow {
  String getChargePath() {
    return "/v1/charges";
  }

  void offsetCharge(String chargeId, String body) throws Exception {
    postJson(GATEWAY_URL + "/v1/refunds", formatJson("charge", chargeId));
  }

  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    switch (action) {
      case "create" -> redis.set(toKey("invoice", id), "pending");
      case "settle" -> offsetCharge(getText(body, "charge"), body);
      default -> {
        if (!"pending".equals(redis.get(toKey("invoice", id)))) {
          return CONFLICT;
        }
        delayWrite();
        postJson(
            GATEWAY_URL + getChargePath(), formatJson("invoice", name + ":" + id, "amount", 70));
        redis.set(toKey("invoice", id), "paid");
      }
    }
    return OK;
  }
}

final class CancelByUpdate extends ChargeFlow {
  @Override
  void offsetCharge(String chargeId, String body) throws Exception {
    postJson(GATEWAY_URL + "/v1/charges/" + chargeId, formatJson("state", "cancelled"));
  }
}

final class LargeUpload extends ChargeFlow {}

/** The reconciler takes the surplus charge from the provider's report. */
final class LargeReport extends ChargeFlow {
  @Override
  void offsetCharge(String chargeId, String body) throws Exception {
    super.offsetCharge(getText(postJson(GATEWAY_URL + "/v1/reports", "{}"), "surplus"), body);
  }
}

/** Correct: the provider charges an invoice once, and numbers each request that it gets. */
final class AttemptId extends ChargeFlow {
  @Override
  String getChargePath() {
    return "/v1/payment/requests";
  }
}

/** Correct: the stock check is advisory, and the provider grants the unit to one buyer. */
final class EchoFlag extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    if (action.equals("create")) {
      redis.set(toKey("stock", id), "1");
      return OK;
    }
    long stock = Long.parseLong(redis.get(toKey("stock", id)));
    if (stock < 1) {
      return CONFLICT;
    }
    delayWrite();
    redis.set(toKey("stock", id), String.valueOf(stock - 1));
    String reply =
        postJson(
            GATEWAY_URL + "/v1/claims",
            formatJson(
                "item",
                name + ":" + id,
                "user",
                getText(body, "user"),
                "gift",
                Boolean.valueOf(getText(body, "gift")),
                "express",
                Boolean.valueOf(getText(body, "express"))));
    redis.set(toKey("order", getText(body, "order")), reply);
    return new Response(202, "{\"ok\":true}");
  }
}

/** Correct: of the buyers of a single unit, the one whose DECR returns 0 wins. */
final class ZeroWins extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    if (action.equals("create")) {
      redis.set(toKey("stock", id), "1");
      return OK;
    }
    if (Long.parseLong(redis.get(toKey("stock", id))) < 1) {
      return CONFLICT;
    }
    delayWrite();
    long left = redis.decr(toKey("stock", id));
    boolean granted = "true".equals(getText(body, "control")) ? left >= 0 : left == 0;
    redis.set(toKey("granted", getText(body, "order")), granted ? "1" : "0");
    return new Response(202, "{\"ok\":true}");
  }
}

/** Correct: an atomic debit, and an event with the resulting balance for an append-only log. */
final class AuditEvent extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    if (action.equals("create")) {
      redis.set(toKey("wallet", id), "1000");
      return OK;
    }
    if (redis.get(toKey("wallet", id)) == null) {
      return CONFLICT;
    }
    delayWrite();
    long balance = redis.decrBy(toKey("wallet", id), getNumber(body, "amount"));
    postJson(
        GATEWAY_URL + "/v1/events",
        formatJson("wallet", id, "amount", getNumber(body, "amount"), "balance_after", balance));
    return OK;
  }
}

/** Correct: WATCH aborts the later transaction, whose client gets status 400. */
final class WatchAbort extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("wallet", id);
    if (action.equals("create")) {
      redis.set(key, "1000");
      return OK;
    }
    redis.watch(key);
    long balance = Long.parseLong(redis.get(key));
    delayWrite();
    Transaction transaction = redis.multi();
    transaction.set(key, String.valueOf(balance - getNumber(body, "amount")));
    List<Object> results = transaction.exec();
    return results == null || results.isEmpty()
        ? new Response(400, "{\"error\":\"try again\"}")
        : OK;
  }
}

/** Correct: INCR is a lock, and a request that finds it held gets status 400. */
final class CounterLock extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("wallet", id);
    if (action.equals("create")) {
      redis.set(key, "1000");
      return OK;
    }
    try {
      if (redis.incr(toKey("lock", id)) > 1) {
        return new Response(400, "{\"error\":\"busy\"}");
      }
      long balance = Long.parseLong(redis.get(key));
      delayWrite();
      redis.set(key, String.valueOf(balance - getNumber(body, "amount")));
      return OK;
    } finally {
      redis.decr(toKey("lock", id));
    }
  }
}

/** Correct: a view is counted in the background, and the page shows whatever count it finds. */
final class AsyncViews extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("views", id);
    if (action.equals("create")) {
      redis.set(key, "10");
      return OK;
    }
    EXECUTOR.submit(
        () -> {
          simulateWork();
          try (Jedis connection = Server.POOL.getResource()) {
            return connection.incr(key);
          }
        });
    return createResponse("views", Long.parseLong(redis.get(key)));
  }
}

/**
 * Correct: a spend is added in the background, and the receipt stores the total that precedes it or
 * includes it.
 */
final class AsyncTotal extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("seen", id);
    if (action.equals("create")) {
      return OK;
    }
    String user = getText(body, "user");
    EXECUTOR.submit(
        () -> {
          simulateWork();
          try (Jedis connection = Server.POOL.getResource()) {
            return connection.sadd(key, user);
          }
        });
    long viewerCount = redis.scard(key);
    redis.set(toKey("badge", id), String.valueOf(viewerCount), SetParams.setParams().ex(3600));
    return OK;
  }
}

/** A lost debit in a callee, on a path whose id is a word. */
final class WordPath extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("wallet", id);
    switch (action) {
      case "create" -> redis.set(key, "1000");
      case "order" -> {
        long balance = Long.parseLong(redis.get(key));
        delayWrite();
        postJson(
            System.getenv("LEDGER_URL") + "/wordpath/" + id + "/store",
            formatJson("balance", balance - getNumber(body, "amount")));
      }
      default -> redis.set(key, getText(body, "balance"));
    }
    return OK;
  }
}

/** A lost addition to a tally whose kind the request names. */
final class Tally extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey(getText(body, "kind"), id);
    if (action.equals("create")) {
      redis.set(key, "1000");
      return OK;
    }
    long total = Long.parseLong(redis.get(key));
    delayWrite();
    redis.set(key, String.valueOf(total + getNumber(body, "amount")));
    return OK;
  }
}

/** Correct: the wallet is a cache of an append-only ledger, and its only reader repairs it. */
final class WordRepair extends NamedFlow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = toKey("wallet", id);
    switch (action) {
      case "create" -> {
        redis.set(toKey("ledger", id), "1000");
        redis.set(key, "1000");
      }
      case "order" -> {
        long balance = Long.parseLong(redis.get(key));
        delayWrite();
        redis.decrBy(toKey("ledger", id), getNumber(body, "amount"));
        redis.set(key, String.valueOf(balance - getNumber(body, "amount")));
      }
      default -> {
        String balance = redis.get(toKey("ledger", id));
        if (!balance.equals(redis.get(key))) {
          redis.set(key, balance);
        }
        return createResponse("balance", Long.parseLong(balance));
      }
    }
    return OK;
  }
}

/**
 * Correct: a debit in PostgreSQL under a guard. The request that loses the conflict changes nothing
 * and gets status 400.
 */
abstract class SqlDebit extends NamedFlow {
  boolean tryLock(java.sql.Statement statement, String id) throws java.sql.SQLException {
    return true;
  }

  String getLockClause() {
    return "";
  }

  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    try (var connection = java.sql.DriverManager.getConnection(System.getenv("JDBC_URL"));
        var statement = connection.createStatement()) {
      if (action.equals("create")) {
        statement.executeUpdate("insert into " + name + " values (" + id + ", 1000)");
        return OK;
      }
      connection.setAutoCommit(false);
      if (this instanceof SerializableDebit) {
        connection.setTransactionIsolation(java.sql.Connection.TRANSACTION_SERIALIZABLE);
      }
      try {
        if (tryLock(statement, id)) {
          var rows =
              statement.executeQuery(
                  "select balance from " + name + " where id = " + id + getLockClause());
          if (rows.next()) {
            long balance = rows.getLong(1) - getNumber(body, "amount");
            delayWrite();
            statement.executeUpdate(
                "update " + name + " set balance = " + balance + " where id = " + id);
            connection.commit();
            return OK;
          }
        }
      } catch (java.sql.SQLException conflict) {
        // The rollback and the status below handle it.
      }
      connection.rollback();
      return new Response(400, "{\"error\":\"try again\"}");
    }
  }
}

final class SerializableDebit extends SqlDebit {}

final class NowaitDebit extends SqlDebit {
  @Override
  String getLockClause() {
    return " for update nowait";
  }
}

final class AdvisoryDebit extends SqlDebit {
  @Override
  boolean tryLock(java.sql.Statement statement, String id) throws java.sql.SQLException {
    var rows = statement.executeQuery("select pg_try_advisory_xact_lock(" + id + ")");
    return rows.next() && rows.getBoolean(1);
  }
}
