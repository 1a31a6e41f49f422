package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.util.List;

/** Redis copies of a stock row, and the records that a cache miss leaves in the database. */
public final class SqlCopies {

  private SqlCopies() {}

  /** Writes the copy after the commit, so that an older version can arrive last. */
  public static Document updateThenCopy(Shop shop, Document request) {
    Document copy =
        shop.repository()
            .runTransaction(
                () -> {
                  shop.repository()
                      .executeUpdate(
                          "UPDATE shop_stock SET quantity = ?, version = version + 1 WHERE sku = ?",
                          request.getLong("quantity"),
                          request.getId());
                  return loadRow(shop, request);
                });
    shop.processAttachment(request);
    shop.saveDocument(shop.getKey("cache", request), copy);
    return Document.of("status", "updated");
  }

  public static Document updateThenCopyWithExpiry(Shop shop, Document request) {
    Document response = updateThenCopy(shop, request);
    shop.redis()
        .execute("EXPIRE", shop.getKey("cache", request), PriceCaches.SHORT_EXPIRY.toSeconds());
    return response;
  }

  public static Document readCopy(Shop shop, Document request) {
    Document copy = shop.loadDocument(shop.getKey("cache", request));
    return showQuantity(copy.getFieldNames().isEmpty() ? loadRow(shop, request) : copy);
  }

  public static Document readAndRepairCopy(Shop shop, Document request) {
    Document copy = shop.loadDocument(shop.getKey("cache", request));
    if (!isCurrent(shop, request, copy)) {
      copy = loadRow(shop, request);
      shop.saveDocument(shop.getKey("cache", request), copy);
    }
    return showQuantity(copy);
  }

  public static Document readCopyIfCurrent(Shop shop, Document request) {
    Document copy = shop.loadDocument(shop.getKey("cache", request));
    return showQuantity(isCurrent(shop, request, copy) ? copy : loadRow(shop, request));
  }

  public static Document readAndLogFetch(Shop shop, Document request) {
    return readOrFill(
        shop, request, "INSERT INTO shop_fetches (bytes, sku, http_status) VALUES (?, ?, 200)");
  }

  public static Document readAndCountBytes(Shop shop, Document request) {
    return readOrFill(shop, request, "UPDATE shop_fetches SET bytes = bytes + ? WHERE sku = ?");
  }

  public static Document createStockAndMetric(Shop shop, Document request) {
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_fetches (bytes, sku, http_status) VALUES (0, ?, 200)",
            request.getId());
    return SqlStock.createStock(shop, request);
  }

  /** On a miss, runs {@code recordSql} with the fetched byte count and the SKU. */
  private static Document readOrFill(Shop shop, Document request, String recordSql) {
    Document copy = shop.loadDocument(shop.getKey("cache", request));
    if (copy.getFieldNames().isEmpty()) {
      copy = loadRow(shop, request);
      shop.consultPeers(request);
      shop.repository().executeUpdate(recordSql, copy.toString().length(), request.getId());
      shop.saveDocument(shop.getKey("cache", request), copy);
    }
    return showQuantity(copy);
  }

  private static boolean isCurrent(Shop shop, Document request, Document copy) {
    return copy.hasText(
        "version",
        Long.toString(
            shop.repository()
                .queryLong("SELECT version FROM shop_stock WHERE sku = ?", request.getId())));
  }

  private static Document loadRow(Shop shop, Document request) {
    List<Long> row =
        shop.repository()
            .queryRows("SELECT quantity, version FROM shop_stock WHERE sku = ?", request.getId())
            .get(0);
    return Document.of("quantity", row.get(0)).with("version", row.get(1));
  }

  private static Document showQuantity(Document copy) {
    return Document.of("quantity", copy.getLong("quantity"));
  }
}
