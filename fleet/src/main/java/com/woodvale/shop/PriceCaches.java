package com.woodvale.shop;

import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Cache-aside readers of a price, which differ in how they bound or detect a stale entry. */
public final class PriceCaches {

  public static final Duration SHORT_EXPIRY = Duration.ofSeconds(5);

  private PriceCaches() {}

  public static Handler readWithExpiry(Duration expiry) {
    return (shop, request) ->
        readOrFill(
            shop,
            request,
            shop.getKey("cache", request),
            (key, value) -> shop.redis().execute("SET", key, value, "PX", expiry.toMillis()));
  }

  public static Document readWithSeparateExpiry(Shop shop, Document request) {
    return readOrFill(
        shop,
        request,
        shop.getKey("cache", request),
        (key, value) -> {
          shop.redis().set(key, value);
          shop.redis().execute("EXPIRE", key, SHORT_EXPIRY.toSeconds());
        });
  }

  /** The entry holds its own deadline, and the key never expires. */
  public static Document readWithDeadline(Shop shop, Document request) {
    Document entry = shop.loadDocument(shop.getKey("cache", request));
    if (entry.getLong("valid_until") <= System.currentTimeMillis()) {
      entry =
          loadPrice(shop, request)
              .with("valid_until", System.currentTimeMillis() + SHORT_EXPIRY.toMillis());
      shop.saveDocument(shop.getKey("cache", request), entry);
    }
    return entry.without("valid_until");
  }

  public static Document updateAndAdvanceGeneration(Shop shop, Document request) {
    shop.saveDocument(
        shop.getKey("price", request), Document.of("amount", request.getLong("amount")));
    shop.redis().increment(shop.getKey("generation", request));
    return Document.of("status", "updated");
  }

  /** A stale fill goes to the key of a generation that no later reader uses. */
  public static Document readByGeneration(Shop shop, Document request) {
    Key cache = shop.getKey("cache", request);
    long generation = shop.redis().getLong(shop.getKey("generation", request));
    return readOrFill(
        shop,
        request,
        new Key(cache.name() + ":" + generation, cache.shardHash()),
        (key, value) -> shop.redis().execute("SETEX", key, 3600, value));
  }

  public static Document readAndValidateGeneration(Shop shop, Document request) {
    long generation = shop.redis().getLong(shop.getKey("generation", request));
    Document entry = shop.loadDocument(shop.getKey("cache", request));
    if (entry.getLong("version") != generation) {
      entry = loadPrice(shop, request).with("version", generation);
      shop.saveDocument(shop.getKey("cache", request), entry);
    }
    return entry.without("version");
  }

  /** One reader fills the cache; the others bypass it meanwhile. */
  public static Document readWithSingleFill(Shop shop, Document request) {
    return readOrFill(
        shop,
        request,
        shop.getKey("cache", request),
        (key, value) -> {
          if (shop.redis()
              .setIfAbsent(
                  shop.getKey("lock", request), request.getText("session"), SHORT_EXPIRY)) {
            shop.redis().set(key, value);
          }
        });
  }

  public static Document readAndCountBytes(Shop shop, Document request) {
    return readOrFill(
        shop,
        request,
        shop.getKey("cache", request),
        (key, value) -> {
          shop.redis().incrementBy(shop.getKey("bytes", request), value.length());
          shop.redis().set(key, value);
        });
  }

  public static Document readAndLogFetch(Shop shop, Document request) {
    return readOrFill(
        shop,
        request,
        shop.getKey("cache", request),
        (key, value) -> {
          shop.redis()
              .execute(
                  "RPUSH",
                  shop.getKey("fetches", request),
                  shop.traits()
                      .encodeValue(Document.of("http_status", 200).with("bytes", value.length())));
          shop.redis().set(key, value);
        });
  }

  private static Document readOrFill(
      Shop shop, Document request, Key cache, BiConsumer<Key, String> fill) {
    Optional<String> cached = shop.redis().get(cache);
    if (cached.isPresent()) {
      return shop.traits().decodeValue(cached.get());
    }
    Document price = loadPrice(shop, request);
    fill.accept(cache, shop.traits().encodeValue(price));
    return price;
  }

  private static Document loadPrice(Shop shop, Document request) {
    Document price = shop.loadDocument(shop.getKey("price", request));
    shop.consultPeers(request);
    return price;
  }
}
