package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.redaction.EntryCredentials.Source;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Prints the CPU time of redacting 20 KB in a request with a session cookie. docs/privacy.md has
 * the command.
 */
public final class RedactionBenchmark {
  /** Enough distinct inputs that the branch predictor cannot learn them. */
  private static final int INPUT_COUNT = 200;

  private static final int BODY_BYTES = 20_000;
  private static final Random RANDOM = new Random(1);
  private static final Redactor REDACTOR = new Redactor("key".getBytes(UTF_8), List.of());
  private static final String CART_LINE =
      """
      "sku":"SKU-%1$d","offer":"%3$016x","warehouse":"dc-%4$d","quantity":2,"unit_price":%5$d\
      """;
  private static final String ITEM =
      """
      "sku":"SKU-%d","quantity":1,"unit_price_cents":4999,"warehouse":"us-east-newark",\
      "tax_class":"standard","gift_wrap":false""";
  private static final String DETAILS =
      ",\"id\":\"%s\",\"at\":\"2027-01-08T05:30:02.314Z\",\"title\":\"Blue yoga mat, extra long\"";
  private static final String SECRETS =
      "\"password\":\"hunter2x9\",\"email\":\"ann@example.com\",\"card\":\"4111111111111111\",";

  private RedactionBenchmark() {}

  public static void main(String[] arguments) {
    measureBodies("short values", () -> createJson("", ITEM));
    measureBodies("with hexadecimal ids", () -> createJson("", CART_LINE));
    measureBodies("with UUIDs, times and titles", () -> createJson("", ITEM + DETAILS));
    measureBodies("with three secrets too", () -> createJson(SECRETS, ITEM + DETAILS));
    measureBodies(
        "with a URL in each item",
        () -> createJson("", ITEM + ",\"image\":\"https://cdn.example.com/p/%s.jpg\""));
    measureBodies("random bytes", RedactionBenchmark::createRandomBytes);
    measureLaterPasses();
    List<String> cookies =
        Stream.generate(RedactionBenchmark::createCookie).limit(20 * INPUT_COUNT).toList();
    printMedianTime(
        "two cookies",
        cookies.size(),
        index -> REDACTOR.redactHeader("cookie", cookies.get(index)));
  }

  /**
   * Measures the passes over a stored value that follow a token in the response, or a pre-image.
   */
  private static void measureLaterPasses() {
    List<byte[]> values =
        Stream.generate(() -> createJson("", ITEM + DETAILS)).limit(INPUT_COUNT).toList();
    Redactor redactor = REDACTOR.createForRequest("POST", "/");
    redactor.redactField("access_token", createUuid().toString().getBytes(UTF_8));
    EntryCredentials credentials = redactor.getCredentials();
    printMedianTime(
        "late token, in bytes",
        INPUT_COUNT,
        index -> credentials.replaceOccurrences(values.get(index)));
    printMedianTime(
        "late token, in encodings",
        INPUT_COUNT,
        index -> NestedTexts.rewriteTexts(values.get(index), credentials::replaceOccurrences));
    printMedianTime(
        "random words of a pre-image",
        INPUT_COUNT,
        index -> RandomWords.collectWords(values.get(index), new HashSet<>()));
  }

  private static byte[] createJson(String secrets, String item) {
    StringBuilder json = new StringBuilder("{" + secrets + "\"items\":[{}");
    while (json.length() < BODY_BYTES) {
      String fields =
          item.formatted(
              RANDOM.nextInt(9_999_999),
              createUuid(),
              RANDOM.nextLong(),
              RANDOM.nextInt(40),
              RANDOM.nextInt(20_000));
      json.append(",{").append(fields).append('}');
    }
    return json.append("]}").toString().getBytes(UTF_8);
  }

  private static byte[] createRandomBytes() {
    byte[] body = new byte[BODY_BYTES];
    RANDOM.nextBytes(body);
    return body;
  }

  private static UUID createUuid() {
    return new UUID(RANDOM.nextLong(), RANDOM.nextLong());
  }

  private static String createCookie() {
    return "locale=en-US; session=" + createUuid();
  }

  private static void measureBodies(String name, Supplier<byte[]> generator) {
    List<byte[]> bodies = Stream.generate(generator).limit(INPUT_COUNT).toList();
    String cookie = createCookie();
    String redactedCookie = REDACTOR.redactHeader("cookie", cookie);
    printMedianTime(
        name,
        INPUT_COUNT,
        index -> {
          Redactor redactor = REDACTOR.createForRequest("POST", "/");
          redactor.getCredentials().addHeader(cookie, redactedCookie, Source.REQUEST_HEADER);
          redactor.redactValue(bodies.get(index));
        });
  }

  private static void printMedianTime(String name, int inputCount, IntConsumer redaction) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] roundNanos = new long[21];
    for (int round = 0; round < roundNanos.length; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      for (int index = 0; index < inputCount; index++) {
        redaction.accept(index);
      }
      roundNanos[round] = threads.getCurrentThreadCpuTime() - startNanos;
    }
    Arrays.sort(roundNanos);
    System.out.printf("%s: %.1f us%n", name, roundNanos[roundNanos.length / 2] / 1e3 / inputCount);
  }
}
