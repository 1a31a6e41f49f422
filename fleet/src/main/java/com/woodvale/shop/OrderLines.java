package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;

/** An order's lines and the values derived from them. */
public final class OrderLines {
  private static final Document ADDED = Document.of("status", "added");
  private static final Document CLOSED = Document.of("status", "closed");
  private static final Document NOT_OPEN = Document.refuse("order is closed");

  private OrderLines() {}

  public static Document openOrder(Shop shop, Document request) {
    shop.redis().set(shop.getKey("state", request), "open");
    shop.redis().execute("RPUSH", shop.getKey("lines", request), request.getLong("amount"));
    return ADDED;
  }

  public static Document addLineIfOpen(Shop shop, Document request) {
    if (!isOpen(shop, request)) {
      return NOT_OPEN;
    }
    shop.consultPeers(request);
    shop.redis().execute("RPUSH", shop.getKey("lines", request), request.getLong("amount"));
    return ADDED;
  }

  public static Document addLineInTransaction(Shop shop, Document request) {
    RedisCommand append =
        RedisCommand.of("RPUSH", shop.getKey("lines", request), request.getLong("amount"));
    boolean isAdded =
        shop.redis()
            .runTransaction(
                List.of(shop.getKey("state", request)),
                () -> {
                  if (!isOpen(shop, request)) {
                    return List.of();
                  }
                  shop.consultPeers(request);
                  return List.of(append);
                });
    return isAdded ? ADDED : NOT_OPEN;
  }

  public static Document closeOrder(Shop shop, Document request) {
    shop.redis().set(shop.getKey("state", request), "closed");
    shop.redis().set(shop.getKey("total", request), sumLines(shop, request));
    return CLOSED;
  }

  public static Document addLineThenRecompute(Shop shop, Document request) {
    shop.redis().execute("RPUSH", shop.getKey("lines", request), request.getLong("amount"));
    long total = sumLines(shop, request);
    shop.processAttachment(request);
    shop.redis().set(shop.getKey("total", request), total);
    return ADDED;
  }

  public static Document addLineThenRecomputeInTransaction(Shop shop, Document request) {
    Key lines = shop.getKey("lines", request);
    shop.redis().execute("RPUSH", lines, request.getLong("amount"));
    shop.redis()
        .runTransaction(
            List.of(lines),
            () -> {
              long total = sumLines(shop, request);
              shop.processAttachment(request);
              return List.of(RedisCommand.of("SET", shop.getKey("total", request), total));
            });
    return ADDED;
  }

  public static Document addAmountThenMirror(Shop shop, Document request) {
    long total = shop.redis().incrementBy(shop.getKey("total", request), request.getLong("amount"));
    shop.processAttachment(request);
    shop.redis().set(shop.getKey("mirror", request), total);
    return ADDED;
  }

  public static Document addAmountThenMirrorInTransaction(Shop shop, Document request) {
    Key source = shop.getKey("total", request);
    shop.redis().incrementBy(source, request.getLong("amount"));
    shop.redis()
        .runTransaction(
            List.of(source),
            () -> {
              long total = shop.redis().getLong(source);
              shop.processAttachment(request);
              return List.of(RedisCommand.of("SET", shop.getKey("mirror", request), total));
            });
    return ADDED;
  }

  private static boolean isOpen(Shop shop, Document request) {
    return shop.redis().get(shop.getKey("state", request)).orElse("").equals("open");
  }

  private static long sumLines(Shop shop, Document request) {
    return shop.redis().getList(shop.getKey("lines", request)).stream()
        .mapToLong(Long::parseLong)
        .sum();
  }
}
