package shop;

import org.json.JSONObject;

/**
 * Correct. Before it shows the cached balance, the gateway compares it with its ledger, and
 * rewrites the cache.
 */
final class ReadRepair extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id, body);
      case "order" -> handleOrder(id, body);
      case "page" -> handlePage(id, body);
      case "balance" -> handleBalance(id, body);
      case "debit" -> handleDebit(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id, JSONObject body) {
    setValue("wallet:" + id, 1000);
    return createResponse(200, "ok", true);
  }

  private Response handleOrder(String id, JSONObject body) {
    callInventory(id, "debit", body);
    REDIS.rpush(toKey("ledger:" + id), "" + body.getInt("amount"));
    return createResponse(200, "ok", true);
  }

  private Response handlePage(String id, JSONObject body) {
    int cached = callInventory(id, "balance", createObject()).body().getInt("wallet");
    int wallet = 1000;
    for (String entry : REDIS.lrange(toKey("ledger:" + id), 0, -1)) {
      wallet -= Integer.parseInt(entry);
    }
    if (cached != wallet) {
      setValue("wallet:" + id, wallet);
    }
    return createResponse(200, "wallet", wallet);
  }

  private Response handleBalance(String id, JSONObject body) {
    return createResponse(200, "wallet", getInt("wallet:" + id));
  }

  private Response handleDebit(String id, JSONObject body) {
    int wallet = getInt("wallet:" + id);
    sleepMillis(300);
    setValue("wallet:" + id, wallet - body.getInt("amount"));
    return createResponse(200, "ok", true);
  }
}
