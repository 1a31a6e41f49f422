package shop;

import static shop.Shop.*;

import java.util.*;

/** Oversell in a gRPC service at depth 4, with an order in SQL and a charge by a Kafka consumer. */
class DeepSale {
  DeepSale() {
    if (SERVICE.equals("payments"))
      Kafka.startConsumer(
          "deepsale",
          event ->
              postCharge(
                  event.getString("order"), 2500, "Idempotency-Key", event.getString("order")));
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
          "INSERT INTO deepsale_orders VALUES (?, 'placed')", request.body().getString("order"));
    }
    Kafka.sendRecord("deepsale", request.id(), request.body());
    return createReply(200, "placed");
  }

  Reply takeUnit(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      if (sql.queryNumber("SELECT quantity FROM deepsale_stock WHERE id = ?", request.id()) < 1)
        return createReply(409, "sold out");
      sleepFor(400);
      sql.executeUpdate(
          "UPDATE deepsale_stock SET quantity = quantity - 1 WHERE id = ?", request.id());
    }
    return createReply(200, "taken");
  }
}
