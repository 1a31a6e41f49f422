package io.raceproof.oracle;

import java.util.List;
import java.util.function.BiFunction;

/** Requests whose answers rest on a stale read, while the cells end as after a serial order. */
final class StaleAnswerScenarios {
  static final List<String> DIFFERENT_USERS = List.of("u1", "u2");
  static final List<String> SAME_USER = List.of("u1", "u1");

  private StaleAnswerScenarios() {}

  /** {@code loserHandler} runs if the conditional write fails. */
  static ModelScenario createBooking(
      String loserDescription, BiFunction<ModelClient, String, String> loserHandler) {
    return ModelScenario.createTwin("the loser of a seat " + loserDescription)
        .withRequests(
            "/book?seat=s1&user=",
            DIFFERENT_USERS,
            (client, user) -> {
              if (client.get("seat:s1") != null) {
                return "taken";
              }
              return client.compareAndSet("seat:s1", null, user)
                  ? "booked by " + user
                  : loserHandler.apply(client, user);
            });
  }

  static ModelScenario createUncheckedBooking() {
    return createBooking("ignores its failed write", (client, user) -> "booked by " + user);
  }

  /** Runs like a cancellation by two users that stores who sent it first. */
  static ModelScenario createAnonymousBooking() {
    return ModelScenario.createTwin("the loser of a seat gets an answer that names no owner")
        .withRequests(
            "/book?seat=s1&user=",
            DIFFERENT_USERS,
            (client, user) -> {
              if (client.get("seat:s1") != null) {
                return "taken";
              }
              client.compareAndSet("seat:s1", null, user);
              return "booked";
            });
  }

  static ModelScenario createSettlement(List<String> users, long amount) {
    return ModelScenario.createTwin(users + " settle " + amount + " and ignore the row count")
        .withValue("earning:e1#state", "open")
        .withRequests(
            "/settle?earning=e1&user=",
            users,
            (client, user) -> {
              boolean open = "open".equals(client.get("earning:e1#state"));
              client.compareAndSet("earning:e1#state", "open", "settled");
              return "{\"paid\":" + (open ? amount : 0) + "}";
            });
  }

  static ModelScenario createToken(boolean rereads) {
    return ModelScenario.createTwin("a token is created if absent, rereads=" + rereads)
        .withRequests(
            "/token?user=",
            SAME_USER,
            (client, user) -> {
              String stored = client.get("token:u1");
              if (stored != null) {
                return stored;
              }
              String token = Long.toHexString(client.createRandom().nextLong());
              client.compareAndSet("token:u1", null, token);
              return rereads ? client.get("token:u1") : token;
            });
  }

  static ModelScenario createCancellation(List<String> users) {
    return ModelScenario.createTwin(users + " cancel an order, which is restocked once")
        .withValue("order:o1", "paid")
        .withValue("stock:s1", 7)
        .withRequests(
            "/cancel?order=o1&user=",
            users,
            (client, user) -> {
              if ("cancelled".equals(client.get("order:o1"))) {
                return "already cancelled";
              }
              if (client.compareAndSet("order:o1", "paid", "cancelled")) {
                client.increment("stock:s1", 2);
              }
              return "refund on its way";
            });
  }

  /** Runs {@code handler} behind a counter that admits one request until it expires. */
  static ModelScenario createRateLimited(
      String name, BiFunction<ModelClient, String, String> handler) {
    return ModelScenario.createTwin(name + " behind a rate limit")
        .withValue("wallet:w1", 100)
        .withRequests(
            "/submit?wallet=w1&user=",
            DIFFERENT_USERS,
            (client, user) -> {
              if (client.getNumber("brief:recent:w1") >= 1) {
                return "too many requests";
              }
              String answer = handler.apply(client, user);
              client.increment("brief:recent:w1", 1);
              return answer;
            });
  }

  static ModelScenario createLimitedPayout() {
    return createRateLimited(
        "a payout",
        (client, user) -> {
          long balance = client.getNumber("wallet:w1");
          client.set("wallet:w1", 0);
          return "paid " + balance;
        });
  }

  static ModelScenario createLimitedFlag(String repeatAnswer) {
    return createRateLimited(
        "a flag whose repeat is answered " + repeatAnswer,
        (client, user) -> {
          if (client.get("sold:w1") != null) {
            return repeatAnswer;
          }
          client.set("sold:w1", "yes");
          return "accepted";
        });
  }
}
