package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Adds to balances and to the paid period of subscriptions. */
public final class Deposits {

  public static final Duration PERIOD = Duration.ofDays(30);
  private static final Document DEPOSITED = Document.of("status", "deposited");

  private Deposits() {}

  public static Document depositByRewrite(Shop shop, Document request) {
    long balance = shop.redis().getLong(shop.getKey("balance", request));
    shop.consultPeers(request);
    shop.redis().set(shop.getKey("balance", request), balance + request.getLong("amount"));
    return DEPOSITED;
  }

  public static Document depositByIncrement(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.redis().incrementBy(shop.getKey("balance", request), request.getLong("amount"));
    return DEPOSITED;
  }

  public static Document depositIgnoringConflict(Shop shop, Document request) {
    shop.redis()
        .tryTransaction(
            List.of(shop.getKey("balance", request)), () -> prepareDeposit(shop, request));
    return DEPOSITED;
  }

  public static Document depositWithRetries(Shop shop, Document request) {
    shop.redis()
        .runTransaction(
            List.of(shop.getKey("balance", request)), () -> prepareDeposit(shop, request));
    return DEPOSITED;
  }

  public static Document depositWatchingAfterRead(Shop shop, Document request) {
    List<RedisCommand> commands = prepareDeposit(shop, request);
    shop.redis().runTransaction(List.of(shop.getKey("balance", request)), () -> commands);
    return DEPOSITED;
  }

  public static Document depositByTwoScripts(Shop shop, Document request) {
    long balance =
        shop.redis()
            .executeForLong(
                "EVAL", "return redis.call('GET', KEYS[1])", 1, shop.getKey("balance", request));
    shop.consultPeers(request);
    shop.redis()
        .execute(
            "EVAL",
            "return redis.call('SET', KEYS[1], ARGV[1])",
            1,
            shop.getKey("balance", request),
            balance + request.getLong("amount"));
    return DEPOSITED;
  }

  public static Document depositByGetSet(Shop shop, Document request) {
    long balance = shop.redis().getLong(shop.getKey("balance", request));
    shop.consultPeers(request);
    shop.redis()
        .execute("GETSET", shop.getKey("balance", request), balance + request.getLong("amount"));
    return DEPOSITED;
  }

  public static Document extendByRewrite(Shop shop, Document request) {
    Document extended = addPeriod(shop.loadDocument(shop.getKey("subscription", request)));
    shop.consultPeers(request);
    shop.saveDocument(shop.getKey("subscription", request), extended);
    return Document.of("status", "extended");
  }

  public static Document extendByCompareAndSet(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.updateDocument(shop.getKey("subscription", request), Deposits::addPeriod);
    return Document.of("status", "extended");
  }

  /** Moves the balance that deposits have accumulated to the settled total. */
  public static Document sweepAndReset(Shop shop, Document request) {
    long amount = shop.redis().getLong(shop.getKey("balance", request));
    shop.processAttachment(request);
    shop.redis().set(shop.getKey("balance", request), 0);
    return addToSettled(shop, request, amount);
  }

  public static Document sweepAndSubtract(Shop shop, Document request) {
    long amount = shop.redis().getLong(shop.getKey("balance", request));
    shop.processAttachment(request);
    shop.redis().decrementBy(shop.getKey("balance", request), amount);
    return addToSettled(shop, request, amount);
  }

  public static Document sweepByGetSet(Shop shop, Document request) {
    long amount = shop.redis().executeForLong("GETSET", shop.getKey("balance", request), 0);
    shop.processAttachment(request);
    return addToSettled(shop, request, amount);
  }

  private static Document addToSettled(Shop shop, Document request, long amount) {
    shop.redis().incrementBy(shop.getKey("settled", request), amount);
    return Document.of("amount", amount);
  }

  private static List<RedisCommand> prepareDeposit(Shop shop, Document request) {
    long balance = shop.redis().getLong(shop.getKey("balance", request));
    shop.consultPeers(request);
    return List.of(
        RedisCommand.of(
            "SET", shop.getKey("balance", request), balance + request.getLong("amount")));
  }

  private static Document addPeriod(Document subscription) {
    long start = Math.max(subscription.getLong("paid_until"), Instant.now().getEpochSecond());
    return subscription.with("paid_until", start + PERIOD.toSeconds());
  }
}
