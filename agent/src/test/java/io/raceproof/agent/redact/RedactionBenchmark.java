package io.raceproof.agent.redact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Prints the CPU time of redacting 20 KB of JSON. docs/privacy.md has the command. */
public final class RedactionBenchmark {
  private static final int ITERATION_COUNT = 1500;
  private static final String ITEM =
      """
      "sku":"SKU-%d","quantity":1,"unit_price_cents":4999,"warehouse":"us-east-newark",\
      "tax_class":"standard","gift_wrap":false""";
  private static final String DETAILS =
      ",\"id\":\"%s\",\"at\":\"2027-01-08T05:30:02.314Z\",\"title\":\"Blue yoga mat, extra long\"";
  private static final String SECRETS =
      "\"password\":\"hunter2x9\",\"email\":\"ann@example.com\",\"card\":\"4111111111111111\",";

  private RedactionBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    measureBody("short values", "", ITEM);
    measureBody("with UUIDs, times and titles", "", ITEM + DETAILS);
    measureBody("with three secrets too", SECRETS, ITEM + DETAILS);
    measureBody(
        "with a URL in each item", "", ITEM + ",\"image\":\"https://cdn.example.com/p/%s.jpg\"");
  }

  private static void measureBody(String name, String secrets, String item) throws IOException {
    Random random = new Random(1);
    StringBuilder json = new StringBuilder("{" + secrets + "\"items\":[{}");
    while (json.length() < 20_000) {
      UUID id = new UUID(random.nextLong(), random.nextLong());
      json.append(",{").append(item.formatted(random.nextInt(9_999_999), id)).append('}');
    }
    byte[] body = json.append("]}").toString().getBytes(UTF_8);
    Redactor redactor = Redactor.create(null, List.of());
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] roundNanos = new long[9];
    for (int round = 0; round < roundNanos.length; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        boolean unchanged = redactor.createForRequest("POST", "/").redactValue(body) == body;
        if (unchanged != secrets.isEmpty()) {
          throw new IllegalStateException("wrong result for the body " + name);
        }
      }
      roundNanos[round] = threads.getCurrentThreadCpuTime() - startNanos;
    }
    Arrays.sort(roundNanos);
    System.out.printf(
        "%s: %d us%n", name, roundNanos[roundNanos.length / 2] / ITERATION_COUNT / 1000);
  }
}
