package com.woodvale.shop;

import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Exchanges a one-use code for a credit . */
public final class OneUseCodes {

  private static final Document USED = Document.refuse("code is used");

  private OneUseCodes() {}

  public static Document issueCode(Shop shop, Document request) {
    shop.redis().set(shop.getKey("coupon", request), "unused");
    return Document.of("status", "issued");
  }

  public static Handler redeemAfterCheck(Handler grant) {
    return (shop, request) -> {
      if (!shop.redis().execute("GET", shop.getKey("coupon", request)).contains("unused")) {
        return USED;
      }
      shop.consultPeers(request);
      shop.redis().set(shop.getKey("coupon", request), "used");
      return grant.handle(shop, request);
    };
  }

  public static Handler redeemByGetSet(Handler grant) {
    return (shop, request) -> {
      shop.consultPeers(request);
      return shop.redis()
              .execute("GETSET", shop.getKey("coupon", request), "used")
              .contains("unused")
          ? grant.handle(shop, request)
          : USED;
    };
  }

  public static Document appendCredit(Shop shop, Document request) {
    shop.redis()
        .execute(
            "RPUSH",
            shop.getKey("ledger", request),
            shop.traits().encodeValue(Document.of("amount", request.getLong("amount"))));
    return Document.of("status", "credited");
  }
}
