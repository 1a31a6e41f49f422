package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;

/** Repairs the search listing after a dual write. */
public final class Reindexing {

  private static final Duration SWEEP_HORIZON = Duration.ofSeconds(30);

  private Reindexing() {}

  public static Document updateAndMarkDue(Shop shop, Document request) {
    Document response = Prices.updateThenIndex(shop, request);
    DueEntities.markDue(shop, request);
    return response;
  }

  public static Document updateAndPublish(Shop shop, Document request) {
    Document response = Prices.updateThenIndex(shop, request);
    shop.publishMessage(Document.of("id", request.getId()));
    return response;
  }

  public static Document updateAndNoteTime(Shop shop, Document request) {
    Document response = Prices.updateThenIndex(shop, request);
    shop.redis()
        .execute(
            "ZADD",
            getChangesKey(shop),
            System.currentTimeMillis(),
            shop.formatId(request.getId()));
    return response;
  }

  public static void sweepRecentChanges(Shop shop) {
    for (String id :
        shop.redis()
            .execute(
                "ZRANGEBYSCORE",
                getChangesKey(shop),
                System.currentTimeMillis() - SWEEP_HORIZON.toMillis(),
                "+inf")) {
      repairListing(shop, shop.parseEntity(id));
    }
  }

  public static Document repairListing(Shop shop, Document request) {
    Document price = shop.loadDocument(shop.getKey("price", request));
    if (shop.loadDocument(shop.getKey("listing", request)).getLong("amount")
        != price.getLong("amount")) {
      shop.saveDocument(shop.getKey("listing", request), price);
    }
    return price;
  }

  private static Key getChangesKey(Shop shop) {
    return shop.getSharedKey("changes", "recent");
  }
}
