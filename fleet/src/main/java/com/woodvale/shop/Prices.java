package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;
import java.util.Optional;

/** Product prices, with a cache and a copy for the search index. */
public final class Prices {
  private static final int CACHE_SECONDS = 3600;
  private static final Document UPDATED = Document.of("status", "updated");

  private Prices() {}

  public static Document updateAndInvalidate(Shop shop, Document request) {
    shop.saveDocument(shop.getKey("price", request), buildPrice(request));
    shop.redis().execute("DEL", shop.getKey("cache", request));
    return UPDATED;
  }

  public static Document readThroughCache(Shop shop, Document request) {
    return readCachedPrice(shop, request, () -> {});
  }

  public static Document readAndCountMisses(Shop shop, Document request) {
    return readCachedPrice(
        shop, request, () -> shop.redis().increment(shop.getSharedKey("misses", "price")));
  }

  public static Document readAndRequestQuote(Shop shop, Document request) {
    return readCachedPrice(shop, request, () -> shop.gateway().post(GatewayPaths.QUOTE, request));
  }

  private static Document readCachedPrice(Shop shop, Document request, Runnable onMiss) {
    Key cache = shop.getKey("cache", request);
    String price = shop.redis().get(cache).orElse(null);
    if (price == null) {
      onMiss.run();
      price = shop.redis().get(shop.getKey("price", request)).orElseThrow();
      shop.consultPeers(request);
      shop.redis().execute("SETEX", cache, CACHE_SECONDS, price);
    }
    return shop.traits().decodeValue(price);
  }

  public static Document readWithGuardedFill(Shop shop, Document request) {
    Key cache = shop.getKey("cache", request);
    Key source = shop.getKey("price", request);
    Optional<String> cached = shop.redis().get(cache);
    if (cached.isPresent()) {
      return shop.traits().decodeValue(cached.get());
    }
    String price = shop.redis().get(source).orElseThrow();
    shop.consultPeers(request);
    shop.redis()
        .tryTransaction(
            List.of(source),
            () ->
                shop.redis().get(source).orElseThrow().equals(price)
                    ? List.of(RedisCommand.of("SETEX", cache, CACHE_SECONDS, price))
                    : List.of());
    return shop.traits().decodeValue(price);
  }

  public static Document updateThenIndex(Shop shop, Document request) {
    shop.saveDocument(shop.getKey("price", request), buildPrice(request));
    shop.processAttachment(request);
    shop.consultPeers(request);
    shop.services().call(BACK, "index", request);
    return UPDATED;
  }

  public static Document indexPrice(Shop shop, Document request) {
    shop.saveDocument(shop.getKey("listing", request), buildPrice(request));
    return UPDATED;
  }

  public static Document updateBothInTransaction(Shop shop, Document request) {
    shop.processAttachment(request);
    shop.consultPeers(request);
    List<Key> copies = List.of(shop.getKey("price", request), shop.getKey("listing", request));
    shop.redis()
        .runTransaction(
            copies,
            () ->
                copies.stream()
                    .map(key -> shop.buildSaveCommand(key, buildPrice(request)))
                    .toList());
    return UPDATED;
  }

  private static Document buildPrice(Document request) {
    return Document.of("amount", request.getLong("amount")).with("currency", "EUR");
  }
}
