package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import com.woodvale.util.Threads;
import java.time.Duration;

/** Charges once per idempotency key of the client, and stores the response for repeats. */
public final class IdempotentCharges {

  private static final Duration RETENTION = Duration.ofDays(1);
  private static final Document IN_PROGRESS = Document.refuse("request is in progress");

  private IdempotentCharges() {}

  public static Document chargeThenStore(Shop shop, Document request) {
    return shop.redis()
        .get(shop.getKey("response", request))
        .map(shop.traits()::decodeValue)
        .orElseGet(() -> chargeAndStoreResponse(shop, request));
  }

  public static Document claimThenCharge(Shop shop, Document request) {
    return shop.redis()
            .setIfAbsent(
                shop.getKey("response", request), shop.traits().encodeValue(IN_PROGRESS), RETENTION)
        ? chargeAndStoreResponse(shop, request)
        : shop.loadDocument(shop.getKey("response", request));
  }

  public static Document claimOrWaitForResponse(Shop shop, Document request) {
    Document response = claimThenCharge(shop, request);
    while (!response.isAccepted()) {
      Threads.sleepMillis(RedisLock.SPIN_DELAY_MILLIS);
      response = shop.loadDocument(shop.getKey("response", request));
    }
    return response;
  }

  private static Document chargeAndStoreResponse(Shop shop, Document request) {
    shop.consultPeers(request);
    Document response =
        Document.of("charge", shop.gateway().post(GatewayPaths.CHARGE, request).getText("charge"));
    shop.redis()
        .execute(
            "SETEX",
            shop.getKey("response", request),
            RETENTION.toSeconds(),
            shop.traits().encodeValue(response));
    return response;
  }
}
