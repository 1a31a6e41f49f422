package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;

/** Admits about {@link #LIMIT} requests of one client in each {@code window}. */
public record RateLimiter(Duration window) {
  public static final int LIMIT = 3;
  private static final Document ADMITTED = Document.of("status", "admitted");
  private static final Document THROTTLED = Document.refuse("too many requests");

  public Document checkThenIncrement(Shop shop, Document request) {
    Key key = shop.getKey("rate", request);
    if (shop.redis().getLong(key) >= LIMIT) {
      return THROTTLED;
    }
    shop.consultPeers(request);
    countRequest(shop, key);
    return ADMITTED;
  }

  public Document rewriteCount(Shop shop, Document request) {
    Key key = shop.getKey("rate", request);
    long count = shop.redis().getLong(key);
    if (count >= LIMIT) {
      return THROTTLED;
    }
    shop.consultPeers(request);
    shop.redis().execute("SETEX", key, window.toSeconds(), count + 1);
    return ADMITTED.with("remaining", LIMIT - count - 1);
  }

  public Document checkSlidingWindow(Shop shop, Document request) {
    Key key = shop.getKey("rate", request);
    long now = System.currentTimeMillis();
    shop.redis().execute("ZREMRANGEBYSCORE", key, 0, now - window.toMillis());
    if (shop.redis().executeForLong("ZCARD", key) >= LIMIT) {
      return THROTTLED;
    }
    shop.consultPeers(request);
    shop.redis().execute("ZADD", key, now, request.getText("session"));
    shop.redis().execute("EXPIRE", key, window.toSeconds());
    return ADMITTED;
  }

  public Document incrementThenCheck(Shop shop, Document request) {
    shop.consultPeers(request);
    return countRequest(shop, shop.getKey("rate", request)) > LIMIT ? THROTTLED : ADMITTED;
  }

  private long countRequest(Shop shop, Key key) {
    long count = shop.redis().increment(key);
    if (count == 1) {
      shop.redis().execute("EXPIRE", key, window.toSeconds());
    }
    return count;
  }
}
