package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Readers that move money according to stored state. Each does so once per entity. */
public final class Billing {
  private static final long ITEM_PRICE = 1250;
  private static final long SUBSCRIPTION_PRICE = 990;

  private Billing() {}

  /** Charges for each field of the page that {@code cartPage} returns. */
  public static Handler chargeItems(Handler cartPage) {
    return (shop, request) ->
        transferOnce(
            shop,
            GatewayPaths.CHARGE,
            request,
            ITEM_PRICE * cartPage.handle(shop, request).getFieldNames().size());
  }

  /** Charges the {@code amount} of the page that {@code page} returns. */
  public static Handler chargeAmount(Handler page) {
    return (shop, request) ->
        transferOnce(
            shop, GatewayPaths.CHARGE, request, page.handle(shop, request).getLong("amount"));
  }

  public static Document chargeSubscription(Shop shop, Document request) {
    boolean isActive =
        shop.loadDocument(shop.getKey("subscription", request)).hasText("state", "active");
    return transferOnce(shop, GatewayPaths.CHARGE, request, isActive ? SUBSCRIPTION_PRICE : 0);
  }

  /** Pays the yearly reward: one cent for each unit in the key {@code noun}. */
  public static Handler payReward(String noun) {
    return (shop, request) ->
        transferOnce(
            shop, GatewayPaths.PAYOUT, request, shop.redis().getLong(shop.getKey(noun, request)));
  }

  private static Document transferOnce(Shop shop, String path, Document request, long amount) {
    if (amount <= 0) {
      return Document.refuse("nothing is due");
    }
    shop.gateway()
        .postIdempotent(path, request.with("amount", amount), "billing-" + request.getId());
    return Document.of("amount", amount);
  }
}
