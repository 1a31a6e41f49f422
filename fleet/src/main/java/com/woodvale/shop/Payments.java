package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;

/** Charges a pending order through the gateway. */
public final class Payments {
  private static final Document PAID = Document.of("status", "paid");
  private static final Document ALREADY_PAID = Document.refuse("already paid");

  private Payments() {}

  public static Document payIfPending(Shop shop, Document request) {
    Key key = shop.getKey("order", request);
    Document order = shop.loadDocument(key);
    if (!order.hasText("status", "pending")) {
      return ALREADY_PAID;
    }
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    shop.saveDocument(key, order.with("status", "paid"));
    return PAID;
  }

  public static Document payAfterClaim(Shop shop, Document request) {
    boolean isClaimed =
        shop.redis()
            .setIfAbsent(shop.getKey("claim", request), UUID.randomUUID(), Duration.ofHours(1));
    return isClaimed ? payIfPending(shop, request) : ALREADY_PAID;
  }

  public static Document payAfterTransition(Shop shop, Document request) {
    if (!Orders.transitionFromPending(shop, request, "paid")) {
      return ALREADY_PAID;
    }
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    return PAID;
  }

  public static Document payWithIdempotencyKey(Shop shop, Document request) {
    return payThroughGateway(
        shop,
        request,
        () ->
            shop.gateway()
                .postIdempotent(GatewayPaths.CHARGE, request, "order-" + request.getId()));
  }

  public static Document payByCapture(Shop shop, Document request) {
    return payThroughGateway(
        shop, request, () -> shop.gateway().post(GatewayPaths.CAPTURE, request));
  }

  private static Document payThroughGateway(
      Shop shop, Document request, Supplier<Document> charge) {
    Key key = shop.getKey("order", request);
    Document order = shop.loadDocument(key);
    if (!order.hasText("status", "pending")) {
      return ALREADY_PAID;
    }
    shop.consultPeers(request);
    if (!charge.get().isAccepted()) {
      return ALREADY_PAID;
    }
    shop.saveDocument(key, order.with("status", "paid"));
    return PAID;
  }

  public static Document payOrRefund(Shop shop, Document request) {
    return payOptimistically(shop, request, "issued", () -> refundCharge(shop, request));
  }

  public static Document payOrQueueRefund(Shop shop, Document request) {
    return payOptimistically(shop, request, "queued", () -> shop.publishMessage(request));
  }

  public static void refundCharge(Shop shop, Document request) {
    shop.gateway().post(GatewayPaths.REFUND, request);
  }

  private static Document payOptimistically(
      Shop shop, Document request, String refundState, Runnable compensation) {
    if (!shop.loadDocument(shop.getKey("order", request)).hasText("status", "pending")) {
      return ALREADY_PAID;
    }
    shop.consultPeers(request);
    shop.gateway().post(GatewayPaths.CHARGE, request);
    if (Orders.transitionFromPending(shop, request, "paid")) {
      return PAID;
    }
    compensation.run();
    return ALREADY_PAID.with("refund", refundState);
  }
}
