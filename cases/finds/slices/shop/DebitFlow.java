package shop;

import org.json.JSONObject;

/** A lost debit in inventory. A subclass supplies the fix. */
abstract class DebitFlow extends Flow {
  abstract void applyFixedDebit(String id, int amount);

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> setValue("wallet:" + id, 1000);
      case "order" -> callInventory(id, "debit", body);
      default -> {
        if (FIXED) {
          applyFixedDebit(id, body.getInt("amount"));
        } else {
          applyDebit(id, body.getInt("amount"));
        }
      }
    }
    return createResponse(200, "ok", true);
  }

  void applyDebit(String id, int amount) {
    int wallet = getInt("wallet:" + id);
    sleepMillis(400);
    setValue("wallet:" + id, wallet - amount);
  }
}
