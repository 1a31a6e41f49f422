package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;

/** A customer's two balances, cash and credit. Either may be negative, but not their sum. */
public final class Accounts {
  private static final Document WITHDRAWN = Document.of("status", "withdrawn");
  private static final Document INSUFFICIENT = Document.refuse("insufficient funds");

  private Accounts() {}

  public static Document openAccounts(Shop shop, Document request) {
    long amount = request.getLong("amount");
    shop.redis()
        .execute(
            "MSET", shop.getKey("cash", request), amount, shop.getKey("credit", request), amount);
    return Document.of("status", "opened");
  }

  public static Document withdrawAfterCheck(Shop shop, Document request) {
    if (readTotal(shop, request) < request.getLong("amount")) {
      return INSUFFICIENT;
    }
    shop.consultPeers(request);
    shop.redis()
        .decrementBy(shop.getKey(request.getText("account"), request), request.getLong("amount"));
    return WITHDRAWN;
  }

  public static Document withdrawInTransaction(Shop shop, Document request) {
    shop.consultPeers(request);
    long amount = request.getLong("amount");
    RedisCommand debit =
        RedisCommand.of("DECRBY", shop.getKey(request.getText("account"), request), amount);
    boolean isWithdrawn =
        shop.redis()
            .runTransaction(
                List.of(shop.getKey("cash", request), shop.getKey("credit", request)),
                () -> readTotal(shop, request) < amount ? List.of() : List.of(debit));
    return isWithdrawn ? WITHDRAWN : INSUFFICIENT;
  }

  public static Document transferFunds(Shop shop, Document request) {
    shop.redis().decrementBy(shop.getKey("cash", request), request.getLong("amount"));
    shop.consultPeers(request);
    shop.redis().incrementBy(shop.getKey("credit", request), request.getLong("amount"));
    return Document.of("status", "transferred");
  }

  public static Document displayTotal(Shop shop, Document request) {
    return Document.of("total", readTotal(shop, request));
  }

  private static long readTotal(Shop shop, Document request) {
    return shop.redis().getLong(shop.getKey("cash", request))
        + shop.redis().getLong(shop.getKey("credit", request));
  }
}
