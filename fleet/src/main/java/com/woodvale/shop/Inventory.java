package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.Redis;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.Collections;
import java.util.List;

/** Reserves units of a product's stock. */
public final class Inventory {
  private static final Document RESERVED = Document.of("status", "reserved");
  private static final Document SOLD_OUT = Document.refuse("sold out");
  private static final String RESERVE_SCRIPT =
      """
      if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return -1 end
      return redis.call('DECRBY', KEYS[1], ARGV[1])
      """;

  private Inventory() {}

  public static Document setStock(Shop shop, Document request) {
    shop.redis().set(shop.getKey("stock", request), request.getLong("quantity"));
    return Document.of("status", "stored");
  }

  public static Document reserveThroughWarehouse(Shop shop, Document request) {
    long remaining =
        shop.redis().getLong(shop.getKey("stock", request)) - request.getLong("quantity");
    if (remaining < 0) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    shop.services().call(BACK, "stock", request.with("quantity", remaining));
    return RESERVED;
  }

  /** For products that can be back-ordered, whose stock may be negative. */
  public static Document reserveByDecrement(Shop shop, Document request) {
    shop.consultPeers(request);
    return recordSale(shop, request);
  }

  public static Document recordSale(Shop shop, Document request) {
    Key stock = shop.getKey("stock", request);
    long quantity = request.getLong("quantity");
    int lineCount = (int) request.getLong("lines");
    if (lineCount > 1) {
      shop.redis()
          .executePipeline(
              stock, Collections.nCopies(lineCount, RedisCommand.of("DECRBY", stock, quantity)));
    } else {
      shop.redis().decrementBy(stock, quantity);
    }
    return RESERVED;
  }

  public static Document reserveWithRetries(Shop shop, Document request) {
    Redis.Outcome outcome;
    while ((outcome = tryReservation(shop, request)) == Redis.Outcome.CONFLICTED) {
      shop.redis().increment(shop.getSharedKey("retries", "reserve"));
    }
    return outcome == Redis.Outcome.COMMITTED ? RESERVED : SOLD_OUT;
  }

  public static Document reserveWithoutRetry(Shop shop, Document request) {
    return switch (tryReservation(shop, request)) {
      case COMMITTED -> RESERVED;
      case DECLINED -> SOLD_OUT;
      case CONFLICTED -> Document.of("status", "retry later");
    };
  }

  private static Redis.Outcome tryReservation(Shop shop, Document request) {
    Key stock = shop.getKey("stock", request);
    return shop.redis()
        .tryTransaction(
            List.of(stock),
            () -> {
              long remaining = shop.redis().getLong(stock) - request.getLong("quantity");
              if (remaining < 0) {
                return List.of();
              }
              shop.consultPeers(request);
              return List.of(RedisCommand.of("SET", stock, remaining));
            });
  }

  public static Document reserveByScript(Shop shop, Document request) {
    shop.consultPeers(request);
    long remaining =
        shop.redis()
            .executeForLong(
                "EVAL",
                RESERVE_SCRIPT,
                1,
                shop.getKey("stock", request),
                request.getLong("quantity"));
    return remaining < 0 ? SOLD_OUT : RESERVED;
  }

  public static Document reserveAfterCheck(Shop shop, Document request) {
    Key stock = shop.getKey("stock", request);
    if (shop.redis().getLong(stock) < request.getLong("quantity")) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    shop.redis().decrementBy(stock, request.getLong("quantity"));
    return RESERVED;
  }

  public static Document reserveOrCompensate(Shop shop, Document request) {
    Key stock = shop.getKey("stock", request);
    if (shop.redis().decrementBy(stock, request.getLong("quantity")) < 0) {
      shop.redis().incrementBy(stock, request.getLong("quantity"));
      shop.redis().execute("RPUSH", shop.getSharedKey("log", "compensations"), request.getId());
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    shop.awaitConfirmation(request);
    return RESERVED;
  }

  public static Document receiveReturn(Shop shop, Document request) {
    Key stock = shop.getKey("stock", request);
    long quantity = shop.redis().getLong(stock);
    shop.processAttachment(request);
    shop.redis().set(stock, quantity + request.getLong("quantity"));
    shop.awaitConfirmation(request);
    return Document.of("status", "returned");
  }

  public static Document receiveReturnAtomically(Shop shop, Document request) {
    shop.processAttachment(request);
    shop.redis().incrementBy(shop.getKey("stock", request), request.getLong("quantity"));
    shop.awaitConfirmation(request);
    return Document.of("status", "returned");
  }

  public static Document sellIfAvailable(Shop shop, Document request) {
    if (shop.redis().getLong(shop.getKey("stock", request)) < request.getLong("quantity")) {
      return SOLD_OUT;
    }
    shop.processAttachment(request);
    Document response = recordSale(shop, request);
    shop.awaitConfirmation(request);
    return response;
  }

  public static void allocateQueuedOrder(Shop shop, Document message) {
    boolean isReserved = reserveByScript(shop, message).isAccepted();
    shop.redis()
        .execute(
            "HSET",
            shop.getKey("allocations", message),
            message.getText("customer"),
            isReserved ? "reserved" : "rejected");
  }

  /** The first check only saves work; the script decides. */
  public static Document reserveByScriptAfterCheck(Shop shop, Document request) {
    return shop.redis().getLong(shop.getKey("stock", request)) < request.getLong("quantity")
        ? SOLD_OUT
        : reserveByScript(shop, request);
  }

  public static Document reserveAndShowStock(Shop shop, Document request) {
    return reserveAfterCheck(shop, request)
        .with("quantity", shop.redis().getLong(shop.getKey("stock", request)));
  }
}
