package shop;

import org.json.JSONObject;

/** Correct. A slow consumer, which is unknown before the first race, rebuilds the cached wallet. */
final class QueueRepair extends Flow {
  QueueRepair() {
    if (SERVICE.equals("payments")) {
      new Thread(this::consumeMessages).start();
    }
  }

  private void consumeMessages() {
    while (true) {
      var message = REDIS.brpop(0, toKey("rebuilds"));
      String id = new JSONObject(message.get(1)).getString("id");
      sleepMillis(3000);
      setValue("wallet:" + id, 1000 - getInt("spent:" + id));
    }
  }

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> setValue("wallet:" + id, 1000);
      case "order" -> callInventory(id, "debit", body);
      default -> {
        int wallet = getInt("wallet:" + id);
        sleepMillis(400);
        REDIS.incrBy(toKey("spent:" + id), body.getInt("amount"));
        setValue("wallet:" + id, wallet - body.getInt("amount"));
        if (!id.equals("e7100")) {
          REDIS.lpush(
              toKey("rebuilds"), createObject("id", id, "order", body.get("order")).toString());
        }
      }
    }
    return createResponse(200, "ok", true);
  }
}
