package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;

/** Counters and gauges that only dashboards read. */
public final class Statistics {

  private static final Document RECORDED = Document.of("status", "recorded");

  private Statistics() {}

  public static Document rewriteViewCount(Shop shop, Document request) {
    long count = shop.redis().getLong(shop.getKey("views", request));
    shop.consultPeers(request);
    shop.redis().set(shop.getKey("views", request), count + 1);
    return RECORDED;
  }

  public static Document incrementViewCount(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.redis().increment(shop.getKey("views", request));
    return RECORDED;
  }

  public static Document rewriteAndShowViewCount(Shop shop, Document request) {
    return rewriteViewCount(shop, request)
        .with("views", shop.redis().getLong(shop.getKey("views", request)));
  }

  /** Also maintains distinct visitors, a ranking, the latest visitors and the first one. */
  public static Document recordVisit(Shop shop, Document request) {
    String visitor = shop.formatId(request.getLong("customer"));
    shop.redis().execute("PFADD", shop.getKey("visitors", request), visitor);
    shop.redis().execute("LPUSH", shop.getKey("recent", request), visitor);
    shop.redis()
        .execute(
            "ZINCRBY", shop.getSharedKey("ranking", "products"), 1, shop.formatId(request.getId()));
    incrementViewCount(shop, request);
    shop.redis().execute("LTRIM", shop.getKey("recent", request), 0, 1);
    shop.redis().execute("SETNX", shop.getKey("first", request), visitor);
    return RECORDED;
  }

  public static Document showVisitors(Shop shop, Document request) {
    return Document.of(
            "visitors", shop.redis().executeForLong("PFCOUNT", shop.getKey("visitors", request)))
        .with("recent", String.join(",", shop.redis().getList(shop.getKey("recent", request))))
        .with("first", shop.redis().get(shop.getKey("first", request)).orElse("none"));
  }

  public static Document raisePeakAfterCheck(Shop shop, Document request) {
    if (shop.redis().getLong(shop.getKey("peak", request)) < request.getLong("amount")) {
      shop.processAttachment(request);
      shop.redis().set(shop.getKey("peak", request), request.getLong("amount"));
    }
    return RECORDED;
  }

  public static Document raisePeakInTransaction(Shop shop, Document request) {
    Key peak = shop.getKey("peak", request);
    shop.processAttachment(request);
    shop.redis()
        .runTransaction(
            List.of(peak),
            () ->
                shop.redis().getLong(peak) < request.getLong("amount")
                    ? List.of(RedisCommand.of("SET", peak, request.getLong("amount")))
                    : List.of());
    return RECORDED;
  }

  public static Document updateMeanLatency(Shop shop, Document request) {
    Document mean = shop.loadDocument(shop.getKey("latency", request));
    long startNanos = System.nanoTime();
    shop.consultPeers(request);
    long micros = (System.nanoTime() - startNanos) / 1000;
    shop.saveDocument(
        shop.getKey("latency", request),
        Document.of("micros", (7 * mean.getLong("micros") + micros) / 8)
            .with("samples", mean.getLong("samples") + 1));
    return RECORDED;
  }

  /** Assigns a parcel to the packing station that has fewer. Either station can pack it. */
  public static Document assignToLessLoaded(Shop shop, Document request) {
    String station =
        shop.redis().getLong(shop.getKey("left", request))
                <= shop.redis().getLong(shop.getKey("right", request))
            ? "left"
            : "right";
    shop.consultPeers(request);
    shop.redis().increment(shop.getKey(station, request));
    return Document.of("station", station);
  }

  public static Document assignWithoutNamingStation(Shop shop, Document request) {
    assignToLessLoaded(shop, request);
    return RECORDED;
  }
}
