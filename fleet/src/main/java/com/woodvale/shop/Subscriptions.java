package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;

/** Starts and cancels subscriptions. */
public final class Subscriptions {
  private static final Document STARTED = Document.of("status", "started");
  private static final Document ACTIVE = Document.of("state", "active");

  private Subscriptions() {}

  public static Document startAndActivateLater(Shop shop, Document request) {
    Key key = createSubscription(shop, request);
    shop.runInBackground(
        request,
        () -> {
          shop.processAttachment(request);
          shop.saveDocument(key, ACTIVE);
        });
    return STARTED;
  }

  public static Document startAndActivateLaterIfNew(Shop shop, Document request) {
    Key key = createSubscription(shop, request);
    shop.runInBackground(
        request,
        () -> {
          shop.processAttachment(request);
          shop.updateDocument(
              key,
              stored -> stored.hasText("state", "new") ? ACTIVE : Document.refuse("state changed"));
        });
    return STARTED;
  }

  public static Document startAndActivate(Shop shop, Document request) {
    Key key = createSubscription(shop, request);
    shop.processAttachment(request);
    shop.saveDocument(key, ACTIVE);
    shop.countFinishedTask(request);
    return STARTED;
  }

  /** Writes an outbox entry, from which a relay outside the fleet sends the next request. */
  public static Document startWithOutbox(Shop shop, Document request) {
    createSubscription(shop, request);
    shop.redis().set(shop.getKey("outbox", request), "created");
    shop.processAttachment(request);
    shop.consultPeers(request);
    return STARTED;
  }

  public static Document cancelSubscription(Shop shop, Document request) {
    Key key = shop.getKey("subscription", request);
    shop.saveDocument(key, shop.loadDocument(key).with("state", "cancelled"));
    return Document.of("status", "cancelled");
  }

  private static Key createSubscription(Shop shop, Document request) {
    Key key = shop.getKey("subscription", request);
    shop.saveDocument(key, Document.of("state", "new"));
    return key;
  }
}
