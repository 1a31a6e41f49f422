package com.woodvale.scenario;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.CellLayout;
import com.woodvale.platform.ServiceClient;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import com.woodvale.util.Payloads;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends one flow's calls as the items of deep checkouts. Thread-safe.
 *
 * @param hasOptionalItems whether a checkout goes on after its item is refused
 */
public record CheckoutClient(Shop checkout, Route route, boolean hasOptionalItems) {
  private static final long MAX_ORDER_ID = 1L << 40;

  /**
   * The services of a flow's checkouts, as peers of the checkout's own flow.
   *
   * @param handler the peer that calls the flow
   */
  public record Route(int firstPeer, int span, int handler) {}

  /**
   * Returns the flow's reply. The checkouts of one entity share a product, and by default a user.
   */
  Document callInCheckout(Shop shop, Trial.Call call) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Document item = call.request();
    long user = item.hasNumber("customer") ? item.getLong("customer") : item.getId();
    Document unboundOrder =
        Document.of("id", random.nextLong(MAX_ORDER_ID))
            .with("session", UUID.randomUUID().toString())
            .with("context", Payloads.generateText(random.nextLong()))
            .with("user", user)
            .with("product", item.getId())
            .with("amount", random.nextInt(500, 20_000))
            .with("peer", route.firstPeer)
            .with("span", route.span)
            .with("handler", route.handler)
            .with(ServiceClient.OPTIONAL_ITEM_FIELD, hasOptionalItems ? 1 : 0);
    // The catalog describes the first cell, so a sandbox's consumers poll only its queues.
    Document order =
        checkout
            .services()
            .findCells()
            .map(
                cells ->
                    unboundOrder.with(
                        CellLayout.HOME_FIELD, Math.floorMod(user, cells.getHostsPerCell())))
            .orElse(unboundOrder);
    checkout.gateway().post(GatewayPaths.OPEN_ACCOUNT, order);
    Document response =
        checkout
            .services()
            .callPeer(
                "submit", shop.services().addItem(order, call.role(), call.operation(), item));
    checkout.gateway().post(GatewayPaths.CLOSE_ACCOUNT, order);
    Document reply = shop.services().getItem(response);
    if (response.isAccepted()
        ? response.getLong("visited") != route.span
        : reply.isAccepted() || hasOptionalItems) {
      throw new IllegalStateException(
          "a checkout through " + route.span + " services ended with " + response);
    }
    return reply;
  }
}
