package shop;

import static shop.Shop.*;

import java.util.*;

/** Double charge through an outbox that a trigger on the orders table fills. */
class TriggerOutbox {
  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryText("SELECT status FROM triggeroutbox_orders WHERE id = ?", request.id())
          .equals("paid")) return createReply(200, "paid");
      sleepFor(300);
      sql.executeUpdate(
          "UPDATE triggeroutbox_orders SET status = 'paid' WHERE id = ?", request.id());
      sql.commitTransaction();
    }
    return createReply(200, "paid");
  }
}
