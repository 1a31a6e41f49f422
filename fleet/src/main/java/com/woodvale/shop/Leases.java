package com.woodvale.shop;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.time.Duration;

/** Elects the worker that settles a seller's account. Only the holder of the lease pays. */
public final class Leases {

  private static final Duration LEASE = Duration.ofSeconds(50);
  private static final Document NOT_HOLDER = Document.refuse("another worker holds the lease");

  private Leases() {}

  public static Document settleAfterCheck(Shop shop, Document request) {
    if (shop.redis().get(shop.getKey("lease", request)).isPresent()) {
      return NOT_HOLDER;
    }
    shop.consultPeers(request);
    shop.redis()
        .execute(
            "SETEX", shop.getKey("lease", request), LEASE.toSeconds(), request.getText("session"));
    return paySeller(shop, request);
  }

  public static Document settleAfterClaim(Shop shop, Document request) {
    return shop.redis()
            .setIfAbsent(shop.getKey("lease", request), request.getText("session"), LEASE)
        ? paySeller(shop, request)
        : NOT_HOLDER;
  }

  public static Document settleAfterCheckAndClaim(Shop shop, Document request) {
    if (shop.redis().get(shop.getKey("lease", request)).isPresent()) {
      return NOT_HOLDER;
    }
    shop.consultPeers(request);
    shop.redis().increment(shop.getKey("elections", request));
    return settleAfterClaim(shop, request);
  }

  /** Every candidate appends itself to a list, and the first one wins. */
  public static Document settleIfFirstCandidate(Shop shop, Document request) {
    shop.redis().execute("RPUSH", shop.getKey("candidates", request), request.getText("session"));
    shop.consultPeers(request);
    return request.hasText(
            "session", shop.redis().execute("LINDEX", shop.getKey("candidates", request), 0).get(0))
        ? paySeller(shop, request)
        : NOT_HOLDER;
  }

  public static Document paySeller(Shop shop, Document request) {
    shop.gateway().post(GatewayPaths.PAYOUT, request);
    return Document.of("status", "settled");
  }
}
