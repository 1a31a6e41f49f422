package shop;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.json.JSONObject;

/**
 * A lost debit on a key that 13 sites write blindly. The slow gateway's read arrives after
 * inventory's writes.
 */
final class LateWide extends Flow {
  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> {
        List<CompletableFuture<Response>> calls =
            Stream.of(
                    "red blue green black white pink grey brown gold teal cyan lime plum"
                        .split(" "))
                .map(
                    name ->
                        CompletableFuture.supplyAsync(
                            () -> callService("payments", id, name, body),
                            task -> new Thread(task).start()))
                .toList();
        calls.forEach(CompletableFuture::join);
      }
      case "order" -> {
        int wallet = getInt("wallet:" + id);
        sleepMillis(400);
        callInventory(id, "store", createObject("balance", wallet - body.getInt("amount")));
        sleepMillis(4200);
      }
      case "store" -> setValue("wallet:" + id, body.getInt("balance"));
      default -> setValue("wallet:" + id, 1000);
    }
    return createResponse(200, "ok", true);
  }
}
