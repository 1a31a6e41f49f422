package com.woodvale.shop;

import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Three services that each check an order through one shared lookup, and then move money. */
public final class OrderActions {

  private OrderActions() {}

  /** Calls the gateway's {@code path} for an order in the status {@code from}. */
  public static Handler actAfterLookup(String from, String path, String to) {
    return (shop, request) -> {
      Document order = lookUpOrder(shop, request);
      if (!order.hasText("status", from)) {
        return Document.refuse("order is not " + from);
      }
      shop.consultPeers(request);
      shop.gateway().post(path, request);
      shop.saveDocument(
          shop.getKey("order", request),
          Document.of("status", to).with("amount", order.getLong("amount")));
      return Document.of("status", to);
    };
  }

  public static Handler actAfterClaim(String from, String path, String to) {
    return (shop, request) ->
        shop.redis().executeForLong("SADD", shop.getKey("claims", request), to) == 1
            ? actAfterLookup(from, path, to).handle(shop, request)
            : Document.refuse("order is not " + from);
  }

  private static Document lookUpOrder(Shop shop, Document request) {
    return shop.services().callPeer("lookup", request.with("peer", 1));
  }
}
