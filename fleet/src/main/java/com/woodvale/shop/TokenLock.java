package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import com.woodvale.util.Threads;
import java.util.List;

/** A mutex that is a collection with one token: the holder removes it and later puts it back. */
public enum TokenLock {
  BLOCKING_LIST,
  POLLED_LIST,
  TWO_LISTS,
  SET,
  SORTED_SET;

  private static final String TOKEN = "token";

  public Document openWallet(Shop shop, Document request) {
    addToken(shop, request);
    return Wallets.openWallet(shop, request);
  }

  public Document debitWallet(Shop shop, Document request) {
    acquireToken(shop, request);
    try {
      return Wallets.rewriteBalance(shop, request);
    } finally {
      releaseToken(shop, request);
    }
  }

  public Document debitAfterRelease(Shop shop, Document request) {
    acquireToken(shop, request);
    long balance = shop.redis().getLong(shop.getKey("balance", request));
    releaseToken(shop, request);
    shop.processAttachment(request);
    shop.redis().set(shop.getKey("balance", request), balance - request.getLong("amount"));
    return Document.of("status", "debited");
  }

  private void acquireToken(Shop shop, Document request) {
    while (removeToken(shop, request).isEmpty()) {
      Threads.sleepMillis(RedisLock.SPIN_DELAY_MILLIS);
    }
  }

  private List<String> removeToken(Shop shop, Document request) {
    Key key = shop.getKey("lock", request);
    return switch (this) {
      case BLOCKING_LIST -> shop.redis().execute("BLPOP", key, 2);
      case POLLED_LIST -> shop.redis().execute("LPOP", key);
      case TWO_LISTS -> shop.redis().execute("BRPOPLPUSH", key, shop.getKey("held", request), 2);
      case SET -> shop.redis().execute("SPOP", key);
      case SORTED_SET -> shop.redis().execute("ZPOPMIN", key);
    };
  }

  private void releaseToken(Shop shop, Document request) {
    if (this == TWO_LISTS) {
      shop.redis().execute("RPOPLPUSH", shop.getKey("held", request), shop.getKey("lock", request));
    } else {
      addToken(shop, request);
    }
  }

  private void addToken(Shop shop, Document request) {
    Key key = shop.getKey("lock", request);
    switch (this) {
      case SET -> shop.redis().execute("SADD", key, TOKEN);
      case SORTED_SET -> shop.redis().execute("ZADD", key, 0, TOKEN);
      default -> shop.redis().execute("RPUSH", key, TOKEN);
    }
  }
}
