package shop;

import static shop.Shop.*;

import java.util.*;

/** As CancelOvertakes, in SQL transactions. With CONTROL, both steps are Kafka messages. */
class SqlCancel {
  SqlCancel() {
    if (!CONTROL || !SERVICE.equals("inventory")) return;
    Kafka.startConsumer(
        "sqlcancel-reserve",
        event -> reserveUnit(new Request("", "", event.getString("sku"), event, null)));
    Kafka.startConsumer(
        "sqlcancel-cancel",
        event -> cancelReservation(new Request("", "", event.getString("sku"), event, null)));
  }

  Reply placeOrder(Request request) throws Exception {
    if (CONTROL) {
      Kafka.sendRecord("sqlcancel-reserve", request.id(), request.body().put("sku", request.id()));
      sleepFor(500);
      Kafka.sendRecord("sqlcancel-cancel", request.id(), request.body());
      return createReply(409, "cancelled");
    }
    try {
      return sendRequest(
          "inventory", "/sqlcancel/reserveUnit/" + request.id(), request.body(), 500);
    } catch (java.net.http.HttpTimeoutException timeout) {
      callService("inventory", "cancelReservation", request);
      return createReply(409, "cancelled");
    }
  }

  Reply reserveUnit(Request request) throws Exception {
    sendRequest("provider", "/v1/query", request.body(), 5000);
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.queryNumber(
              "SELECT quantity FROM sqlcancel_stock WHERE id = ? FOR UPDATE", request.id())
          < 1) return createReply(409, "sold out");
      sql.executeUpdate(
          "UPDATE sqlcancel_stock SET quantity = quantity - 1 WHERE id = ?", request.id());
      sql.executeUpdate(
          "INSERT INTO sqlcancel_orders VALUES (?, 'reserved')", request.body().getString("order"));
      sql.commitTransaction();
    }
    return createReply(200, "reserved");
  }

  Reply cancelReservation(Request request) throws Exception {
    try (Sql sql = Sql.beginTransaction()) {
      if (sql.executeUpdate(
              "DELETE FROM sqlcancel_orders WHERE id = ?", request.body().getString("order"))
          == 1)
        sql.executeUpdate(
            "UPDATE sqlcancel_stock SET quantity = quantity + 1 WHERE id = ?", request.id());
      sql.commitTransaction();
    }
    return createReply(200, "cancelled");
  }
}
