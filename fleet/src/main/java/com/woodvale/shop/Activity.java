package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Last-writer-wins records of recent activity. Any recent value is acceptable in each key. */
public final class Activity {
  private static final Document RECORDED = Document.of("status", "recorded");

  private Activity() {}

  public static Document recordPresence(Shop shop, Document request) {
    shop.processAttachment(request);
    shop.redis()
        .execute(
            "SETEX", shop.getKey("latest", request), 3600, "device-" + request.getLong("source"));
    shop.consultPeers(request);
    return RECORDED;
  }

  public static Document recordLastSeen(Shop shop, Document request) {
    long now = System.currentTimeMillis();
    shop.redis().set(shop.getKey("latest", request), now);
    shop.processAttachment(request);
    shop.redis().execute("ZADD", shop.getSharedKey("visitors", "recent"), now, request.getId());
    return RECORDED;
  }

  public static Document recordLastOrder(Shop shop, Document request) {
    shop.redis().set(shop.getKey("lastorder", request.getLong("source")), request.getLong("order"));
    shop.processAttachment(request);
    shop.consultPeers(request);
    shop.redis().set(shop.getKey("latest", request), request.getLong("order"));
    return RECORDED;
  }
}
