package shop;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.json.JSONObject;

/**
 * A real double charge. The duplicate check stores the reply of payments, which charges in the
 * background.
 */
final class AsyncCharge extends Flow {
  private static final ExecutorService WORKERS = Executors.newFixedThreadPool(4);

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    return switch (action) {
      case "order" -> handleOrder(id, body);
      case "place" -> handlePlace(id, body);
      case "submit" -> handleSubmit(id, body);
      default -> createResponse(404, "error", "unknown action");
    };
  }

  private Response handleOrder(String id, JSONObject body) {
    return callInventory(id, "place", body);
  }

  private Response handlePlace(String id, JSONObject body) {
    String status = getValue("payment:" + body.getString("order"));
    if (status == null) {
      status = callService("payments", id, "submit", body).body().getString("status");
      setValue("payment:" + body.getString("order"), status);
    }
    return createResponse(200, "status", status);
  }

  private Response handleSubmit(String id, JSONObject body) {
    sleepMillis(300);
    WORKERS.execute(
        () -> {
          sleepMillis(50);
          createCharge(id, body.getInt("amount"));
        });
    return createResponse(202, "status", "accepted");
  }
}
