package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.time.Duration;

/** A gauge row for each entity, and a rate limit over a table of recent calls. */
public final class SqlStatistics {

  private static final Duration RATE_WINDOW = Duration.ofSeconds(30);
  private static final Document RECORDED = Document.of("status", "recorded");

  private SqlStatistics() {}

  public static Document createGauge(Shop shop, Document request) {
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_gauges (entity_id, amount) VALUES (?, 0)", request.getId());
    return RECORDED;
  }

  public static Document showGauge(Shop shop, Document request) {
    return Document.of("amount", readGauge(shop, request.getId()));
  }

  public static long readGauge(Shop shop, long id) {
    return shop.repository().queryLong("SELECT amount FROM shop_gauges WHERE entity_id = ?", id);
  }

  public static Document rewriteCount(Shop shop, Document request) {
    long count = readGauge(shop, request.getId());
    shop.consultPeers(request);
    return updateGauge(shop, request, "?", count + 1);
  }

  public static Document incrementCount(Shop shop, Document request) {
    shop.consultPeers(request);
    return updateGauge(shop, request, "amount + ?", 1);
  }

  public static Document raisePeakAfterCheck(Shop shop, Document request) {
    long peak = readGauge(shop, request.getId());
    shop.processAttachment(request);
    return peak < request.getLong("amount")
        ? updateGauge(shop, request, "?", request.getLong("amount"))
        : RECORDED;
  }

  public static Document raisePeakAtomically(Shop shop, Document request) {
    shop.processAttachment(request);
    return updateGauge(shop, request, "greatest(amount, ?)", request.getLong("amount"));
  }

  public static Document admitAfterCount(Shop shop, Document request) {
    long now = System.currentTimeMillis();
    if (shop.repository()
            .queryLong(
                "SELECT count(*) FROM shop_calls WHERE entity_id = ? AND called_at > ?",
                request.getId(),
                now - RATE_WINDOW.toMillis())
        >= RateLimiter.LIMIT) {
      return Document.refuse("too many requests");
    }
    shop.consultPeers(request);
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_calls (entity_id, called_at) VALUES (?, ?)", request.getId(), now);
    return RECORDED;
  }

  private static Document updateGauge(
      Shop shop, Document request, String expression, long operand) {
    shop.repository()
        .executeUpdate(
            "UPDATE shop_gauges SET amount = " + expression + " WHERE entity_id = ?",
            operand,
            request.getId());
    return RECORDED;
  }
}
