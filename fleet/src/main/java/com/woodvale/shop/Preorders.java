package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;

/** Orders that check the stock when they are placed, and take it only when they are paid. */
public enum Preorders {
  REDIS {
    @Override
    public long readStock(Shop shop, long id) {
      return shop.redis().getLong(shop.getKey("stock", id));
    }

    @Override
    void createStock(Shop shop, long id) {
      shop.redis().set(shop.getKey("stock", id), 1);
    }

    @Override
    boolean takeUnit(Shop shop, long id, boolean guarded) {
      Key stock = shop.getKey("stock", id);
      if (shop.redis().decrementBy(stock, 1) < 0 && guarded) {
        shop.redis().incrementBy(stock, 1);
        return false;
      }
      return true;
    }

    @Override
    void saveOrder(Shop shop, long orderId, long amount) {
      shop.saveDocument(shop.getKey("order", orderId), Document.of("amount", amount));
    }

    @Override
    long readAmount(Shop shop, long orderId) {
      return shop.loadDocument(shop.getKey("order", orderId)).getLong("amount");
    }
  },
  SQL {
    @Override
    public long readStock(Shop shop, long id) {
      return shop.repository().queryLong("SELECT quantity FROM shop_units WHERE sku = ?", id);
    }

    @Override
    void createStock(Shop shop, long id) {
      shop.repository()
          .executeUpdate("INSERT INTO shop_units (sku, quantity) VALUES (?, ?)", id, 1L);
    }

    @Override
    boolean takeUnit(Shop shop, long id, boolean guarded) {
      return shop.repository()
              .executeUpdate(
                  "UPDATE shop_units SET quantity = quantity - 1 WHERE sku = ?"
                      + (guarded ? " AND quantity > 0" : ""),
                  id)
          == 1;
    }

    @Override
    void saveOrder(Shop shop, long orderId, long amount) {
      shop.repository()
          .executeUpdate(
              "INSERT INTO shop_preorders (order_id, amount) VALUES (?, ?)", orderId, amount);
    }

    @Override
    long readAmount(Shop shop, long orderId) {
      return shop.repository()
          .queryLong("SELECT amount FROM shop_preorders WHERE order_id = ?", orderId);
    }
  };

  private static final Document SOLD_OUT = Document.refuse("sold out");

  public abstract long readStock(Shop shop, long id);

  abstract void createStock(Shop shop, long id);

  abstract boolean takeUnit(Shop shop, long id, boolean guarded);

  abstract void saveOrder(Shop shop, long orderId, long amount);

  abstract long readAmount(Shop shop, long orderId);

  public Document offerLastUnit(Shop shop, Document request) {
    createStock(shop, request.getId());
    return Document.of("status", "offered");
  }

  public void storeOrder(Shop shop, Document order) {
    saveOrder(shop, order.getLong("order"), order.getLong("amount"));
  }

  /** If {@code queued}, a consumer stores the order. */
  public Document placeOrder(Shop shop, Document request, boolean queued) {
    if (readStock(shop, request.getId()) < 1) {
      return SOLD_OUT;
    }
    shop.consultPeers(request);
    long orderId = shop.redis().increment(shop.getSharedKey("sequence", "order"));
    Document order = request.with("order", orderId);
    if (queued) {
      shop.publishMessage(order);
    } else {
      storeOrder(shop, order);
    }
    return Document.of("order", orderId);
  }

  public Document payOrder(Shop shop, Document request, boolean guarded) {
    long amount = readAmount(shop, request.getLong("order"));
    if (amount == 0) {
      return Document.refuse("unknown order");
    }
    return takeUnit(shop, request.getId(), guarded) ? Document.of("paid", amount) : SOLD_OUT;
  }

  public Document showStock(Shop shop, Document request) {
    return Document.of("quantity", readStock(shop, request.getId()));
  }
}
