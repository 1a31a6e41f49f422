package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;

/** Purchases of several steps, which undo the earlier steps when a later one fails. */
public final class Sagas {

  private static final Document PURCHASED = Document.of("status", "purchased");
  private static final Document SOLD_OUT = Document.refuse("sold out");

  private Sagas() {}

  public static Document buyAfterCheck(Shop shop, Document request) {
    if (shop.redis().getLong(shop.getKey("stock", request)) < 1) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    shop.redis().decrementBy(shop.getKey("stock", request), 1);
    return PURCHASED;
  }

  public static Document reserveThenCharge(Shop shop, Document request) {
    if (!takeUnit(shop, shop.getKey("stock", request))) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    return PURCHASED;
  }

  /** Logs each step for the support page. */
  public static Document chargeThenReserve(Shop shop, Document request) {
    if (shop.redis().getLong(shop.getKey("stock", request)) < 1) {
      return SOLD_OUT;
    }
    logStep(shop, request, "started");
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    if (takeUnit(shop, shop.getKey("stock", request))) {
      logStep(shop, request, "completed");
      return PURCHASED;
    }
    Payments.refundCharge(shop, request);
    logStep(shop, request, "compensated");
    return SOLD_OUT;
  }

  public static Document stockBundle(Shop shop, Document request) {
    shop.redis().execute("MSET", shop.getKey("desk", request), 1, shop.getKey("chair", request), 1);
    return Document.of("status", "stored");
  }

  /** Two buyers who take the parts in opposite orders may both be refused. */
  public static Document reserveBundle(Shop shop, Document request) {
    Key first = shop.getKey(request.getText("first"), request);
    if (!takeUnit(shop, first)) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    if (takeUnit(shop, shop.getKey(request.getText("second"), request))) {
      return PURCHASED;
    }
    shop.redis().increment(first);
    return SOLD_OUT;
  }

  /** Holds a unit during a credit check that fails, and then restores the stock that it saw. */
  public static Document holdThenRestore(Shop shop, Document request) {
    long remaining = shop.redis().decrementBy(shop.getKey("stock", request), 1);
    shop.processAttachment(request);
    shop.redis().set(shop.getKey("stock", request), remaining + 1);
    return Document.refuse("credit declined");
  }

  public static Document holdThenIncrement(Shop shop, Document request) {
    shop.redis().decrementBy(shop.getKey("stock", request), 1);
    shop.processAttachment(request);
    shop.redis().increment(shop.getKey("stock", request));
    return Document.refuse("credit declined");
  }

  public static Document authorizePayment(Shop shop, Document request) {
    shop.gateway().post(GatewayPaths.CHARGE, request);
    return Document.of("status", "authorized");
  }

  /** Treats any failure to create the order as a reason to return the cart's one payment. */
  public static Document completeOrRefund(Shop shop, Document request) {
    if (completeCart(shop, request)) {
      return PURCHASED;
    }
    Payments.refundCharge(shop, request);
    return Document.refuse("cannot create the order");
  }

  public static Document completeIdempotently(Shop shop, Document request) {
    completeCart(shop, request);
    return PURCHASED;
  }

  /** Returns false if another request created the order after the check. */
  private static boolean completeCart(Shop shop, Document request) {
    if (shop.redis().get(shop.getKey("order", request)).isPresent()) {
      return true;
    }
    shop.consultPeers(request);
    return shop.redis()
            .executeForLong(
                "SETNX",
                shop.getKey("order", request),
                shop.traits()
                    .encodeValue(
                        Document.of("status", "paid").with("amount", request.getLong("amount"))))
        == 1;
  }

  private static boolean takeUnit(Shop shop, Key stock) {
    if (shop.redis().decrementBy(stock, 1) >= 0) {
      return true;
    }
    shop.redis().increment(stock);
    return false;
  }

  private static void logStep(Shop shop, Document request, String step) {
    shop.redis()
        .execute(
            "RPUSH",
            shop.getKey("steps", request),
            shop.formatId(request.getLong("customer")) + " " + step);
  }
}
