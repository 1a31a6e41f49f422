package io.raceproof.oracle;

import io.raceproof.protocol.finding.Harm;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Bugs and twins that store a generated value in a format that no fixed rule recognizes. */
final class NoiseScenarios {
  private static final Map<String, Function<SplittableRandom, String>> FORMATS =
      Map.of(
          "short number", random -> Integer.toString(random.nextInt(100, 1000)),
          "long number", random -> Long.toString(random.nextLong(1L << 62, Long.MAX_VALUE)),
          "order number", random -> "ORD-" + Long.toString(random.nextLong(1L << 40), 32),
          "letters",
              random ->
                  random
                      .ints(8, 'a', 'z')
                      .mapToObj(Character::toString)
                      .collect(Collectors.joining()),
          "thread name", random -> "pool-1-thread-" + random.nextInt(200),
          "time of day", random -> "Fri 06:58:" + random.nextInt(10, 60));

  private NoiseScenarios() {}

  static Stream<ModelScenario> streamAll() {
    return Stream.concat(
        FORMATS.entrySet().stream()
            .flatMap(
                format ->
                    streamForFormat(
                        format.getKey(), client -> format.getValue().apply(client.createRandom()))),
        Stream.of(
            ModelScenario.createTwin("miss counter that equals a cached number by chance")
                .withValue("misses", 21)
                .withRequests(
                    "/show?sku=s1&user=",
                    List.of("u1", "u2"),
                    (client, user) -> {
                      if (client.get("cache:s1") == null) {
                        client.increment("misses", 1);
                        client.set("cache:s1", "{\"price\":23}");
                      }
                      return "ok";
                    }),
            ModelScenario.createBug("balance plus a random bonus", Harm.LOST_UPDATE)
                .withValue("balance:u1", 500)
                .withRequests(
                    "/spin?user=u1&round=",
                    List.of("r1", "r2"),
                    (client, round) -> {
                      client.set(
                          "balance:u1",
                          client.getNumber("balance:u1") + client.createRandom().nextInt(1, 100));
                      return "ok";
                    })));
  }

  private static Stream<ModelScenario> streamForFormat(
      String format, Function<ModelClient, String> generator) {
    return Stream.of(
        ModelScenario.createTwin("repeated cancellation stamped with a " + format)
            .withValue("order:o1", "{\"state\":\"open\"}")
            .withRequests(
                "/cancel?order=",
                List.of("o1", "o1"),
                (client, order) -> {
                  if (!client.get("order:o1").contains("open")) {
                    return "already cancelled";
                  }
                  client.set(
                      "order:o1",
                      "{\"state\":\"cancelled\",\"stamp\":\"" + generator.apply(client) + "\"}");
                  return "cancelled";
                }),
        ModelScenario.createTwin("idempotent charge stamped with a " + format)
            .withRequests(
                "/pay?order=",
                List.of("o1", "o1"),
                (client, order) -> {
                  if (client.get("paid:o1") == null) {
                    client.post("/charges", "order=o1&stamp=" + generator.apply(client), order);
                    client.set("paid:o1", generator.apply(client));
                  }
                  return "paid";
                }),
        ModelScenario.createBug("cart lines stamped with a " + format, Harm.LOST_UPDATE)
            .withValue("cart:c1", "s0")
            .withRequests(
                "/add?cart=c1&sku=",
                List.of("s1", "s2"),
                (client, sku) -> {
                  client.set(
                      "cart:c1", client.get("cart:c1") + "," + sku + ":" + generator.apply(client));
                  return "ok";
                }));
  }
}
