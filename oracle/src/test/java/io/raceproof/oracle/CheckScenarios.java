package io.raceproof.oracle;

import static io.raceproof.oracle.ModelScenario.createBug;
import static io.raceproof.oracle.ModelScenario.createTwin;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.finding.Harm;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Check-then-act on stores and on outside effects. */
final class CheckScenarios {
  private static final List<String> USERS = List.of("u1", "u2");
  private static final List<String> SAME_ORDER = List.of("o71", "o71");

  private CheckScenarios() {}

  static Stream<ModelScenario> streamEffects() {
    return Stream.of(
        withPayments(
            createBug("double charge", Harm.DUPLICATE_EFFECT),
            client -> client.post("/charges", "order=o71", "")),
        withPayments(
            createTwin("same idempotency key"),
            client -> client.post("/charges", "order=o71", "o71")),
        withPayments(
            createTwin("undeclared call"), client -> client.post("/fraud-score", "order=o71", "")),
        withPayments(
            createTwin("borrowed acceptance of an effect that is not repeatable"),
            client -> client.post("/transfers", "order=o71", "")),
        withPayments(
            createTwin("loser queues a refund"),
            client -> {
              client.post("/charges", "order=o71", "");
              if (!client.compareAndSet("charge:o71", null, 1)) {
                client.append("refunds", "o71");
              }
            }),
        withPayments(
            createTwin("loser refunds"),
            client -> {
              client.post("/charges", "order=o71", "");
              if (!client.compareAndSet("charge:o71", null, 1)) {
                client.post("/refunds", "order=o71", "");
              }
            }),
        withPayments(
            createBug("loser only counts the conflict", Harm.DUPLICATE_EFFECT).withoutProof(),
            client -> {
              client.post("/charges", "order=o71", "");
              if (!client.compareAndSet("charge:o71", null, 1)) {
                client.increment("conflicts", 1);
              }
            }),
        withPayments(
            createTwin("claim first"),
            client -> {
              if (client.compareAndSet("charge:o71", null, 1)) {
                client.post("/charges", "order=o71", "");
              }
            }),
        withPayments(
            createTwin("same request twice, with metrics").withPages(false),
            client -> {
              client.append("audit", "paid");
              client.increment("metrics:bytes", 512);
              client.increment("order:o71#revision", 1);
            }),
        withPayments(
            createTwin("audit record under the request id"),
            client -> client.set("audit:" + client.getRequestId(), "paid")),
        withPayments(
            createTwin("sum of durations for each order"),
            client -> client.increment("stats:o71#millis", client.measureMillis())),
        withPayments(
            createBug("double credit", Harm.STALE_CHECK).withPages(true),
            client -> client.increment("balance:o71", 25)),
        withPayments(
            createBug("double restock", Harm.STALE_CHECK)
                .withoutProof()
                .withPages(true)
                .withValue("order:o71#sku", "s1"),
            client -> client.increment("stock:s1", 1)),
        withPayments(
            createBug("declared ledger", Harm.STALE_CHECK)
                .withoutProof()
                .withResource("ledger", ResourceDeclaration.Kind.BUSINESS),
            client -> client.append("ledger", "o71")),
        withPayments(
            createTwin("audit record under an allocated id").withValue("sequence", 700),
            client -> client.set("audit:" + client.increment("sequence", 1), "paid")));
  }

