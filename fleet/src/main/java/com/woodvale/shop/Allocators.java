package com.woodvale.shop;

import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.util.Collections;
import java.util.List;

/** Hands each customer a distinct code, locker or number. */
public final class Allocators {

  private static final Document EXHAUSTED = Document.refuse("pool is empty");

  private Allocators() {}

  /** Fills the pool with {@code command}, which is SADD or RPUSH. */
  public static Handler fillPool(String command) {
    return (shop, request) ->
        Document.of(
            "quantity",
            shop.redis()
                .executeForLong(
                    command, shop.getKey("pool", request), "KX41", "MB77", "QT09", "ZD52"));
  }

  public static Document peekThenRemoveMember(Shop shop, Document request) {
    List<String> codes = shop.redis().execute("SMEMBERS", shop.getKey("pool", request));
    if (codes.isEmpty()) {
      return EXHAUSTED;
    }
    String code = Collections.min(codes);
    shop.consultPeers(request);
    shop.redis().execute("SREM", shop.getKey("pool", request), code);
    return assignValue(shop, request, code);
  }

  public static Document removeFirstFreeMember(Shop shop, Document request) {
    List<String> codes =
        shop.redis().execute("SMEMBERS", shop.getKey("pool", request)).stream().sorted().toList();
    shop.consultPeers(request);
    for (String code : codes) {
      if (shop.redis().executeForLong("SREM", shop.getKey("pool", request), code) == 1) {
        return assignValue(shop, request, code);
      }
    }
    return EXHAUSTED;
  }

  public static Document peekThenPop(Shop shop, Document request) {
    List<String> head = shop.redis().execute("LINDEX", shop.getKey("pool", request), 0);
    if (head.isEmpty()) {
      return EXHAUSTED;
    }
    shop.consultPeers(request);
    shop.redis().execute("LPOP", shop.getKey("pool", request));
    return assignValue(shop, request, head.get(0));
  }

  /** Takes a code with {@code command}, which is SPOP or LPOP. */
  public static Handler popCode(String command) {
    return (shop, request) -> {
      List<String> code = shop.redis().execute(command, shop.getKey("pool", request));
      shop.consultPeers(request);
      return code.isEmpty() ? EXHAUSTED : assignValue(shop, request, code.get(0));
    };
  }

  public static Document findThenSetBit(Shop shop, Document request) {
    long locker = shop.redis().executeForLong("BITPOS", shop.getKey("lockers", request), 0);
    shop.consultPeers(request);
    shop.redis().execute("SETBIT", shop.getKey("lockers", request), locker, 1);
    return assignValue(shop, request, "locker " + locker);
  }

  public static Document claimFreeBit(Shop shop, Document request) {
    long locker;
    do {
      locker = shop.redis().executeForLong("BITPOS", shop.getKey("lockers", request), 0);
      shop.consultPeers(request);
    } while (shop.redis().executeForLong("SETBIT", shop.getKey("lockers", request), locker, 1)
        == 1);
    return assignValue(shop, request, "locker " + locker);
  }

  public static Document rewriteSequence(Shop shop, Document request) {
    long number = shop.redis().getLong(shop.getKey("sequence", request)) + 1;
    shop.consultPeers(request);
    shop.redis().set(shop.getKey("sequence", request), number);
    return assignValue(shop, request, "INV-" + number);
  }

  public static Document incrementThenReadSequence(Shop shop, Document request) {
    shop.redis().increment(shop.getKey("sequence", request));
    shop.consultPeers(request);
    return assignValue(
        shop, request, "INV-" + shop.redis().getLong(shop.getKey("sequence", request)));
  }

  public static Document incrementSequence(Shop shop, Document request) {
    long number = shop.redis().increment(shop.getKey("sequence", request));
    shop.consultPeers(request);
    return assignValue(shop, request, "INV-" + number);
  }

  public static Document numberByLength(Shop shop, Document request) {
    long number = shop.redis().executeForLong("LLEN", shop.getKey("entrants", request)) + 1;
    shop.consultPeers(request);
    shop.redis().execute("RPUSH", shop.getKey("entrants", request), request.getText("session"));
    return assignValue(shop, request, Long.toString(number));
  }

  public static Document numberByAppend(Shop shop, Document request) {
    shop.consultPeers(request);
    return assignValue(
        shop,
        request,
        shop.redis()
            .execute("RPUSH", shop.getKey("entrants", request), request.getText("session"))
            .get(0));
  }

  /** Renders the customer's label in a key that all requests of the entity share. */
  public static Document renderInSharedKey(Shop shop, Document request) {
    return renderLabel(shop, request, shop.getKey("scratch", request));
  }

  public static Document renderInOwnKey(Shop shop, Document request) {
    return renderLabel(shop, request, shop.getKey("scratch", request.getLong("customer")));
  }

  private static Document renderLabel(Shop shop, Document request, Key scratch) {
    shop.redis()
        .execute("SETEX", scratch, 600, "label for " + shop.formatId(request.getLong("customer")));
    shop.consultPeers(request);
    return assignValue(shop, request, shop.redis().get(scratch).orElseThrow());
  }

  private static Document assignValue(Shop shop, Document request, String value) {
    shop.redis()
        .execute(
            "HSET",
            shop.getKey("assignments", request),
            shop.formatId(request.getLong("customer")),
            value);
    return Document.of("assigned", value);
  }
}
