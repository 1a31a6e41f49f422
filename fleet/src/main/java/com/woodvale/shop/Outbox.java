package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;

/** Relays an outbox entry that credits points. Delivery is at least once. */
public final class Outbox {

  private static final Document RELAYED = Document.of("status", "relayed");

  private Outbox() {}

  public static Document createEntry(Shop shop, Document request) {
    shop.redis()
        .execute(
            "HSET",
            shop.getKey("outbox", request),
            shop.getFieldName("status"),
            "new",
            shop.getFieldName("attempts"),
            0,
            shop.getFieldName("amount"),
            request.getLong("amount"));
    return Document.of("status", "created");
  }

  /** Sends an unsent entry to {@code receiver}. Two relays may both send it. */
  public static Handler relayTo(Handler receiver) {
    return (shop, request) -> {
      Key key = shop.getKey("outbox", request);
      if (shop.redis().execute("HGET", key, shop.getFieldName("status")).contains("new")) {
        shop.consultPeers(request);
        shop.redis().execute("HINCRBY", key, shop.getFieldName("attempts"), 1);
        receiver.handle(
            shop,
            request.with(
                "amount", shop.redis().executeForLong("HGET", key, shop.getFieldName("amount"))));
        shop.redis().execute("HSET", key, shop.getFieldName("status"), "sent");
      }
      return RELAYED;
    };
  }

  public static Document sendToLoyaltyService(Shop shop, Document request) {
    return shop.services()
        .call(
            BACK,
            "credit",
            Document.of("id", request.getId())
                .with("event", "evt-" + shop.formatId(request.getId()))
                .with("amount", request.getLong("amount")));
  }

  public static Document sendToGateway(Shop shop, Document request) {
    return shop.gateway()
        .postIdempotent(GatewayPaths.PAYOUT, request, "outbox-" + shop.formatId(request.getId()));
  }
}
