package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;

/**
 * Applies a parcel's numbered status updates, which come from a queue or from a carrier's webhook.
 */
public final class Tracking {
  private static final List<String> STATUSES = List.of("created", "packed", "shipped", "delivered");
  private static final Document ACCEPTED = Document.of("status", "accepted");

  private Tracking() {}

  /** Publishes the versions {@code from} to {@code to}. The attachment belongs to the first. */
  public static Document publishUpdates(Shop shop, Document request) {
    Document message = request;
    for (long version = request.getLong("from"); version <= request.getLong("to"); version++) {
      shop.publishMessage(message.with("version", version));
      message = message.with("attachment_kb", 0);
    }
    return ACCEPTED;
  }

  public static void storeUpdate(Shop shop, Document message) {
    shop.processAttachment(message);
    shop.saveDocument(shop.getKey("parcel", message), buildParcel(message));
  }

  public static void storeUpdateIfNewer(Shop shop, Document message) {
    shop.processAttachment(message);
    shop.updateDocument(
        shop.getKey("parcel", message),
        parcel ->
            parcel.getLong("version") < message.getLong("version")
                ? buildParcel(message)
                : Document.refuse("stale version"));
  }

  public static void appendToHistory(Shop shop, Document message) {
    shop.processAttachment(message);
    shop.redis().execute("RPUSH", shop.getKey("history", message), buildParcel(message));
  }

  public static Document storeMilestone(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.redis().set(shop.getKey("milestone", request), request.getLong("version"));
    return ACCEPTED;
  }

  public static Document storeMilestoneIfNewer(Shop shop, Document request) {
    Key key = shop.getKey("milestone", request);
    long version = request.getLong("version");
    shop.consultPeers(request);
    shop.redis()
        .runTransaction(
            List.of(key),
            () ->
                shop.redis().getLong(key) < version
                    ? List.of(RedisCommand.of("SET", key, version))
                    : List.of());
    return ACCEPTED;
  }

  private static Document buildParcel(Document message) {
    int version = (int) message.getLong("version");
    return Document.of("status", STATUSES.get(version)).with("version", version);
  }
}
