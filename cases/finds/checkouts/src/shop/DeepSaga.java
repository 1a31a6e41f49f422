package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Correct: a consumer in another service allocates the unit atomically, or cancels the order and
 * returns the unit by gRPC.
 */
class DeepSaga {
  DeepSaga() {
    if (SERVICE.equals("payments"))
      Kafka.startConsumer(
          "deepsaga",
          event -> {
            boolean isAllocated = REDIS.decr("deepsaga:available:" + event.getString("sku")) >= 0;
            if (!isAllocated) {
              REDIS.incr("deepsaga:available:" + event.getString("sku"));
              Grpc.callLedger(
                  "returnUnit", new Request("deepsaga", "", event.getString("sku"), event, null));
            }
            try (Sql sql = Sql.openConnection()) {
              sql.executeUpdate(
                  "UPDATE deepsaga_orders SET status = ? WHERE id = ?",
                  isAllocated ? "confirmed" : "cancelled",
                  event.getString("order"));
            }
          });
  }

  Reply readFee(Request request) {
    return Deep.loadFee();
  }

  Reply placeOrder(Request request) throws Exception {
    Reply reply = Deep.forwardRequest(request);
    if (reply != null) return reply;
    if (!Grpc.callLedger("takeUnit", request)) return createReply(409, "sold out");
    try (Sql sql = Sql.openConnection()) {
      sql.executeUpdate(
          "INSERT INTO deepsaga_orders VALUES (?, 'pending')", request.body().getString("order"));
    }
    Kafka.sendRecord("deepsaga", request.id(), request.body().put("sku", request.id()));
    return createReply(202, "pending");
  }

  Reply takeUnit(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      if (sql.queryNumber("SELECT quantity FROM deepsaga_stock WHERE id = ?", request.id()) < 1)
        return createReply(409, "sold out");
      sleepFor(400);
      sql.executeUpdate(
          "UPDATE deepsaga_stock SET quantity = quantity - 1 WHERE id = ?", request.id());
    }
    return createReply(200, "taken");
  }

  Reply returnUnit(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      return createReply(
          200,
          sql.executeUpdate(
              "UPDATE deepsaga_stock SET quantity = quantity + 1 WHERE id = ?", request.id()));
    }
  }
}
