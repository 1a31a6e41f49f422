package io.raceproof.oracle;

import java.util.List;
import java.util.function.BiConsumer;

/** Two requests pay one order, and the loser of the compare-and-set runs a failure path. */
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
}