  static Stream<ModelScenario> streamChecks() {
    return Stream.of(
        createBug("last unit", Harm.STALE_CHECK)
            .withValue("stock:s1", 1)
            .withRequests("/buy?sku=s1&user=", USERS, CheckScenarios::checkThenDecrement),
        createTwin("ample stock")
            .withValue("stock:s1", 9)
            .withRequests("/buy?sku=s1&user=", USERS, CheckScenarios::checkThenDecrement),
        createBug("three requests for two units", Harm.STALE_CHECK)
            .withValue("stock:s1", 2)
            .withRequests(
                "/buy?sku=s1&user=",
                List.of("u1", "u2", "u3"),
                (client, user) ->
                    client.getNumber("stock:s1") < 1
                        ? "sold out"
                        : "left " + client.increment("stock:s1", -1)),
        createBug("declared invariant", Harm.INVARIANT_VIOLATION)
            .withInvariant("stock:*", "int(value) >= 0")
            .withValue("stock:s1", 1)
            .withRequests("/buy?sku=s1&user=", USERS, CheckScenarios::checkThenDecrement),
        createTwin("invariant that fails serially too")
            .withInvariant("stock:*", "int(value) >= 0")
            .withValue("stock:s1", 1)
            .withRequests(
                "/buy?sku=s1&user=",
                USERS,
                (client, user) -> "left " + client.increment("stock:s1", -1)),
        createTwin("decrement and compensate")
            .withValue("stock:s1", 3)
            .withRequests(
                "/buy?sku=s1&quantity=",
                List.of("2", "3"),
                (client, text) -> {
                  long quantity = Long.parseLong(text);
                  boolean available = client.getNumber("stock:s1") >= quantity;
                  if (available && client.increment("stock:s1", -quantity) < 0) {
                    client.increment("stock:s1", quantity);
                    client.append("audit", "compensated");
                    available = false;
                  }
                  client.set("order:" + text, available);
                  return "accepted";
                }),
        createBug("check and debit in two scripts", Harm.STALE_CHECK)
            .withValue("stock:s1", 1)
            .withRequests(
                "/buy?sku=s1&user=",
                USERS,
                (client, user) ->
                    client.getByScript("stock:s1").equals("0")
                        ? "sold out"
                        : "left " + client.increment("stock:s1", -1)),
        createTwin("script after a precheck")
            .withValue("stock:s1", 1)
            .withRequests(
                "/buy?sku=s1&user=",
                USERS,
                (client, user) -> {
                  client.set(
                      "order:" + user,
                      client.getNumber("stock:s1") > 0
                          && client.evaluate("stock:s1", "1", stock -> "0"));
                  return "accepted";
                }),
        createBug("one-use coupon", Harm.STALE_CHECK)
            .withoutProof()
            .withPages(true)
            .withRequests(
                "/order?coupon=c1&user=",
                USERS,
                (client, user) -> {
                  boolean unused = client.get("used:c1") == null;
                  if (unused) {
                    client.set("used:c1", "yes");
                  }
                  client.set(
                      "order:"
                          + UUID.nameUUIDFromBytes(user.getBytes(StandardCharsets.UTF_8))
                          + "#total",
                      unused ? 90 : 100);
                  return "ok";
                }),
        createBug("declared first-order discount", Harm.STALE_CHECK)
            .withoutProof()
            .withResource("order:*", ResourceDeclaration.Kind.BUSINESS)
            .withRequests(
                "/order?account=a1&user=",
                USERS,
                (client, user) -> {
                  long count = client.getNumber("orders:a1");
                  client.increment("orders:a1", 1);
                  client.set("order:" + user + "#discount", count == 0 ? 15 : 0);
                  return "ok";
                }),
        createBug("seat booked twice", Harm.STALE_CHECK)
            .withRequests(
                "/book?seat=s1&user=",
                List.of("ann", "bob"),
                (client, user) -> {
                  if (client.get("seat:s1") != null) {
                    return "taken";
                  }
                  client.set("seat:s1", "{\"status\":\"booked\",\"holder\":\"" + user + "\"}");
                  return "booked";
                }),
        createBug("duplicate account", Harm.STALE_CHECK)
            .withValue("sequence", 700)
            .withRequests(
                "/register?email=",
                List.of("e1", "e1"),
                (client, email) -> {
                  if (client.get("email:e1") != null) {
                    return "exists";
                  }
                  long id = client.increment("sequence", 1);
                  client.set("account:" + id, email);
                  client.set("email:e1", id);
                  return "created " + id;
                }),
        createTwin("spare token that expires")
            .withValue("sequence", 700)
            .withRequests(
                "/token?user=",
                List.of("u1", "u1"),
                (client, user) -> {
                  long token = client.getNumber("token:u1");
                  if (token == 0) {
                    token = client.increment("sequence", 1);
                    client.set("expiring:" + token, user);
                    client.set("token:u1", token);
                  }
                  return "token " + token;
                }),
        createBug("one-use code opens two sessions", Harm.STALE_CHECK)
            .withValue("sequence", 700)
            .withValue("code:u1", "valid")
            .withRequests(
                "/login?user=",
                List.of("u1", "u1"),
                (client, user) -> {
                  if (client.get("code:u1") == null) {
                    return "used";
                  }
                  client.delete("code:u1");
                  long session = client.increment("sequence", 1);
                  client.set("expiring:" + session, user);
                  return "session " + session;
                }),
        createBug("pay and cancel", Harm.STALE_CHECK)
            .withValue("order:o71#status", "pending")
            .withRequest("/pay?order=o71", client -> changeStatus(client, "paid", unused -> {}))
            .withRequest(
                "/cancel?order=o71", client -> changeStatus(client, "cancelled", unused -> {})),
        createTwin("webhook and redirect")
            .withValue("order:o71#status", "pending")
            .withValue("order:o71#via", "none")
            .withRequest("/webhook?order=o71", client -> markPaid(client, "webhook"))
            .withRequest("/redirect?order=o71", client -> markPaid(client, "redirect")),
        createBug("write skew", Harm.STALE_CHECK)
            .withoutProof()
            .withValue("checking:u1", 60)
            .withValue("savings:u1", 60)
            .withRequests(
                "/withdraw?user=u1&from=",
                List.of("checking", "savings"),
                (client, account) -> {
                  long total = client.getNumber("checking:u1");
                  total += client.getNumber("savings:u1");
                  return total < 100
                      ? "refused"
                      : "left " + client.increment(account + ":u1", -100);
                }),
        createBug("write skew that stores equal values", Harm.STALE_CHECK)
            .withoutProof()
            .withValue("shift:d1:lead", "on")
            .withValue("shift:d1:deputy", "on")
            .withRequests(
                "/leave?shift=d1&user=",
                USERS,
                (client, user) -> {
                  List<String> keys = List.of("shift:d1:lead", "shift:d1:deputy");
                  if (client.get(keys.get(1 - USERS.indexOf(user))).equals("off")) {
                    return "refused";
                  }
                  client.set(keys.get(USERS.indexOf(user)), "off");
                  return "ok";
                }),
        createTwin("display during a transfer")
            .withValue("checking:u1", 60)
            .withRequest(
                "/transfer?user=u1",
                client -> {
                  client.increment("checking:u1", -20);
                  client.increment("savings:u1", 20);
                  return "ok";
                })
            .withRequest(
                "/page/show?user=u1",
                client -> {
                  long total = client.getNumber("checking:u1") + client.getNumber("savings:u1");
                  client.append("audit", "showed " + total);
                  return "total " + total;
                }),
        createBug("ignored claim after a check", Harm.STALE_CHECK)
            .withoutProof()
            .withPages(true)
            .withValue("message:m1", 25)
            .withRequests(
                "/credit?user=u1&message=",
                List.of("m1", "m1"),
                (client, message) -> {
                  if (client.get("processed#m1") == null) {
                    client.increment("balance:u1", client.getNumber("message:m1"));
                    client.compareAndSet("processed#m1", null, "");
                  }
                  return "ok";
                }),
        createBug("nobody ships", Harm.STALE_CHECK)
            .withoutProof()
            .withRequests(
                "/done?order=o71&part=",
                List.of("pack", "pay"),
                (client, part) -> {
                  String other = client.get("parts:o71#" + (part.equals("pay") ? "pack" : "pay"));
                  client.set("parts:o71#" + part, 1);
                  if (other != null) {
                    client.append("shipments", "o71");
                  }
                  return "ok";
                }),
        createTwin("atomic countdown")
            .withValue("parts:o71", 2)
            .withRequests(
                "/done?order=o71&part=",
                List.of("pack", "pay"),
                (client, part) -> {
                  if (client.increment("parts:o71", -1) == 0) {
                    client.append("shipments", "o71");
                  }
                  return "ok";
                }),
        createBug("line added after closing", Harm.STALE_CHECK)
            .withoutProof()
            .withPages(true)
            .withValue("order:o71#status", "pending")
            .withValue("lines:o71[]", "s1")
            .withRequest(
                "/line?order=o71&sku=s2",
                client -> {
                  if (!client.get("order:o71#status").equals("pending")) {
                    return "closed";
                  }
                  client.append("lines:o71", "s2");
                  return "added";
                })
            .withRequest(
                "/close?order=o71",
                client -> {
                  client.set("order:o71#status", "closed");
                  client.set("invoice:o71", client.get("lines:o71"));
                  return "ok";
                }));
  }

