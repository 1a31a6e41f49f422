package io.raceproof.benchmarks.traffic;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates JSON bodies of 100 to 1,000 bytes: repeated field names, and random ids and amounts.
 */
final class JsonBodies {
  private static final List<String> STATUSES =
      List.of("pending", "reserved", "authorized", "backordered");
  private static final List<String> WAREHOUSES =
      List.of("us-east-newark", "us-west-reno", "eu-central-leipzig");
  private static final int MIN_LENGTH = 100;
  private static final int MAX_LENGTH_BEFORE_LAST_ITEM = 850;

  private JsonBodies() {}

  static String createBody(SplittableRandom random, long orderId) {
    int length = random.nextInt(MIN_LENGTH, MAX_LENGTH_BEFORE_LAST_ITEM);
    StringBuilder body =
        new StringBuilder("{\"order_id\":\"")
            .append(Long.toHexString(orderId))
            .append("\",\"customer_id\":")
            .append(Math.floorMod(orderId, 50_000_000))
            .append(",\"status\":\"")
            .append(STATUSES.get(random.nextInt(STATUSES.size())))
            .append("\",\"currency\":\"USD\",\"total_cents\":")
            .append(random.nextInt(500, 90_000))
            .append(",\"items\":[");
    for (String separator = ""; body.length() < length; separator = ",") {
      body.append(separator)
          .append("{\"sku\":\"SKU-")
          .append(ZipfKeys.getRank(random.nextLong()))
          .append("\",\"quantity\":")
          .append(1 + random.nextInt(8) / 6)
          .append(",\"unit_price_cents\":")
          .append(random.nextInt(1, 120) * 100 - 1)
          .append(",\"warehouse\":\"")
          .append(WAREHOUSES.get(Math.floorMod(orderId, WAREHOUSES.size())))
          .append("\",\"tax_class\":\"standard\",\"gift_wrap\":false}");
    }
    return body.append("]}").toString();
  }
}
