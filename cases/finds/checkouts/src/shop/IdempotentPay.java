package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Correct: both clicks send one idempotency key. */
class IdempotentPay {
  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryText("SELECT status FROM idempotentpay_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      sleepFor(300);
      String charge =
          postCharge(
              "idempotentpay-" + request.id(),
              request.getAmount(),
              "Idempotency-Key",
              "pay-" + request.id());
      sql.executeUpdate(
          "UPDATE idempotentpay_orders SET status = 'paid' WHERE id = ?", request.id());
      sql.commitTransaction();
      REDIS.setex(
          "idempotentpay:response:" + request.id(),
          86400,
          new JSONObject().put("charge", charge).put("request", UUID.randomUUID()).toString());
      return createReply(200, "paid");
    }
  }
}
