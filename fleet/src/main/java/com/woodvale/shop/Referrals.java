package com.woodvale.shop;

import com.woodvale.platform.Role;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Referral bonuses: one for each friend, or a limited number for each customer. */
public final class Referrals {
  public static final int MAX_BONUS_COUNT = 2;

  private static final Document ACCEPTED = Document.of("status", "accepted");

  private Referrals() {}

  public static Document requestBonus(Shop shop, Document request) {
    if (shop.redis()
            .executeForLong("SISMEMBER", shop.getKey("friends", request), request.getText("friend"))
        == 1) {
      return Document.refuse("already referred");
    }
    shop.publishMessage(request);
    return ACCEPTED;
  }

  public static void grantBonus(Shop shop, Document message, boolean deduplicates) {
    shop.processAttachment(message);
    long addedCount =
        shop.redis()
            .executeForLong("SADD", shop.getKey("friends", message), message.getText("friend"));
    if (addedCount == 1 || !deduplicates) {
      creditPoints(shop, message);
    }
  }

  /** Claims a bonus for each of the comma-separated {@code attachments} in parallel. */
  public static Document claimInParallel(Shop shop, Document request) {
    CompletableFuture.allOf(
            Stream.of(request.getText("attachments").split(",", -1))
                .map(
                    size ->
                        shop.services()
                            .callAsync(
                                Role.BACK,
                                "claim",
                                request.with("attachment_kb", Long.parseLong(size))))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return ACCEPTED;
  }

  public static Document checkThenCountBonus(Shop shop, Document request) {
    shop.processAttachment(request);
    if (shop.redis().getLong(shop.getKey("bonuses", request)) < MAX_BONUS_COUNT) {
      shop.consultPeers(request);
      shop.redis().increment(shop.getKey("bonuses", request));
      creditPoints(shop, request);
    }
    return ACCEPTED;
  }

  public static Document countThenCheckBonus(Shop shop, Document request) {
    shop.processAttachment(request);
    Key bonuses = shop.getKey("bonuses", request);
    if (shop.redis().getLong(bonuses) < MAX_BONUS_COUNT) {
      shop.consultPeers(request);
      if (shop.redis().increment(bonuses) <= MAX_BONUS_COUNT) {
        creditPoints(shop, request);
      } else {
        shop.redis().decrementBy(bonuses, 1);
      }
    }
    return ACCEPTED;
  }

  private static void creditPoints(Shop shop, Document request) {
    shop.redis().incrementBy(shop.getKey("points", request), request.getLong("amount"));
  }
}
