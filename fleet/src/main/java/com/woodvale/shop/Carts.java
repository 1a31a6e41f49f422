package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;
import java.util.List;

/** Adds items to carts and turns carts into orders. */
public final class Carts {
  private static final Document ADDED = Document.of("status", "added");

  private Carts() {}

  public static Document addToDocument(Shop shop, Document request) {
    Key key = shop.getKey("cart", request);
    Document cart = shop.loadDocument(key);
    shop.consultPeers(request);
    shop.saveDocument(key, cart.with(request.getText("item"), 1));
    return ADDED;
  }

  public static Document addByCompareAndSet(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.updateDocument(
        shop.getKey("cart", request), cart -> cart.with(request.getText("item"), 1));
    return ADDED;
  }

  public static Document addToHash(Shop shop, Document request) {
    shop.redis().execute("HSET", shop.getKey("cart", request), request.getText("item"), 1);
    shop.consultPeers(request);
    return ADDED;
  }

  public static Document addToSet(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.redis().execute("SADD", shop.getKey("cart", request), request.getText("item"));
    return ADDED;
  }

  public static Document orderThenDelete(Shop shop, Document request) {
    Key cart = shop.getKey("cart", request);
    Document response = createOrder(shop, request, readItems(shop, cart));
    shop.redis().execute("DEL", cart);
    return response;
  }

  public static Document orderThenRemoveItems(Shop shop, Document request) {
    Key cart = shop.getKey("cart", request);
    Document items = readItems(shop, cart);
    Document response = createOrder(shop, request, items);
    for (String item : items.getFieldNames()) {
      shop.redis().execute("HDEL", cart, item);
    }
    return response;
  }

  public static Document renameThenOrder(Shop shop, Document request) {
    Key snapshot = shop.getKey("snapshot", request);
    shop.redis().execute("RENAME", shop.getKey("cart", request), snapshot);
    Document response = createOrder(shop, request, readItems(shop, snapshot));
    shop.redis().execute("DEL", snapshot);
    return response;
  }

  public static Document removeThenOrder(Shop shop, Document request) {
    List<String> cart = shop.redis().execute("GETDEL", shop.getKey("cart", request));
    return cart.isEmpty()
        ? Document.refuse("empty cart")
        : createOrder(shop, request, shop.traits().decodeValue(cart.get(0)));
  }

  private static Document readItems(Shop shop, Key cart) {
    return Hashes.toDocument(shop.redis().execute("HGETALL", cart));
  }

  private static Document createOrder(Shop shop, Document request, Document items) {
    shop.consultPeers(request);
    shop.saveDocument(shop.getKey("order", request), items);
    return Document.of("status", "ordered");
  }

  public static Document addToExpiringDocument(Shop shop, Document request) {
    Key key = shop.getKey("cart", request);
    Document cart = shop.loadDocument(key).with(request.getText("item"), 1);
    shop.consultPeers(request);
    shop.redis()
        .execute("SETEX", key, Duration.ofDays(7).toSeconds(), shop.traits().encodeValue(cart));
    return ADDED;
  }
}
