package com.woodvale.shop;

import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.util.List;

/** Sends outbox rows to a receiver. */
public final class SqlOutbox {

  private static final String SELECT_UNSENT =
      "SELECT id, amount FROM shop_outbox WHERE entity_id = ? AND status = 'new'";
  private static final Document RELAYED = Document.of("status", "relayed");

  private SqlOutbox() {}

  public static Document createEntry(Shop shop, Document request) {
    shop.repository()
        .executeUpdate(
            "INSERT INTO shop_outbox (entity_id, amount, status, attempts) VALUES (?, ?, 'new', 0)",
            request.getId(),
            request.getLong("amount"));
    return Document.of("status", "created");
  }

  /** Two relays may both send a row. */
  public static Handler relayAtLeastOnce(Handler receiver) {
    return (shop, request) -> sendRows(shop, request, SELECT_UNSENT, receiver);
  }

  public static Handler relaySkippingLocked(Handler receiver) {
    return (shop, request) ->
        shop.repository()
            .runTransaction(
                () -> sendRows(shop, request, SELECT_UNSENT + " FOR UPDATE SKIP LOCKED", receiver));
  }

  public static Handler relayAfterClaim(Handler receiver) {
    return (shop, request) -> {
      for (List<Long> row : shop.repository().queryRows(SELECT_UNSENT, request.getId())) {
        shop.consultPeers(request);
        if (shop.repository()
                .executeUpdate(
                    "UPDATE shop_outbox SET status = 'sent' WHERE id = ? AND status = 'new'",
                    row.get(0))
            == 1) {
          receiver.handle(shop, request.with("amount", row.get(1)));
        }
      }
      return RELAYED;
    };
  }

  private static Document sendRows(Shop shop, Document request, String query, Handler receiver) {
    for (List<Long> row : shop.repository().queryRows(query, request.getId())) {
      shop.consultPeers(request);
      receiver.handle(shop, request.with("amount", row.get(1)));
      shop.repository()
          .executeUpdate(
              "UPDATE shop_outbox SET status = 'sent', attempts = attempts + 1 WHERE id = ?",
              row.get(0));
    }
    return RELAYED;
  }
}
