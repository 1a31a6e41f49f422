package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Double charge: `orders` checks the status, and a Kafka consumer charges. */
class DeepCharge {
  DeepCharge() {
    if (SERVICE.equals("payments"))
      Kafka.startConsumer("deepcharge", event -> postCharge(event.getString("order"), 2500));
  }

  Reply readFee(Request request) {
    return Deep.loadFee();
  }

  Reply payOrder(Request request) throws Exception {
    Reply reply = Deep.forwardRequest(request);
    if (reply != null) return reply;
    try (Sql sql = Sql.openConnection()) {
      if (sql.queryText("SELECT status FROM deepcharge_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      Grpc.callLedger("addToBalance", request);
      Kafka.sendRecord(
          "deepcharge", request.id(), new JSONObject().put("order", "deepcharge-" + request.id()));
      sql.executeUpdate("UPDATE deepcharge_orders SET status = 'paid' WHERE id = ?", request.id());
    }
    return createReply(200, "paid");
  }

  Reply addToBalance(Request request) {
    sleepFor(400);
    return createReply(200, REDIS.sadd("deepcharge:booked", request.id()) >= 0);
  }
}
