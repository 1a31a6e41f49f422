package io.raceproof.oracle;

import java.util.List;
import java.util.function.Consumer;

/** Requests that write their part, and then take a longer path if they see another's. */
final class CompletionScenarios {
  private CompletionScenarios() {}

  static ModelScenario createReservation() {
    return ModelScenario.createTwin("a tentative reservation")
        .withValue("reserved:i1", 0)
        .withRequests(
            "/reserve?item=i1&user=",
            List.of("u1", "u2"),
            (client, user) -> {
              client.increment("reserved:i1", 1);
              if (client.getNumber("reserved:i1") <= 1) {
                return "reserved";
              }
              client.increment("reserved:i1", -1);
              client.append("refusals:i1", user);
              return "sold out";
            });
  }

  static ModelScenario createReservationWithReleaseCounter() {
    return ModelScenario.createTwin("a reservation that a second counter rolls back")
        .withValue("stock:i1#reserved", 0)
        .withValue("stock:i1#released", 0)
        .withRequests(
            "/reserve?item=i1&amount=",
            List.of("70", "80"),
            (client, amount) -> {
              client.increment("stock:i1#reserved", Long.parseLong(amount));
              long usedAmount =
                  client.runLocked(
                      () ->
                          client.getNumber("stock:i1#reserved")
                              - client.getNumber("stock:i1#released"));
              if (usedAmount <= 100) {
                return "approved";
              }
              client.increment("stock:i1#released", Long.parseLong(amount));
              return "declined";
            });
  }

  /**
   * Each request charges and reserves its amount. Over the limit, it subtracts the amount from
   * {@code rollbackKey} and sends {@code refundBody}, in which {@code AMOUNT} is that amount.
   */
  static ModelScenario createChargedReservation(String rollbackKey, String refundBody) {
    return ModelScenario.createTwin("a reservation that is charged and refunded")
        .withValue("reserved:i1", 0)
        .withValue("released:i1", 0)
        .withRequests(
            "/reserve?item=i1&amount=",
            List.of("70", "80"),
            (client, amount) -> {
              client.post("/transfers", "item=i1&amount=" + amount, "");
              client.increment("reserved:i1", Long.parseLong(amount));
              long usedAmount =
                  client.runLocked(
                      () -> client.getNumber("reserved:i1") + client.getNumber("released:i1"));
              if (usedAmount <= 100) {
                return "approved";
              }
              client.increment(rollbackKey, -Long.parseLong(amount));
              client.post("/refunded/charges", refundBody.replace("AMOUNT", amount), "");
              return "declined";
            });
  }

  static ModelScenario createIdempotentApproval() {
    Consumer<ModelClient> completion =
        client -> {
          client.set("state:i1", "approved");
          client.post("/charges", "invoice=i1", "i1");
        };

    return createApproval(completion, "complete");
  }

  static ModelScenario createApproval(Consumer<ModelClient> completion, String finalAnswer) {
    return ModelScenario.createTwin("two approvals")
        .withRequests(
            "/approve?invoice=i1&user=",
            List.of("u1", "u2"),
            (client, user) -> {
              client.set("approvals:i1#" + user, "yes");
              if (client.get("approvals:i1#" + (user.equals("u1") ? "u2" : "u1")) == null) {
                return "waiting";
              }
              completion.accept(client);
              return finalAnswer;
            });
  }
}
