package shop;

import org.json.JSONObject;

/**
 * A lost debit whose fix adds a guard, and leaves the sites of the read and the write unchanged.
 */
abstract class GuardedDebit extends Flow {
  /** Returns the action that releases the guard. */
  abstract Runnable acquireGuard(String id);

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> setValue("wallet:" + id, 1000);
      case "order" -> callInventory(id, "debit", body);
      default -> {
        Runnable release = FIXED ? acquireGuard(id) : () -> {};
        int wallet = getInt("wallet:" + id);
        sleepMillis(400);
        setValue("wallet:" + id, wallet - body.getInt("amount"));
        release.run();
      }
    }
    return createResponse(200, "ok", true);
  }
}
