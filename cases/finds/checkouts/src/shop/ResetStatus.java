package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** A slow duplicate sets a paid order back to `approved`, and the job charges it again. */
class ResetStatus {
  ResetStatus() {
    scheduleJob(500, this::chargeOrders);
  }

  Reply payOrder(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      if (!sql.queryText("SELECT status FROM resetstatus_orders WHERE id = ?", request.id())
          .equals("open")) return createReply(200, "approved");
      sendRequest("provider", "/v1/query", new JSONObject().put("order", request.id()), 5000);
      sql.executeUpdate(
          "UPDATE resetstatus_orders SET status = 'approved' WHERE id = ?", request.id());
    }
    return createReply(200, "approved");
  }

  void chargeOrders() throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows("SELECT id FROM resetstatus_orders WHERE status = 'approved'")) {
        postCharge("resetstatus-" + row[0], 2500);
        sql.executeUpdate("UPDATE resetstatus_orders SET status = 'paid' WHERE id = ?", row[0]);
      }
    }
  }
}
