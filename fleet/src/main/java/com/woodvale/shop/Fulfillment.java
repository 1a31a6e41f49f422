package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import com.woodvale.util.Http;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Ships an order once both of its parts, picking and billing, are done. */
public final class Fulfillment {
  private static final Document DONE = Document.of("status", "done");

  private Fulfillment() {}

  public static Document openFulfillment(Shop shop, Document request) {
    shop.redis()
        .execute("HSET", shop.getKey("progress", request), "picking", "open", "billing", "open");
    return DONE;
  }

  public static Document openCountdown(Shop shop, Document request) {
    shop.redis().set(shop.getKey("remaining", request), 2);
    return DONE;
  }

  /** Completes the comma-separated {@code parts} in parallel. */
  public static Document completeParts(Shop shop, Document request) {
    List<CompletableFuture<Http.Response>> calls = new ArrayList<>();
    for (String part : request.getText("parts").split(",", -1)) {
      calls.add(shop.services().callAsync(BACK, "part", request.with("part", part)));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
    return DONE;
  }

  public static Document checkThenMarkPart(Shop shop, Document request) {
    Key progress = shop.getKey("progress", request);
    boolean isLastPart = isOtherPartDone(shop, request);
    shop.consultPeers(request);
    shop.redis().execute("HSET", progress, request.getText("part"), "done");
    if (isLastPart) {
      shop.redis().set(shop.getKey("shipment", request), "released");
    }
    return DONE;
  }

  public static Document markPartInTransaction(Shop shop, Document request) {
    Key progress = shop.getKey("progress", request);
    RedisCommand mark = RedisCommand.of("HSET", progress, request.getText("part"), "done");
    RedisCommand ship = RedisCommand.of("SET", shop.getKey("shipment", request), "released");
    shop.consultPeers(request);
    shop.redis()
        .runTransaction(
            List.of(progress),
            () -> isOtherPartDone(shop, request) ? List.of(mark, ship) : List.of(mark));
    return DONE;
  }

  public static Document countDownPart(Shop shop, Document request) {
    shop.consultPeers(request);
    if (shop.redis().executeForLong("DECR", shop.getKey("remaining", request)) == 0) {
      shop.redis().set(shop.getKey("shipment", request), "released");
    }
    return DONE;
  }

  private static boolean isOtherPartDone(Shop shop, Document request) {
    Document progress =
        Hashes.toDocument(shop.redis().execute("HGETALL", shop.getKey("progress", request)));
    return progress.hasText(request.hasText("part", "picking") ? "billing" : "picking", "done");
  }
}
