package com.example.safety;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import redis.clients.jedis.Jedis;

/** Bodies and Redis values whose content is costly to inspect. */
final class ContentCases {
  static final List<Case> ALL =
      List.of(
          createCase(
              "user-import",
              15_000,
              "[",
              index ->
                  "{\"password\":\"Zq%dw!x\",\"email\":\"u%<d@example.org\"},".formatted(index)),
          createCase("digit-series", 400_000, "", index -> index % 10 + " "),
          createCase("nested-arrays", 200_000, "", index -> "[[[["),
          createCase("unclosed-html", 80_000, "<html>", index -> "<p>a<br>&"),
          createCase("dotted-mentions", 200_000, "", index -> index % 1000 == 0 ? "@" : "a.b-"),
          createCase(
              "csv-export",
              20_000,
              "id,surname,phone,total\n",
              index -> "%d,Name%<d,020%<08d,9.50\n".formatted(index)),
          new Case("compressed-exports", 10, ContentCases::storeCompressed));

  private static final byte[] KEY = "document".getBytes(UTF_8);

  private ContentCases() {}

  private static Case createCase(
      String name, int fullSize, String prefix, IntFunction<String> item) {
    return new Case(
        name,
        fullSize,
        (environment, size) ->
            exchangeContent(
                environment,
                IntStream.range(0, size)
                    .mapToObj(item)
                    .collect(Collectors.joining("", prefix, ""))
                    .getBytes(UTF_8),
                3));
  }

  private static Object storeCompressed(Environment environment, int size) throws Exception {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(("[" + "{\"pin\":\"4821\"},".repeat(250_000) + "0]").getBytes(UTF_8));
    }
    return exchangeContent(environment, compressed.toByteArray(), size);
  }

  private static Object exchangeContent(Environment environment, byte[] content, int repeatCount)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(environment.getUri("/count"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(content))
            .build();
    StringBuilder observed = new StringBuilder();
    try (Jedis redis = environment.connectRedis()) {
      for (int index = 0; index < repeatCount; index++) {
        observed
            .append(environment.client.send(request, HttpResponse.BodyHandlers.ofString()).body())
            .append(redis.set(KEY, content))
            .append(Arrays.equals(redis.get(KEY), content));
      }
    }
    environment.measureHeap();
    return observed;
  }
}
