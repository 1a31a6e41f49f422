package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;

/** Creates orders and changes their status. */
public final class Orders {
  private static final Document NOT_PENDING = Document.refuse("order is not pending");

  private Orders() {}

  public static Document createOrder(Shop shop, Document request) {
    Document order = Document.of("status", "pending").with("amount", request.getLong("amount"));
    shop.saveDocument(shop.getKey("order", request), order);
    return order;
  }

  public static Document createIfAbsent(Shop shop, Document request) {
    if (shop.redis().executeForLong("EXISTS", shop.getKey("order", request)) == 1) {
      return Document.refuse("order exists");
    }
    shop.consultPeers(request);
    return createOrder(shop, request);
  }

  public static Document markPaid(Shop shop, Document request) {
    return setStatusIfPending(shop, request, "paid");
  }

  public static Document markCancelled(Shop shop, Document request) {
    return setStatusIfPending(shop, request, "cancelled");
  }

  private static Document setStatusIfPending(Shop shop, Document request, String status) {
    Key key = shop.getKey("order", request);
    Document order = shop.loadDocument(key);
    if (!order.hasText("status", "pending")) {
      return NOT_PENDING;
    }
    shop.consultPeers(request);
    shop.saveDocument(key, order.with("status", status));
    return Document.of("status", status);
  }

  public static Document markPaidAtomically(Shop shop, Document request) {
    return setStatusAtomically(shop, request, "paid");
  }

  public static Document markCancelledAtomically(Shop shop, Document request) {
    return setStatusAtomically(shop, request, "cancelled");
  }

  private static Document setStatusAtomically(Shop shop, Document request, String status) {
    shop.consultPeers(request);
    return transitionFromPending(shop, request, status)
        ? Document.of("status", status)
        : NOT_PENDING;
  }

  static boolean transitionFromPending(Shop shop, Document request, String status) {
    return shop.updateDocument(
            shop.getKey("order", request),
            order ->
                order.hasText("status", "pending") ? order.with("status", status) : NOT_PENDING)
        .isAccepted();
  }
}
