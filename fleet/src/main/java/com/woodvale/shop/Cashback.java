package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.util.List;

/** A scheduled job that adds the cashback of a gateway statement to each enrolled wallet. */
public final class Cashback {
  private Cashback() {}

  public static Document enrollWallet(Shop shop, Document request) {
    shop.redis().execute("SADD", getDueKey(shop), shop.formatId(request.getId()));
    return Document.of("status", "enrolled");
  }

  public static void payFromEarlierRead(Shop shop) {
    for (Document wallet : listDueWallets(shop)) {
      Key key = shop.getKey("balance", wallet);
      long balance = shop.redis().getLong(key);
      long cashback = shop.gateway().post(GatewayPaths.STATEMENT, wallet).getLong("amount");
      shop.redis().set(key, balance + cashback);
      recordPayout(shop, wallet, cashback);
    }
  }

  public static void payAfterRecheck(Shop shop) {
    for (Document wallet : listDueWallets(shop)) {
      Key key = shop.getKey("balance", wallet);
      long cashback =
          shop.redis().getLong(key) > 0
              ? shop.gateway().post(GatewayPaths.STATEMENT, wallet).getLong("amount")
              : 0;
      RedisLock lock = Wallets.acquireLock(shop, wallet, "lock", RedisLock.LONG_LEASE);
      try {
        shop.redis().set(key, shop.redis().getLong(key) + cashback);
      } finally {
        lock.unlock();
      }
      recordPayout(shop, wallet, cashback);
    }
  }

  private static List<Document> listDueWallets(Shop shop) {
    return shop.redis().execute("SMEMBERS", getDueKey(shop)).stream()
        .map(shop::parseEntity)
        .toList();
  }

  private static void recordPayout(Shop shop, Document wallet, long cashback) {
    shop.redis().set(shop.getKey("payout", wallet), cashback);
    shop.redis().execute("SREM", getDueKey(shop), shop.formatId(wallet.getId()));
    shop.countFinishedTask(wallet);
  }

  private static Key getDueKey(Shop shop) {
    return shop.getSharedKey("cashback", "due");
  }
}
