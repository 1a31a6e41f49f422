package com.example.broker;

import java.util.List;
import java.util.Objects;
import redis.clients.jedis.Jedis;

/** What the scenarios do on any broker. */
record ScenarioService(int redisPort) {
  /** Whether the scenario {@code spread} is fixed. */
  static final boolean FIXED = System.getenv("FIXED") != null;

  /** Ends every message body. */
  private static final String CARD_SUFFIX = " card=4111111111111111";

  private static final List<String> INVOICE_SCENARIOS =
      List.of("premature", "retried", "transacted");

  static List<String> listValues(String scenario) {
    return INVOICE_SCENARIOS.contains(scenario)
        ? List.of("CREATED" + CARD_SUFFIX)
        : List.of("170" + CARD_SUFFIX, "250" + CARD_SUFFIX);
  }

  void writeAfterPublish(String scenario, String key) {
    if (INVOICE_SCENARIOS.contains(scenario)) {
      try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
        redis.set(key, "170");
      }
    }
  }

  /** Returns false if the message must be delivered again. */
  boolean handleMessage(String scenario, String key, String body) {
    String value = body.substring(0, body.length() - CARD_SUFFIX.length());
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      if (INVOICE_SCENARIOS.contains(scenario)) {
        String amount = redis.get(key);
        if (amount == null) {
          return !scenario.equals("retried");
        }
        redis.set(key + ":invoice", amount);
      } else if (List.of("shared", "single", "limited", "serial").contains(scenario)) {
        long balance = Long.parseLong(Objects.requireNonNullElse(redis.get(key), "0"));
        redis.set(key, Long.toString(balance + Long.parseLong(value)));
      } else {
        redis.set(key, value);
      }
    }
    return true;
  }
}
