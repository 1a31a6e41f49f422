package io.raceproof.oracle;

import io.raceproof.protocol.finding.Harm;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Two requests both succeed, and leave the state that one of them leaves alone. */
final class RepeatScenarios {
  private static final List<String> USERS = List.of("u1", "u2");

  private RepeatScenarios() {}

  static Stream<ModelScenario> streamAll() {
    return Stream.of(
        ModelScenario.createBug("last unit written back", Harm.LOST_UPDATE)
            .withValue("product:s1#stock", 1)
            .withRequests(
                "/buy?sku=s1&user=",
                USERS,
                (client, user) -> updateIfPositive(client, "product:s1#stock", stock -> stock - 1)),
        ModelScenario.createTwin("numeric flag cleared by two users")
            .withValue("product:s1#listed", 1)
            .withRequests(
                "/delist?sku=s1&user=",
                USERS,
                (client, user) -> updateIfPositive(client, "product:s1#listed", flag -> 0L)),
        ModelScenario.createBug("seat refused with a numeric code", Harm.STALE_CHECK)
            .withRequests(
                "/book?seat=s1&user=",
                USERS,
                (client, user) -> {
                  if (client.get("seat:s1") != null) {
                    return "{\"code\":4001}";
                  }
                  client.set("seat:s1", user);
                  return "{\"code\":0}";
                }),
        ModelScenario.createTwin("first referrer wins, and both are told who it is")
            .withRequests(
                "/visit?session=s1&referrer=",
                USERS,
                (client, user) -> {
                  String referrer = client.get("referrer:s1");
                  if (referrer == null) {
                    client.set("referrer:s1", user);
                  }
                  return referrer == null ? user : referrer;
                }),
        ModelScenario.createTwin("webhook and redirect on a delimited value")
            .withValue("order:o1", "open|none")
            .withRequest("/webhook?order=o1", client -> markPaid(client, "webhook"))
            .withRequest("/redirect?order=o1", client -> markPaid(client, "redirect")),
        ModelScenario.createTwin("cancellation notes its last outcome")
            .withValue("order:o1", "open")
            .withRequests(
                "/cancel?order=o1&user=",
                USERS,
                (client, user) -> {
                  boolean open = client.get("order:o1").equals("open");
                  if (open) {
                    client.set("order:o1", "cancelled");
                  }
                  client.set("outcome:o1", open ? "done" : "skipped");
                  return open ? "cancelled" : "already cancelled";
                }));
  }

  private static String markPaid(ModelClient client, String source) {
    if (!client.get("order:o1").startsWith("open")) {
      return "too late";
    }
    client.set("order:o1", "paid|" + source);
    return "paid";
  }

  private static String updateIfPositive(
      ModelClient client, String name, Function<Long, Long> update) {
    long value = client.getNumber(name);
    if (value < 1) {
      return "refused";
    }
    client.set(name, update.apply(value));
    return "ok";
  }
}
