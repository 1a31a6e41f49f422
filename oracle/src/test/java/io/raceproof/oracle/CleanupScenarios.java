package io.raceproof.oracle;

import java.util.List;
import java.util.function.BiConsumer;

/** Two requests change one order, and one of them loses a compare-and-set. */
final class CleanupScenarios {
  private CleanupScenarios() {}

  static ModelScenario createPayments(BiConsumer<ModelClient, String> failurePath) {
    return ModelScenario.createTwin("a failure path after a lost claim")
        .withValue("order:o71", "NEW")
        .withValue("shipment:o71", "PLANNED")
        .withValue("stock:o71", 5)
        .withValue("attempt:a81", "OPEN")
        .withValue("attempt:a82", "OPEN")
        .withContested("order:o71")
        .withRequests(
            "/pay?order=o71&attempt=",
            List.of("a81", "a82"),
            (client, attempt) -> {
              if (!client.get("order:o71").equals("NEW")) {
                return "refused";
              }
              if (!client.compareAndSet("order:o71", "NEW", "PAID")) {
                failurePath.accept(client, attempt);
                return "refused";
              }
              client.post("/charges", "order=o71", "");
              return "paid";
            });
  }

  /** The loser of the last unit returns it, and still stores an allocation. */
  static ModelScenario createAllocations() {
    return ModelScenario.createTwin("a record after a lost claim")
        .withValue("stock:s71", 1)
        .withContested("stock:s71")
        .withRequests(
            "/order?sku=s71&user=",
            List.of("u81", "u82"),
            (client, user) -> {
              if (client.getNumber("stock:s71") < 1) {
                return "refused";
              }
              boolean won = client.increment("stock:s71", -1) >= 0;
              if (!won) {
                client.increment("stock:s71", 1);
              }
              client.set("order:" + user, "ALLOCATED");
              return won ? "allocated" : "waitlisted";
            });
  }

  static ModelScenario addSettlement(ModelScenario scenario) {
    return scenario.withReader(
        "payouts:o71",
        client -> {
          client.post("/charges", "payouts=" + client.get("payouts:o71"), "");
          return "settled";
        });
  }

  static ModelScenario createCancellations(boolean appendsWhenRefused) {
    return ModelScenario.createTwin("a record before a claim")
        .withValue("order:o71", "PAID")
        .withContested("order:o71")
        .withRequests(
            "/cancel?order=",
            List.of("o71", "o71"),
            (client, order) -> {
              boolean paid = client.get("order:o71").equals("PAID");
              if (paid || appendsWhenRefused) {
                client.append("payouts:o71", "45");
              }
              return paid && client.compareAndSet("order:o71", "PAID", "CANCELLED")
                  ? "cancelled"
                  : "refused";
            });
  }
}
