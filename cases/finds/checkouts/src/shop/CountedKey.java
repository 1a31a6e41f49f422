package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * A double charge whose idempotency key holds the attempt number that each request counts in SQL.
 */
class CountedKey {
  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      if (sql.queryText("SELECT status FROM countedkey_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      long attemptCount =
          sql.queryRows("SELECT id FROM countedkey_attempts WHERE order_id = ?", request.id())
              .size();
      sql.executeUpdate("INSERT INTO countedkey_attempts (order_id) VALUES (?)", request.id());
      sleepFor(300);
      postCharge(
          "countedkey-" + request.id(),
          request.getAmount(),
          "Idempotency-Key",
          "counted-" + request.id() + "-" + attemptCount);
      sql.executeUpdate("UPDATE countedkey_orders SET status = 'paid' WHERE id = ?", request.id());
    }
    return createReply(200, "paid");
  }
}
