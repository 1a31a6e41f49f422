package shop;

import org.json.JSONObject;

/**
 * A lost debit. The fix subtracts atomically, behind a stale check in a sibling that the order
 * already called.
 */
final class MovedCheck extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "create" -> handleCreate(id, body);
      case "order" -> handleOrder(id, body);
      case "validate" -> handleValidate(id, body);
      case "debit" -> handleDebit(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleCreate(String id, JSONObject body) {
    setValue("wallet:" + id, id.compareTo("e7110") < 0 ? 1000 : 100);
    return createResponse(200, "ok", true);
  }

  private Response handleOrder(String id, JSONObject body) {
    if (callService("payments", id, "validate", body).status() != 200) {
      return createResponse(409, "error", "refused");
    }
    return callInventory(id, "debit", body);
  }

  private Response handleValidate(String id, JSONObject body) {
    if (FIXED && !CONTROL && getInt("wallet:" + id) < body.getInt("amount")) {
      return createResponse(409, "error", "refused");
    }
    return createResponse(200, "ok", true);
  }

  private Response handleDebit(String id, JSONObject body) {
    int wallet = 0;
    if (!FIXED || CONTROL) {
      wallet = getInt("wallet:" + id);
      if (wallet < body.getInt("amount")) {
        return createResponse(409, "error", "refused");
      }
    }
    sleepMillis(300);
    if (FIXED) {
      REDIS.decrBy(toKey("wallet:" + id), body.getInt("amount"));
    } else {
      setValue("wallet:" + id, wallet - body.getInt("amount"));
    }
    return createResponse(200, "ok", true);
  }
}
