package shop.set5;

import java.time.Instant;
import java.util.UUID;
import shop.Catalog;
import shop.Document;
import shop.Service;

/** Correct flows of shops, flash sales and gift cards. */
final class CommerceFlows {
  private CommerceFlows() {}

  static void registerFlows(Catalog catalog) {
    addVersionedProduct(catalog);
    addRetriedProductEdit(catalog);
    addMallCheckout(catalog);
    addFlashSaleUnique(catalog);
    addSoldOutMarker(catalog);
    addGiftCardSpend(catalog);
    addGiftCardActivation(catalog);
    addCouponConsumption(catalog);
    addCartLineRetry(catalog);
    addCartEcho(catalog);
    addCartLineRemoval(catalog);
    addVersionedCancellation(catalog);
    addVersionedCatalogPut(catalog);
    addCachedProductOrder(catalog);
    addCategoryTree(catalog);
    addReceiptConfirmation(catalog);
    addSelectiveOrderNote(catalog);
    addLockedAfterSale(catalog);
    addVariantPrices(catalog);
    addOrderSerialBackfill(catalog);
  }

  private static void addVersionedProduct(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedproduct",
                "A version conflict gives status 500 and rolls back the losing order"),
            Option.EAGER_CHILDREN,
            Option.SERVER_ERRORS)
        .addRoot(
            "products",
            "title text default 'Kettle', price bigint default 3490, stock bigint default 40, version bigint default 0")
        .addChildren("items", "amount bigint, price bigint")
        .onTransaction(
            "buy",
            s -> {
              Document product = s.findRoot();
              s.require(product.getLong("stock") >= s.amount, "sold_out");
              product.incrementField("stock", -s.amount);
              return s.persistChild("items", "amount", s.amount, "price", product.get("price"));
            })
        .verifyWith(
            "buy:3 | buy:2",
            t ->
                t.selectLong("products", "stock") + t.sumRecords("items") == 40
                    && t.countRows("items") > 0);
  }

  private static void addRetriedProductEdit(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "retriedproductedit", "Whole-row renames and sales retry their version conflicts"),
            Option.RETRY,
            Option.OPERATION_LOG)
        .addRoot(
            "products",
            "title text default 'Toaster', stock bigint default 25, sales bigint default 0, version bigint default 0")
        .onTransaction("rename", s -> s.findRoot().set("title", "Two-slice toaster"))
        .onTransaction(
            "buy",
            s -> {
              Document product = s.findRoot();
              s.require(product.getLong("stock") >= s.amount, "sold_out");
              return product.incrementField("stock", -s.amount).incrementField("sales", s.amount);
            })
        .verifyRoot("buy:3 | rename | buy:4", "stock = 18 and sales = 7 and title <> 'Toaster'");
  }

  private static void addMallCheckout(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "mallcheckout",
                "A conditional reservation backs a checkout that writes an order, its items and its history"),
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK,
            Option.OPERATION_LOG)
        .addRoot(
            "skus",
            "stock bigint default 6, locked bigint default 0, price bigint default 1900, title text default 'Shirt'")
        .addChildren("orders", "serial text, total bigint, status text default 'UNPAID'")
        .addChildren("items", "order_id bigint, amount bigint, title text")
        .addChildren("history", "order_id bigint, note text")
        .onTransaction(
            "order",
            s -> {
              Document sku = s.findRoot();
              s.require(sku.getLong("stock") - sku.getLong("locked") >= s.amount, "sold_out");
              Document order =
                  s.persistChild(
                      "orders",
                      "serial",
                      UUID.randomUUID().toString(),
                      "total",
                      sku.getLong("price") * s.amount);
              s.persistChild(
                  "items",
                  "order_id",
                  order.get("id"),
                  "amount",
                  s.amount,
                  "title",
                  sku.get("title"));
              s.persistChild("history", "order_id", order.get("id"), "note", "created");
              s.require(
                  s.updateRootIf("locked = locked + :amount", "stock - locked >= :amount"),
                  "reservation_failed");
              return order;
            })
        .verifyWith(
            "order:2 | order:3 | order:3",
            t ->
                t.sumRecords("items") <= 6
                    && t.sumRecords("items") == t.selectLong("skus", "locked"));
  }

  private static void addFlashSaleUnique(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "flashsaleunique",
                "An unhandled unique violation rolls back a repeated flash sale deduction"),
            Option.SESSION_TOKENS,
            Option.SERVER_ERRORS)
        .addRoot("offers", "stock bigint default 50, price bigint default 990")
        .addChildren("orders", "amount bigint, unique (parent_id, created_by)")
        .onTransaction(
            "buy",
            s -> {
              Document offer = s.findRoot();
              s.require(s.countWhere("orders", "created_by = :user") == 0, "already_bought");
              s.require(s.updateRootIf("stock = stock - 1", "stock > 0"), "sold_out");
              return s.persistChild("orders", "amount", offer.get("price"));
            })
        .verifyRoot("buy | buy", "stock = 49", t -> t.countRows("orders") == 1);
  }

  private static void addSoldOutMarker(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "soldoutmarker",
                "Buyers who lose a conditional deduction set the same sold-out marker"),
            Option.RESULT_CODES,
            Option.UUID_KEYS)
        .addRoot("offers", "stock bigint default 1, price bigint default 490")
        .addChildren("orders", "amount bigint")
        .onTransaction(
            "buy",
            s -> {
              s.require(s.getString("soldout") == null, "sale_over");
              Document offer = s.findRoot();
              boolean reserved = s.updateRootIf("stock = stock - 1", "stock > 0");
              if (!reserved) {
                s.setValue("soldout", true);
              }
              s.require(reserved, "sold_out");
              return s.persistChild("orders", "amount", offer.get("price"));
            })
        .verifyRoot("buy | buy | buy; buy", "stock = 0", t -> t.countRows("orders") == 1);
  }

  private static void addGiftCardSpend(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "giftcardspend",
                "A locked gift card is written back whole and echoed with its redemptions"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS,
            Option.EAGER_CHILDREN)
        .addRoot("cards", "balance bigint default 5000, currency text default 'EUR'")
        .addChildren("redemptions", "amount bigint, balance_after bigint")
        .onTransaction(
            "spend",
            s -> {
              Document card = s.lockRoot();
              long applied = Math.min(card.getLong("balance"), s.amount);
              s.require(applied > 0, "empty_card");
              card.incrementField("balance", -applied);
              s.persistChild(
                  "redemptions", "amount", applied, "balance_after", card.get("balance"));
              return card;
            })
        .verifyRoot(
            "spend:3000 | spend:4000", "balance = 0", t -> t.sumRecords("redemptions") == 5000);
  }

  private static void addGiftCardActivation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "giftcardactivation",
                "Two activations write the same whole row except for its timestamps"),
            Option.SESSION_TOKENS,
            Option.OPERATION_LOG)
        .addRoot(
            "cards",
            "face_value bigint default 2500, status text default 'INACTIVE', activated_at timestamptz")
        .onTransaction(
            "activate",
            s -> {
              Document card = s.findRoot();
              return card.hasStatus("INACTIVE")
                  ? card.set("status", "ACTIVE").set("activated_at", Instant.now().toString())
                  : card;
            })
        .verifyRoot("activate | activate", "status = 'ACTIVE' and face_value = 2500");
  }

  private static void addCouponConsumption(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "couponconsumption",
                "An order is rolled back if its coupon's conditional update matches no row"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("members", "level text default 'GOLD'")
        .addChildren("coupons", "amount bigint, order_id bigint")
        .seedRows("coupons", "amount", "1500")
        .addChildren("orders", "total bigint, amount bigint")
        .onTransaction(
            "checkout",
            s -> {
              s.findRoot();
              Document coupon = s.findFirst("coupons", "order_id is null");
              Document order =
                  s.persistChild(
                      "orders",
                      "total",
                      s.amount - coupon.getLong("amount"),
                      "amount",
                      coupon.get("amount"));
              s.require(
                  s.update(
                          "update @coupons set order_id = ? where id = ? and order_id is null",
                          order.get("id"),
                          coupon.get("id"))
                      == 1,
                  "coupon_used");
              return order;
            })
        .verifyWith("checkout:6000 | checkout:4200", t -> t.sumRecords("orders") == 1500);
  }

  private static void addCartLineRetry(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cartlineretry", "A duplicate cart line is retried as a versioned quantity update"),
            Option.SESSION_TOKENS,
            Option.RETRY)
        .addRoot("carts", "channel text default 'WEB'")
        .addChildren(
            "lines", "sku bigint, amount bigint, version bigint default 0, unique (parent_id, sku)")
        .onTransaction(
            "add",
            s -> {
              s.findRoot();
              var lines = s.findAll("lines", "sku = 77");
              return lines.isEmpty()
                  ? s.persistChild("lines", "sku", 77, "amount", s.amount)
                  : lines.get(0).incrementField("amount", s.amount);
            })
        .verifyWith("add:2 | add:3", t -> t.countRows("lines") == 1 && t.sumRecords("lines") == 5);
  }

  private static void addCartEcho(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cartecho",
                "Each addition updates the cart's activity time and echoes the lines that it sees"),
            Option.SESSION_TOKENS,
            Option.EAGER_CHILDREN)
        .addRoot("carts", "channel text default 'APP', active_at timestamptz")
        .addChildren("lines", "sku bigint, amount bigint")
        .onTransaction(
            "add",
            s -> {
              Document cart = s.findRoot().set("active_at", Instant.now().toString());
              return cart.appendElement(
                  "lines", s.persistChild("lines", "sku", s.amount, "amount", 1200));
            })
        .onGet("total", s -> Document.of("total", s.sumRecords("lines")))
        .verifyWith("add:11 | add:12", t -> t.sumRecords("lines") == 2400);
  }

  private static void addCartLineRemoval(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cartlineremoval",
                "Two tabs soft-delete different lines of an eagerly loaded cart"),
            Option.SESSION_TOKENS,
            Option.EAGER_CHILDREN,
            Option.DATABASE_CLOCK)
        .addRoot("carts", "channel text default 'WEB'")
        .addChildren("lines", "sku bigint, quantity bigint default 1")
        .seedRows("lines", "sku", "11", "12", "13")
        .onTransaction(
            "remove",
            s -> {
              s.findRoot();
              s.findFirst("lines", "sku = :amount").set("deleted", true);
              s.flushEntities();
              return s.findRoot();
            })
        .verifyWith(
            "remove:11 | remove:12",
            t ->
                t.queryLong("select count(*) from @lines where parent_id = :id and not deleted")
                    == 1);
  }

  private static void addVersionedCancellation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedcancellation",
                "An order's version conflict rolls back the second release of its stock"),
            Option.OPERATION_LOG,
            Option.DATABASE_CLOCK)
        .addRoot("products", "stock bigint default 8")
        .addChildren(
            "orders", "quantity bigint, status text default 'UNPAID', version bigint default 0")
        .seedRows("orders", "quantity", "2")
        .onTransaction(
            "cancel",
            s -> {
              Document order = s.findFirst("orders", "status = 'UNPAID'");
              s.updateRoot("stock = stock + ?", order.get("quantity"));
              return order.set("status", "CLOSED");
            })
        .verifyRoot("cancel | cancel", "stock = 10");
  }

  private static void addVersionedCatalogPut(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedcatalogput",
                "A product that another service puts back carries its version"),
            Option.UUID_KEYS)
        .inService(Service.INVENTORY)
        .addRoot(
            "products",
            "title text default 'Lamp', stock bigint default 12, version bigint default 0")
        .addReplaceEndpoint()
        .inService(Service.ORDERS)
        .addChildren("sales", "amount bigint")
        .onPost(
            "sell",
            s -> {
              Document product = s.fetchRoot();
              s.require(product.getLong("stock") >= s.amount, "sold_out");
              s.putRoot(product.incrementField("stock", -s.amount));
              return s.persistChild("sales", "amount", s.amount);
            })
        .verifyWith(
            "sell:2 | sell:5",
            t ->
                t.selectLong("products", "stock") + t.sumRecords("sales") == 12
                    && t.countRows("sales") > 0);
  }

  private static void addCachedProductOrder(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cachedproductorder",
                "Orders copy an immutable cached product, and a separate row guards its stock"),
            Option.RESULT_CODES)
        .addRoot(
            "products",
            "title text default 'Mug', price bigint default 700, weight bigint default 320")
        .addChildren("inventory", "amount bigint")
        .seedRows("inventory", "amount", "30")
        .addChildren("orders", "title text, total bigint")
        .onGet("detail", s -> s.findCachedRoot())
        .onTransaction(
            "buy",
            s -> {
              Document product = s.findCachedRoot();
              s.require(
                  s.update(
                          "update @inventory set amount = amount - :amount"
                              + " where parent_id = :id and amount >= :amount")
                      == 1,
                  "sold_out");
              return s.persistChild(
                  "orders",
                  "title",
                  product.get("title"),
                  "total",
                  product.getLong("price") * s.amount);
            })
        .verifyWith("buy:4 | buy:7 | detail", t -> t.sumRecords("inventory") == 19);
  }

  private static void addCategoryTree(Catalog catalog) {
    new Application(
            catalog.addFlow("categorytree", "Concurrent misses cache the same entity and list"),
            Option.UUID_KEYS)
        .addRoot("categories", "name text default 'Kitchen', level bigint default 1")
        .addChildren("subcategories", "name text, sort bigint")
        .seedRows("subcategories", "name, sort", "'Pans', 1", "'Knives', 2")
        .onGet(
            "tree",
            s -> s.findCachedRoot().set("children", s.findCachedList("subcategories").get("items")))
        .verifyWith(
            "tree | tree | tree", t -> t.fetchDocument("tree").getList("children").size() == 2);
  }

  private static void addReceiptConfirmation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "receiptconfirmation",
                "A repeated confirmation of receipt writes the same final status"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot(
            "orders",
            "status text default 'SHIPPED', total bigint default 4300, address text default '1 Mill Road', received_at timestamptz")
        .onTransaction(
            "confirm",
            s -> {
              Document order = s.findRoot();
              return order.hasStatus("SHIPPED")
                  ? order.set("status", "RECEIVED").set("received_at", Instant.now().toString())
                  : order;
            })
        .verifyRoot("confirm | confirm", "status = 'RECEIVED' and received_at is not null");
  }

  private static void addSelectiveOrderNote(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "selectiveordernote",
                "Selective updates keep a seller's note and a shipment apart"),
            Option.DYNAMIC_UPDATE,
            Option.OPERATION_LOG,
            Option.RESULT_CODES)
        .addRoot("orders", "status text default 'PAID', tracking text, total bigint default 8100")
        .onTransaction("note", s -> s.findRoot().set("remark", "Returning customer"))
        .inService(Service.INVENTORY)
        .onTransaction(
            "ship",
            s -> {
              Document order = s.lockRoot();
              s.require(order.hasStatus("PAID"), "not_paid");
              return order.set("status", "SHIPPED").set("tracking", "TRK" + s.amount);
            })
        .verifyRoot("ship:8841 | note", "status = 'SHIPPED' and remark is not null");
  }

  private static void addLockedAfterSale(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lockedaftersale",
                "A locked order bounds refunds, which are sent after the commit"),
            Option.UUID_KEYS)
        .addRoot("orders", "paid bigint default 5000")
        .addChildren("refunds", "amount bigint")
        .onTransaction(
            "refund",
            s -> {
              Document order = s.lockRoot();
              s.require(
                  s.sumRecords("refunds") + s.amount <= order.getLong("paid"), "exceeds_payment");
              Document refund = s.persistChild("refunds", "amount", s.amount);
              s.runAfterCommit(() -> s.callGateway("refunds", s.amount, refund.getString("id")));
              return refund;
            })
        .verifyWith(
            "refund:3000 | refund:3500 | refund:1000",
            t ->
                t.sumGateway("refunds") <= 5000
                    && t.sumGateway("refunds") == t.sumRecords("refunds"));
  }

  private static void addVariantPrices(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "variantprices",
                "Two merchants load every variant, and each flushes a different one"),
            Option.EAGER_CHILDREN,
            Option.OPERATION_LOG)
        .addRoot("products", "title text default 'Sneaker'")
        .addChildren("variants", "size bigint, amount bigint default 6000")
        .seedRows("variants", "size", "41", "42", "43")
        .onTransaction(
            "discount",
            s -> {
              s.findRoot();
              return s.findFirst("variants", "size = :amount").set("amount", 5000L);
            })
        .verifyWith("discount:41 | discount:42", t -> t.sumRecords("variants") == 16000);
  }

  private static void addOrderSerialBackfill(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "orderserialbackfill",
                "An order number is derived from the generated id after the insert"),
            Option.DATABASE_CLOCK)
        .addRoot("stores", "prefix text default 'WEB'")
        .addChildren("orders", "serial text, amount bigint")
        .onTransaction(
            "order",
            s -> {
              Document store = s.findRoot();
              Document order = s.persistChild("orders", "amount", s.amount);
              return s.findAll("orders", "id = ?", order.get("id"))
                  .get(0)
                  .set("serial", "%s-%08d".formatted(store.get("prefix"), order.getLong("id")));
            })
        .verifyWith("order:900 | order:900 | orders", t -> t.countDistinct("order", "serial") == 2);
  }
}
