package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.sql.StockItem;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.sql.Connection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Stock rows in the database, and their cache in Redis. */
public final class SqlStock {
  private static final Document RESERVED = Document.of("status", "reserved");
  private static final Document SOLD_OUT = Document.refuse("sold out");
  private static final int MAX_ATTEMPT_COUNT = 5;

  private SqlStock() {}

  public static Document createStock(Shop shop, Document request) {
    shop.repository().createStock(request.getId(), request.getLong("quantity"));
    return Document.of("status", "created");
  }

  public static Document reserveAtReadCommitted(Shop shop, Document request) {
    return shop.repository().runTransaction(() -> writeQuantityBack(shop, request, false));
  }

  public static Document reserveWithRowLock(Shop shop, Document request) {
    return shop.repository().runTransaction(() -> writeQuantityBack(shop, request, true));
  }

  public static Document reserveSerializably(Shop shop, Document request) {
    return retryTransaction(
        shop, Connection.TRANSACTION_SERIALIZABLE, () -> writeQuantityBack(shop, request, false));
  }

  public static Document reserveWithVersion(Shop shop, Document request) {
    return retryTransaction(
        shop, Connection.TRANSACTION_READ_COMMITTED, () -> changeVersionedRow(shop, request));
  }

  public static Document reserveWithVersionOnce(Shop shop, Document request) {
    return shop.repository()
        .tryTransaction(
            Connection.TRANSACTION_READ_COMMITTED, () -> changeVersionedRow(shop, request))
        .orElseGet(() -> Document.refuse("try again"));
  }

  public static Document reserveByGuardedDecrement(Shop shop, Document request) {
    shop.consultPeers(request);
    return shop.repository().decrementIfAvailable(request.getId(), request.getLong("quantity"))
        ? RESERVED
        : SOLD_OUT;
  }

  /** Reads the row only to show the buyer an estimate. */
  public static Document reserveByDecrement(Shop shop, Document request) {
    return shop.repository()
        .runTransaction(
            () -> {
              long estimate = shop.repository().findStock(request.getId(), false).getQuantity();
              shop.consultPeers(request);
              shop.repository().decrementQuantity(request.getId(), request.getLong("quantity"));
              return RESERVED.with("estimate", estimate);
            });
  }

  /** The fill is dropped if an eviction came after the read. */
  public static Document readThroughCache(Shop shop, Document request) {
    Key cache = shop.getKey("cache", request);
    AtomicLong quantity = new AtomicLong();
    shop.redis()
        .get(cache)
        .ifPresentOrElse(
            cached -> quantity.set(Long.parseLong(cached)),
            () ->
                shop.redis()
                    .tryTransaction(
                        List.of(shop.getKey("generation", request)),
                        () -> {
                          quantity.set(
                              shop.repository().findStock(request.getId(), false).getQuantity());
                          return List.of(RedisCommand.of("SET", cache, quantity.get()));
                        }));
    return Document.of("quantity", quantity.get());
  }

  public static Document restockEvictingBeforeCommit(Shop shop, Document request) {
    return shop.repository()
        .runTransaction(
            () -> {
              Document response = restock(shop, request);
              evictCache(shop, request);
              shop.consultPeers(request);
              return response;
            });
  }

  public static Document restockEvictingAfterCommit(Shop shop, Document request) {
    Document response =
        shop.repository()
            .runTransaction(
                () -> {
                  shop.consultPeers(request);
                  return restock(shop, request);
                });
    evictCache(shop, request);
    return response;
  }

  static Document retryTransaction(Shop shop, int isolationLevel, Supplier<Document> body) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Optional<Document> response = shop.repository().tryTransaction(isolationLevel, body);
      if (response.isPresent()) {
        return response.get();
      }
    }
    return Document.refuse("try again");
  }

  private static Document restock(Shop shop, Document request) {
    shop.repository()
        .setQuantity(
            shop.repository().findStock(request.getId(), true), request.getLong("quantity"));
    return Document.of("status", "restocked");
  }

  private static void evictCache(Shop shop, Document request) {
    shop.redis().increment(shop.getKey("generation", request));
    shop.redis().execute("DEL", shop.getKey("cache", request));
  }

  private static Document writeQuantityBack(Shop shop, Document request, boolean forUpdate) {
    StockItem item = shop.repository().findStock(request.getId(), forUpdate);
    if (item.getQuantity() < request.getLong("quantity")) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    shop.repository().setQuantity(item, item.getQuantity() - request.getLong("quantity"));
    return RESERVED;
  }

  private static Document changeVersionedRow(Shop shop, Document request) {
    shop.repository()
        .changeVersionedQuantity(
            request.getId(),
            quantity -> {
              shop.consultPeers(request);
              return quantity - request.getLong("quantity");
            });
    return RESERVED;
  }

  public static Document showStock(Shop shop, Document request) {
    return Document.of(
        "quantity", shop.repository().findStock(request.getId(), false).getQuantity());
  }
}