  private static ModelScenario withPayments(ModelScenario scenario, Consumer<ModelClient> payment) {
    return scenario
        .withValue("order:o71#status", "pending")
        .withRequests(
            "/pay?order=", SAME_ORDER, (client, order) -> changeStatus(client, "paid", payment));
  }

  private static String changeStatus(
      ModelClient client, String status, Consumer<ModelClient> action) {
    if (!client.get("order:o71#status").equals("pending")) {
      return "too late";
    }
    action.accept(client);
    client.set("order:o71#status", status);
    return status;
  }

  private static String markPaid(ModelClient client, String source) {
    return changeStatus(
        client,
        "paid",
        unused -> {
          client.set("order:o71#via", source);
          client.set("order:o71#" + source + "_at", client.readClock());
        });
  }

  private static String checkThenDecrement(ModelClient client, String user) {
    long stock = client.getNumber("stock:s1");
    if (stock < 1) {
      return "sold out";
    }
    client.increment("stock:s1", -1);
    client.set("order:" + user + "#stock_seen", stock);
    return "ok";
  }

  static String redeemBehindCache(ModelClient client, String user) {
    String cached = client.get("cache:v1");
    if (!"unused".equals(client.get("voucher:v1"))) {
      return client.refuseRequest(409);
    }
    client.set("voucher:v1", "used");
    client.set("discount:" + user, 15);
    if (cached == null) {
      client.set("cache:v1", 45);
      client.expire("cache:v1");
    }
    return "ok";
  }
}
