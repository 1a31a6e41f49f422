package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;

/** Hands out limited offers: gifts up to a limit, one-use coupons and delivery slots. */
public final class Promotions {
  public static final int GIFT_LIMIT = 500;
  public static final int SLOT_CAPACITY = 2;
  private static final Document GRANTED = Document.of("status", "granted");
  private static final Document EXHAUSTED = Document.refuse("offer exhausted");

  private Promotions() {}

  public static Document importGiftCount(Shop shop, Document request) {
    shop.redis().set(shop.getKey("gifts", request), request.getLong("count"));
    return Document.of("status", "stored");
  }

  public static Document grantGiftAfterCheck(Shop shop, Document request) {
    Key gifts = shop.getKey("gifts", request);
    if (shop.redis().getLong(gifts) >= GIFT_LIMIT) {
      return EXHAUSTED;
    }
    shop.consultPeers(request);
    shop.redis().increment(gifts);
    return GRANTED;
  }

  public static Document grantGiftOrCompensate(Shop shop, Document request) {
    if (!acquirePermit(shop, shop.getKey("gifts", request), GIFT_LIMIT)) {
      return EXHAUSTED;
    }
    shop.consultPeers(request);
    return GRANTED;
  }

  public static Document issueCoupon(Shop shop, Document request) {
    Document coupon = Document.of("state", "unused").with("percent", 15);
    shop.saveDocument(shop.getKey("coupon", request), coupon);
    return coupon;
  }

  public static Document redeemCouponAfterCheck(Shop shop, Document request) {
    Key key = shop.getKey("coupon", request);
    Document coupon = shop.loadDocument(key);
    if (!coupon.hasText("state", "unused")) {
      return EXHAUSTED;
    }
    shop.consultPeers(request);
    shop.saveDocument(key, coupon.with("state", "used"));
    return applyDiscount(shop, request, coupon);
  }

  public static Document redeemCouponAtomically(Shop shop, Document request) {
    shop.consultPeers(request);
    Document result =
        shop.updateDocument(
            shop.getKey("coupon", request),
            coupon -> coupon.hasText("state", "unused") ? coupon.with("state", "used") : EXHAUSTED);
    return result.isAccepted() ? applyDiscount(shop, request, result) : result;
  }

  private static Document applyDiscount(Shop shop, Document request, Document coupon) {
    shop.redis().set(shop.getKey("discount", request.getLong("order")), coupon.getLong("percent"));
    return GRANTED;
  }

  public static Document bookSlotAfterCount(Shop shop, Document request) {
    Key bookings = shop.getKey("bookings", request);
    if (shop.redis().executeForLong("SCARD", bookings) >= SLOT_CAPACITY) {
      return EXHAUSTED;
    }
    shop.consultPeers(request);
    shop.redis().execute("SADD", bookings, request.getText("customer"));
    return GRANTED;
  }

  public static Document bookSlotWithSemaphore(Shop shop, Document request) {
    if (!acquirePermit(shop, shop.getKey("permits", request), SLOT_CAPACITY)) {
      return EXHAUSTED;
    }
    shop.consultPeers(request);
    shop.redis().execute("SADD", shop.getKey("bookings", request), request.getText("customer"));
    return GRANTED;
  }

  public static Document bookSlotInTransaction(Shop shop, Document request) {
    Key bookings = shop.getKey("bookings", request);
    shop.consultPeers(request);
    boolean isBooked =
        shop.redis()
            .runTransaction(
                List.of(bookings),
                () ->
                    shop.redis().executeForLong("SCARD", bookings) >= SLOT_CAPACITY
                        ? List.of()
                        : List.of(RedisCommand.of("SADD", bookings, request.getText("customer"))));
    return isBooked ? GRANTED : EXHAUSTED;
  }

  private static boolean acquirePermit(Shop shop, Key counter, int limit) {
    if (shop.redis().increment(counter) <= limit) {
      return true;
    }
    shop.redis().execute("DECR", counter);
    return false;
  }
}
