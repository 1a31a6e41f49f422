package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;

/** Credits and redeems loyalty points. */
public final class Loyalty {
  public static final Duration CREDIT_TIMEOUT = Duration.ofMillis(500);
  private static final Document CREDITED = Document.of("status", "credited");
  private static final Document DUPLICATE = Document.refuse("already credited");

  private Loyalty() {}

  public static Document earnPoints(Shop shop, Document request) {
    shop.redis().incrementBy(shop.getKey("points", request), request.getLong("amount"));
    return CREDITED;
  }

  public static Document redeemByRewrite(Shop shop, Document request) {
    Key key = shop.getKey("points", request);
    long points = shop.redis().getLong(key);
    shop.consultPeers(request);
    shop.redis().set(key, points - request.getLong("amount"));
    return Document.of("status", "redeemed");
  }

  public static Document redeemByDecrement(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.redis().decrementBy(shop.getKey("points", request), request.getLong("amount"));
    return Document.of("status", "redeemed");
  }

  public static Document requestBonusWithRetry(Shop shop, Document request) {
    if (shop.services().callWithTimeout(BACK, "credit", request, CREDIT_TIMEOUT).isEmpty()) {
      shop.services().call(BACK, "credit", request);
    }
    return CREDITED;
  }

  public static Document creditBonusThenMark(Shop shop, Document request) {
    Key receipt = shop.getKey("receipt", request);
    if (shop.redis().get(receipt).isPresent()) {
      return DUPLICATE;
    }
    shop.processAttachment(request);
    earnPoints(shop, request);
    shop.redis().set(receipt, "credited");
    return CREDITED;
  }

  public static Document claimThenCreditBonus(Shop shop, Document request) {
    if (shop.redis().executeForLong("SETNX", shop.getKey("receipt", request), "credited") == 0) {
      return DUPLICATE;
    }
    shop.processAttachment(request);
    return earnPoints(shop, request);
  }

  public static void creditEventThenMark(Shop shop, Document message) {
    Key processed = shop.getKey("processed", message);
    if (shop.redis().executeForLong("SISMEMBER", processed, message.getText("event")) == 0) {
      shop.consultPeers(message);
      earnPoints(shop, message);
      shop.redis().execute("SADD", processed, message.getText("event"));
    }
  }

  public static void markThenCreditEvent(Shop shop, Document message) {
    if (shop.redis()
            .executeForLong("SADD", shop.getKey("processed", message), message.getText("event"))
        == 1) {
      shop.consultPeers(message);
      earnPoints(shop, message);
    }
  }
}
