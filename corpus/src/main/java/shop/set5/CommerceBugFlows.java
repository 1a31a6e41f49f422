package shop.set5;

import shop.Catalog;
import shop.Document;
import shop.Service;

/** Race bugs in shops, flash sales and bookings. */
final class CommerceBugFlows {
  private CommerceBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addProductRename(catalog);
    addSkuLockStock(catalog);
    addFlashSaleRepeat(catalog);
    addIgnoredStockResult(catalog);
    addGiftCardTransfer(catalog);
    addMemberCoupon(catalog);
    addCancelRestock(catalog);
    addDuplicateCartRow(catalog);
    addDeletedProduct(catalog);
    addCatalogPut(catalog);
    addCachedEntitySave(catalog);
    addAfterSaleRefund(catalog);
    addShipmentOverwrite(catalog);
    addGroupOrderSeats(catalog);
    addLockInsideTransaction(catalog);
    addPrizeDraw(catalog);
    addHotelAntiJoin(catalog);
    addFlightSeatsPut(catalog);
    addWaitlistPromotion(catalog);
    addLessonReschedule(catalog);
  }

  private static void addProductRename(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "productrename", "Renaming a product writes back its old stock and sales count"),
            Option.EAGER_CHILDREN,
            Option.OPERATION_LOG)
        .addRoot(
            "products",
            "title text default 'Kettle', price bigint default 3490, stock bigint default 40, sales bigint default 0")
        .addChildren("items", "quantity bigint, price bigint")
        .onTransaction(
            "rename",
            s -> {
              Document product = s.findRoot();
              return product.set("title", "Steel kettle");
            })
        .onTransaction(
            "buy",
            s -> {
              Document product = s.findRoot();
              s.require(product.getLong("stock") >= s.amount, "sold_out");
              product.incrementField("stock", -s.amount).incrementField("sales", s.amount);
              return s.persistChild("items", "quantity", s.amount, "price", product.get("price"));
            })
        .verifyRoot("buy:3 | rename+20", "stock = 37");
  }

  private static void addSkuLockStock(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "skulockstock", "Selective updates of locked stock lose one order's reservation"),
            Option.RESULT_CODES,
            Option.DYNAMIC_UPDATE,
            Option.DATABASE_CLOCK)
        .addRoot(
            "skus",
            "code text default 'TS-RED-M', stock bigint default 10, locked bigint default 0, price bigint default 1900")
        .addChildren("orders", "amount bigint, status text default 'UNPAID'")
        .addChildren("items", "order_id bigint, quantity bigint")
        .onTransaction(
            "order",
            s -> {
              Document sku = s.findRoot();
              s.require(sku.getLong("stock") - sku.getLong("locked") >= s.amount, "sold_out");
              sku.incrementField("locked", s.amount);
              Document order = s.persistChild("orders", "amount", sku.getLong("price") * s.amount);
              s.persistChild("items", "order_id", order.get("id"), "quantity", s.amount);
              return order;
            })
        .verifyRoot("order:2 | order:3", "locked = 5");
  }

  private static void addFlashSaleRepeat(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "flashsalerepeat",
                "Stock is decremented atomically, but one member passes the one-order check twice"),
            Option.RESULT_CODES,
            Option.SESSION_TOKENS)
        .addRoot("offers", "stock bigint default 50, price bigint default 990")
        .addChildren("orders", "amount bigint")
        .onTransaction(
            "buy",
            s -> {
              Document offer = s.findRoot();
              s.require(s.countWhere("orders", "created_by = :user") == 0, "already_bought");
              s.require(s.updateRootIf("stock = stock - 1", "stock > 0"), "sold_out");
              return s.persistChild("orders", "amount", offer.get("price"));
            })
        .verifyRoot("buy | buy", "stock = 49");
  }

  private static void addIgnoredStockResult(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "ignoredstockresult",
                "A mapper's row count is ignored, so an order is created without stock"),
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot("goods", "stock bigint default 1, price bigint default 4900")
        .addChildren("orders", "amount bigint")
        .onTransaction(
            "buy",
            s -> {
              Document goods = s.findRoot();
              s.require(goods.getLong("stock") > 0, "sold_out");
              s.updateRootIf("stock = stock - 1", "stock > 0");
              return s.persistChild("orders", "amount", goods.get("price"));
            })
        .verifyWith("buy | buy", t -> t.countRows("orders") == 1);
  }

  private static void addGiftCardTransfer(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "giftcardtransfer",
                "Two sessions transfer the same gift card balance to new cards"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS)
        .addRoot("cards", "balance bigint default 500, status text default 'ACTIVE'")
        .addChildren("issued", "amount bigint")
        .onTransaction(
            "transfer",
            s -> {
              Document card = s.findRoot();
              long balance = card.getLong("balance");
              s.require(balance > 0, "empty_card");
              card.set("balance", 0L);
              return s.persistChild("issued", "amount", balance);
            })
        .verifyWith("transfer | transfer", t -> t.sumRecords("issued") == 500);
  }

  private static void addMemberCoupon(Catalog catalog) {
    new Application(
            catalog.addFlow("membercoupon", "One coupon discounts two orders"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("members", "level text default 'SILVER'")
        .addChildren("coupons", "amount bigint, status text default 'UNUSED', order_id bigint")
        .seedRows("coupons", "amount", "1500")
        .addChildren("orders", "total bigint, amount bigint")
        .onTransaction(
            "checkout",
            s -> {
              s.findRoot();
              Document coupon = s.findFirst("coupons", "status = 'UNUSED'");
              Document order =
                  s.persistChild(
                      "orders",
                      "total",
                      s.amount - coupon.getLong("amount"),
                      "amount",
                      coupon.get("amount"));
              coupon.set("status", "USED").set("order_id", order.get("id"));
              return order;
            })
        .verifyWith("checkout:6000 | checkout:4200", t -> t.sumRecords("orders") == 1500);
  }

  private static void addCancelRestock(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cancelrestock",
                "A customer's cancellation and a timeout both release an order's stock"),
            Option.OPERATION_LOG,
            Option.DATABASE_CLOCK)
        .addRoot("products", "stock bigint default 8")
        .addChildren("orders", "quantity bigint, status text default 'UNPAID'")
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

  private static void addDuplicateCartRow(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "duplicatecartrow",
                "Two inserts of one cart line make the single-result query fail permanently"),
            Option.SESSION_TOKENS,
            Option.SERVER_ERRORS)
        .addRoot("carts", "channel text default 'WEB'")
        .addChildren("lines", "sku bigint, quantity bigint")
        .onTransaction(
            "add",
            s -> {
              s.findRoot();
              var lines = s.findAll("lines", "sku = 77");
              return lines.isEmpty()
                  ? s.persistChild("lines", "sku", 77, "quantity", s.amount)
                  : lines.get(0).incrementField("quantity", s.amount);
            })
        .onGet(
            "line",
            s -> {
              var lines = s.findAll("lines", "sku = 77");
              s.require(lines.size() <= 1, "non_unique_result");
              return Document.of("lines", lines);
            })
        .verifyWith("add | add", t -> t.countRows("lines") == 1);
  }

  private static void addDeletedProduct(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "deletedproduct",
                "An edit writes back the deleted flag and restores a withdrawn product"),
            Option.EAGER_CHILDREN)
        .addRoot("products", "title text default 'Heater', price bigint default 5900")
        .addChildren("images", "url text")
        .seedRows("images", "url", "'/heater.png'")
        .onTransaction("delete", s -> s.findRoot().set("deleted", true))
        .onTransaction("edit", s -> s.findRoot().set("price", s.amount))
        .verifyRoot("delete | edit:5400+20", "deleted");
  }

  private static void addCatalogPut(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "catalogput",
                "A pricing service puts back a whole product and reverts a sale's stock deduction"))
        .inService(Service.INVENTORY)
        .addRoot(
            "products",
            "title text default 'Lamp', price bigint default 2500, stock bigint default 12")
        .addReplaceEndpoint()
        .inService(Service.ORDERS)
        .onPost(
            "sell",
            s -> {
              Document product = s.fetchRoot();
              s.require(product.getLong("stock") >= s.amount, "sold_out");
              return s.putRoot(product.incrementField("stock", -s.amount));
            })
        .inService(Service.STOREFRONT)
        .onPost("reprice", s -> s.putRoot(s.fetchRoot().set("price", s.amount)))
        .verifyRoot("sell:2 | reprice:2200+15", "stock = 10 and price = 2200");
  }

  private static void addCachedEntitySave(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cachedentitysave",
                "Sales modify a cached product and merge it, so one deduction is lost"))
        .addRoot("products", "stock bigint default 30, price bigint default 700")
        .addChildren("sales", "amount bigint")
        .onGet("detail", s -> s.findCachedRoot())
        .onTransaction(
            "sell",
            s -> {
              Document cached = s.findCachedRoot();
              s.require(cached.getLong("stock") >= s.amount, "sold_out");
              Document product = s.mergeRoot(cached.incrementField("stock", -s.amount));
              s.runAfterCommit(() -> s.cacheRoot(product));
              return s.persistChild("sales", "amount", s.amount);
            })
        .verifyRoot("detail; sell:4 | sell:7", "stock = 19");
  }

  private static void addAfterSaleRefund(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "aftersalerefund",
                "Partial refunds sum an eager collection and together exceed the payment"),
            Option.EAGER_CHILDREN,
            Option.UUID_KEYS)
        .addRoot("orders", "paid bigint default 5000")
        .addChildren("refunds", "amount bigint")
        .onTransaction(
            "refund",
            s -> {
              Document order = s.findRoot();
              s.require(
                  s.sumRecords("refunds") + s.amount <= order.getLong("paid"), "exceeds_payment");
              Document refund = s.persistChild("refunds", "amount", s.amount);
              s.callGateway("refunds", s.amount, refund.getString("id"));
              return refund;
            })
        .verifyWith("refund:3000 | refund:3500", t -> t.sumGateway("refunds") <= 5000);
  }

  private static void addShipmentOverwrite(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "shipmentoverwrite",
                "An address edit writes back the unshipped status and erases the tracking number"),
            Option.OPERATION_LOG)
        .addRoot(
            "orders",
            "status text default 'PAID', address text default '1 Mill Road', tracking text")
        .addChildren("shipments", "address text")
        .onTransaction(
            "ship",
            s -> {
              Document order = s.findRoot();
              s.require(order.hasStatus("PAID"), "not_paid");
              Document shipment = s.persistChild("shipments", "address", order.get("address"));
              return order.set("status", "SHIPPED").set("tracking", "TRK" + shipment.get("id"));
            })
        .onTransaction(
            "edit",
            s -> {
              Document order = s.findRoot();
              s.require(order.hasStatus("PAID"), "already_shipped");
              return order.set("address", "9 Dock Lane");
            })
        .verifyRoot("ship | edit+20", "status = 'SHIPPED'");
  }

  private static void addGroupOrderSeats(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "grouporderseats", "Two buyers take the last position of a group order"),
            Option.RESULT_CODES,
            Option.EAGER_CHILDREN)
        .addRoot(
            "teams",
            "joined bigint default 2, capacity bigint default 3, status text default 'OPEN'")
        .addChildren("members", "amount bigint")
        .onTransaction(
            "join",
            s -> {
              Document team = s.findRoot();
              s.require(team.hasStatus("OPEN"), "team_full");
              s.persistChild("members", "amount", 1200);
              if (team.incrementField("joined", 1).getLong("joined") == team.getLong("capacity")) {
                team.set("status", "COMPLETE");
              }
              return team;
            })
        .verifyWith("join | join", t -> t.countRows("members") == 1);
  }

  private static void addLockInsideTransaction(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lockinsidetransaction",
                "A Redis lock is released before the surrounding transaction flushes"),
            Option.RESULT_CODES)
        .addRoot("skus", "stock bigint default 20")
        .addChildren("orders", "amount bigint")
        .onTransaction(
            "buy",
            s -> {
              Document order = new Document();
              s.runLocked(
                  100,
                  () -> {
                    Document sku = s.findRoot();
                    s.require(sku.getLong("stock") >= s.amount, "sold_out");
                    sku.incrementField("stock", -s.amount);
                    order.putAll(s.persistChild("orders", "amount", s.amount));
                  });
              return order;
            })
        .verifyRoot("buy:2 | buy:5", "stock = 13");
  }

  private static void addPrizeDraw(Catalog catalog) {
    new Application(
            catalog.addFlow("prizedraw", "An unguarded decrement spends one lottery chance twice"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot("entrants", "chances bigint default 1")
        .addChildren("prizes", "amount bigint")
        .onTransaction(
            "draw",
            s -> {
              s.require(s.findRoot().getLong("chances") > 0, "no_chances");
              Document prize = s.persistChild("prizes", "amount", 200);
              s.updateRoot("chances = chances - 1");
              return prize;
            })
        .verifyRoot("draw | draw", "chances = 0");
  }

  private static void addHotelAntiJoin(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "hotelantijoin", "An anti-join assigns the same free room to two guests"),
            Option.DATABASE_CLOCK)
        .addRoot("hotels", "city text default 'Porto'")
        .addChildren("rooms", "number bigint")
        .seedRows("rooms", "number", "101", "102")
        .addChildren("stays", "room_id bigint")
        .onTransaction(
            "book",
            s -> {
              s.findRoot();
              long roomId =
                  s.queryLong(
                      "select r.id from @rooms r left join @stays b on b.room_id = r.id"
                          + " where r.parent_id = :id and b.id is null order by r.number limit 1");
              s.require(roomId != 0, "no_vacancy");
              return s.persistChild("stays", "room_id", roomId);
            })
        .verifyWith("book | book", t -> t.countDistinct("book", "room_id") == 2);
  }

  private static void addFlightSeatsPut(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "flightseatsput",
                "A booking service puts back a flight, and sells its last seats twice"),
            Option.UUID_KEYS)
        .inService(Service.INVENTORY)
        .addRoot(
            "flights",
            "number text default 'TP431', seats bigint default 2, fare bigint default 3100")
        .addReplaceEndpoint()
        .inService(Service.ORDERS)
        .addChildren("tickets", "amount bigint")
        .onPost(
            "book",
            s -> {
              Document flight = s.fetchRoot();
              s.require(flight.getLong("seats") >= s.amount, "sold_out");
              s.putRoot(flight.incrementField("seats", -s.amount));
              return s.persistChild("tickets", "amount", s.amount);
            })
        .verifyWith("book:2 | book:2", t -> t.sumRecords("tickets") == 2);
  }

  private static void addWaitlistPromotion(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "waitlistpromotion",
                "Two cancellations promote the same attendee and leave a seat unassigned"),
            Option.EAGER_CHILDREN)
        .addRoot("events", "capacity bigint default 2")
        .addChildren("attendees", "ticket bigint, status text")
        .seedRows(
            "attendees",
            "ticket, status",
            "1, 'GOING'",
            "2, 'GOING'",
            "3, 'WAITING'",
            "4, 'WAITING'")
        .onTransaction(
            "cancel",
            s -> {
              s.findRoot();
              Document attendee = s.findFirst("attendees", "ticket = :amount and status = 'GOING'");
              s.findFirst("attendees", "status = 'WAITING'").set("status", "GOING");
              return attendee.set("status", "CANCELLED");
            })
        .verifyWith(
            "cancel:1 | cancel:2",
            t ->
                t.queryLong(
                        "select count(*) from @attendees where parent_id = :id and status = 'GOING'")
                    == 2);
  }

  private static void addLessonReschedule(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lessonreschedule", "Two lessons are moved to the same hour of one tutor"),
            Option.DYNAMIC_UPDATE)
        .addRoot("tutors", "subject text default 'Piano'")
        .addChildren("lessons", "pupil bigint, start_hour bigint")
        .seedRows("lessons", "pupil, start_hour", "1, 9", "2, 11")
        .onTransaction(
            "move",
            s -> {
              s.findRoot();
              Document lesson = s.findFirst("lessons", "pupil = :amount");
              s.require(s.countWhere("lessons", "start_hour = 15") == 0, "hour_taken");
              return lesson.set("start_hour", 15L);
            })
        .verifyWith(
            "move:1 | move:2",
            t ->
                t.queryLong(
                        "select count(*) from @lessons where parent_id = :id and start_hour = 15")
                    == 1);
  }
}
