package shop;

import com.google.gson.annotations.JsonAdapter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A fake payment gateway that honors idempotency keys and declines amounts above 9,000. */
final class Gateway {
  record Payment(@JsonAdapter(Ids.JsonForm.class) long reference, long amount) {}

  private record Entry(String id, String endpoint, Payment payment) {}

  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  void startServer() throws IOException {
    HttpServer server = Http.createServer(Service.GATEWAY_PORT);
    server.createContext("/v1/", this::handleRequest);
    server.start();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Payment payment = Http.readBody(exchange, Payment.class);
    if (payment.amount() > 9000) {
      Http.sendResponse(exchange, 402, Map.of("error", "card_declined"));
      return;
    }
    String endpoint = exchange.getRequestURI().getPath().substring("/v1/".length());
    String id = UUID.randomUUID().toString();
    String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    Entry entry =
        entries.computeIfAbsent(
            key == null ? id : endpoint + key, unused -> new Entry(id, endpoint, payment));
    Http.sendResponse(exchange, 200, Map.of("id", entry.id(), "status", "succeeded"));
  }

  long sumAmounts(String endpoint, long reference) {
    return entries.values().stream()
        .filter(
            entry -> entry.endpoint().equals(endpoint) && entry.payment().reference() == reference)
        .mapToLong(entry -> entry.payment().amount())
        .sum();
  }
}
