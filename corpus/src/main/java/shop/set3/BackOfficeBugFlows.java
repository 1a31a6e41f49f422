package shop.set3;

import java.sql.Connection;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs in features that keep their state in PostgreSQL. */
final class BackOfficeBugFlows {
  private BackOfficeBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addSellerSuspension(catalog);
    addDepositReturn(catalog);
    addTradeCredit(catalog);
    addMarginFloor(catalog);
    addFabricRoll(catalog);
    addCreditNoteNumber(catalog);
    addCameraRental(catalog);
    addPrescriptionRelease(catalog);
    addUnpaidExpiry(catalog);
    addChannelStock(catalog);
    addQuoteTotal(catalog);
    addReturnRestock(catalog);
    addPickupPointClosure(catalog);
    addAddressCorrection(catalog);
    addRebateCursor(catalog);
  }

  private static void addSellerSuspension(Catalog catalog) {
    catalog
        .addFlow(
            "sellersuspension", "Saving every column of a profile reverts a concurrent suspension")
        .seedTable("sellers", "name text default 'Gadget Outlet', status text default 'active'")
        .onPost(
            "rename",
            c -> {
              Entity seller = Entity.loadRow(c, "sellers");
              seller.fields.set("name", "Outlet " + c.amount);
              c.simulateWork();
              seller.saveAll();
              return seller.fields;
            })
        .onGet(
            "shop",
            c -> {
              Document seller = c.selectRow("sellers");
              c.require(seller.hasStatus("active"), 403, "suspended");
              return seller;
            })
        .inService(Service.BILLING)
        .onSql("suspend", "update @sellers set status = 'suspended' where id = :id")
        .verifyWith("rename:24 | suspend+25", t -> t.selectStatus("sellers").equals("suspended"));
  }

  private static void addDepositReturn(Catalog catalog) {
    catalog
        .addFlow(
            "depositreturn",
            "The result of a versioned update is ignored, so a confirmed deposit is not credited")
        .seedTable("accounts", "credit numeric(10,2) default 0, version bigint default 0")
        .addRecordTable("returns")
        .onTransaction(
            "credit",
            c -> {
              Entity account = Entity.loadRow(c, "accounts");
              account.addCents("credit", c.amount);
              c.simulateWork();
              account.saveVersioned();
              return c.insertRecord("returns", "gas_cylinder", c.amount);
            })
        .onGet("account", c -> c.selectRow("accounts"))
        .verifyWith(
            "credit:2500 | credit:1500",
            t -> t.selectLong("accounts", "(credit * 100)::bigint") == t.sumRecords("returns"));
  }

  private static void addTradeCredit(Catalog catalog) {
    catalog
        .addFlow(
            "tradecredit",
            "An INSERT with a SUM condition exceeds a credit limit at read committed")
        .addRecordTable("orders")
        .onTransaction(
            "order",
            c -> {
              c.require(
                  c.update(
                          "insert into @orders (parent_id, actor, amount) select :id, :user, :amount where (select coalesce(sum(amount), 0) from @orders where parent_id = :id) + :amount <= 5000")
                      == 1,
                  402,
                  "credit_limit");
              c.simulateWork();
              return Reply.created("terms", "net30");
            })
        .onGet("credit", c -> Reply.ok("available", 5000 - c.sumRecords("orders")))
        .verifyWith("order:3000 | order:3500", t -> t.sumRecords("orders") <= 5000);
  }

  private static void addMarginFloor(Catalog catalog) {
    catalog
        .addFlow(
            "marginfloor",
            "Write skew at repeatable read lets a markdown and a coupon undercut the cost")
        .addTable("prices", "cents bigint")
        .addTable("coupons", "cents bigint")
        .onSql(
            "create",
            "insert into @prices values (:id, 1000)",
            "insert into @coupons values (:id, 0)")
        .onTransaction(
            "markdown",
            Connection.TRANSACTION_REPEATABLE_READ,
            c -> {
              c.require(c.amount - c.selectLong("coupons", "cents") >= 700, 422, "below_cost");
              c.simulateWork();
              return c.update("update @prices set cents = :amount where id = :id");
            })
        .inService(Service.STOREFRONT)
        .onTransaction(
            "coupon",
            Connection.TRANSACTION_REPEATABLE_READ,
            c -> {
              c.require(c.selectLong("prices", "cents") - c.amount >= 700, 422, "below_cost");
              c.simulateWork();
              return c.update("update @coupons set cents = :amount where id = :id");
            })
        .onCommand(
            "checkout",
            c ->
                c.callGateway(
                    "charges",
                    c.selectLong("prices", "cents") - c.selectLong("coupons", "cents"),
                    null))
        .verifyWith("markdown:800 | coupon:250; checkout", t -> t.sumGateway("charges") >= 700);
  }

  private static void addFabricRoll(Catalog catalog) {
    catalog
        .addFlow(
            "fabricroll", "FOR UPDATE in autocommit mode holds no lock, so a cut is not deducted")
        .addEntity("rolls", "centimeters bigint default 2000")
        .onPost(
            "cut",
            c -> {
              long remaining = c.lockRow("rolls").getLong("centimeters") - c.amount;
              c.require(remaining >= 0, "too_short");
              c.simulateWork();
              c.update(
                  "update @rolls set centimeters = ?, updated_at = now() where id = :id",
                  remaining);
              return remaining;
            })
        .verifyWith("cut:350 | cut:500", t -> t.selectLong("rolls", "centimeters") == 1150);
  }

  private static void addCreditNoteNumber(Catalog catalog) {
    catalog
        .addFlow("creditnotenumber", "COUNT plus one gives two credit notes the same legal number")
        .addRecordTable("notes")
        .onTransaction(
            "issue",
            c -> {
              String number = "CN-%04d".formatted(c.countRows("notes") + 1);
              c.simulateWork();
              return Reply.created(
                  "id", c.insertRecord("notes", number, c.amount), "number", number);
            })
        .verifyWith(
            "issue:400; issue:1200 | issue:650", t -> t.countDistinct("issue", "number") == 3);
  }

  private static void addCameraRental(Catalog catalog) {
    catalog
        .addFlow("camerarental", "An overlap check without a constraint rents one camera twice")
        .addChildTable(
            "rentals",
            "customer text, first_day bigint, last_day bigint, unique (parent_id, first_day)")
        .onTransaction(
            "rent",
            c -> {
              c.require(
                  c.queryRows(
                          "select id from @rentals where parent_id = :id and first_day <= :amount + 3 and last_day >= :amount for update")
                      .isEmpty(),
                  "unavailable");
              c.simulateWork();
              return c.queryDocument(
                  "insert into @rentals (parent_id, customer, first_day, last_day) values (:id, :user, :amount, :amount + 3) returning *");
            })
        .showRows("select first_day, last_day from @rentals where parent_id = :id order by 1")
        .verifyWith("rent:10 | rent:12", t -> t.countRows("rentals") == 1);
  }

  private static void addPrescriptionRelease(Catalog catalog) {
    catalog
        .addFlow(
            "prescriptionrelease",
            "Payment and approval each miss the other's flag, so the order is never released")
        .addEntity(
            "orders",
            "paid boolean default false, approved boolean default false, status text default 'waiting'")
        .onCommand("approve", c -> completeStep(c, "approved", "paid"))
        .inService(Service.BILLING)
        .onCommand("pay", c -> completeStep(c, "paid", "approved"))
        .inService(Service.INVENTORY)
        .showQuery("picklist", "select id from @orders where id = :id and status = 'released'")
        .verifyWith("approve | pay", t -> t.selectStatus("orders").equals("released"));
  }

  private static void completeStep(Context context, String column, String otherColumn)
      throws Exception {
    Document order = context.selectRow("orders");
    context.simulateWork();
    context.update("update @orders set " + column + " = true where id = :id");
    if (order.get(otherColumn).equals(true)) {
      context.compareAndSetStatus("orders", "waiting", "released");
    }
  }

  private static void addUnpaidExpiry(Catalog catalog) {
    catalog
        .addFlow("unpaidexpiry", "An expiry task cancels an order that was paid after its check")
        .addEntity("orders", "status text default 'unpaid'")
        .onCommand(
            "expire",
            c -> {
              if ("unpaid".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.update("update @orders set status = 'expired' where id = :id");
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.require(c.compareAndSetStatus("orders", "unpaid", "paid"), 410, "expired");
              c.callGateway("charges", c.amount, "order-" + c.id);
            })
        .verifyWith(
            "expire | pay:4200+25",
            t -> t.sumGateway("charges") == 0 || t.selectStatus("orders").equals("paid"));
  }

  private static void addChannelStock(Catalog catalog) {
    catalog
        .addFlow(
            "channelstock", "Two sales channels GET and then replace the stock of another service")
        .inService(Service.INVENTORY)
        .addEntity("stock", "quantity bigint default 30")
        .onSql("replace", "update @stock set quantity = :amount, updated_at = now() where id = :id")
        .inService(Service.STOREFRONT)
        .onCommand("websale", BackOfficeBugFlows::deductRemoteStock)
        .inService(Service.ORDERS)
        .onCommand("storesale", BackOfficeBugFlows::deductRemoteStock)
        .verifyWith("websale:2 | storesale:5", t -> t.selectLong("stock", "quantity") == 23);
  }

  private static void deductRemoteStock(Context context) throws Exception {
    long remaining = context.fetchDocument("stock").getLong("quantity") - context.amount;
    context.require(remaining >= 0, "sold_out");
    context.simulateWork();
    context.sendRequest("replace", new Context.Input(context.id, context.user, remaining));
  }

  private static void addQuoteTotal(Catalog catalog) {
    catalog
        .addFlow(
            "quotetotal", "A stale sum overwrites a quote's total, so the invoice omits a line")
        .addEntity("quotes", "total bigint default 0")
        .addRecordTable("lines")
        .onTransaction(
            "add",
            c -> {
              String lineId = c.insertRecord("lines", "part", c.amount);
              long total = c.sumRecords("lines");
              c.simulateWork();
              c.update("update @quotes set total = ? where id = :id", total);
              return Reply.created("lineId", lineId);
            })
        .inService(Service.BILLING)
        .onCommand(
            "invoice",
            c -> c.callGateway("charges", c.selectLong("quotes", "total"), "quote-" + c.id))
        .verifyWith("add:1400 | add:900; invoice", t -> t.sumGateway("charges") == 2300);
  }

  private static void addReturnRestock(Catalog catalog) {
    catalog
        .addFlow("returnrestock", "Two scans of one return both add its units to stock")
        .addTable("returns", "status text")
        .addTable("stock", "on_hand bigint")
        .onSql(
            "create",
            "insert into @returns values (:id, 'in_transit')",
            "insert into @stock values (:id, 10)")
        .onTransaction(
            "receive",
            c -> {
              if ("in_transit".equals(c.selectStatus("returns"))) {
                c.simulateWork();
                c.update("update @stock set on_hand = on_hand + 2 where id = :id");
                c.update("update @returns set status = 'received' where id = :id");
              }
              return "received";
            })
        .showRows("select on_hand from @stock where id = :id")
        .verifyWith("receive | receive", t -> t.selectLong("stock", "on_hand") == 12);
  }

  private static void addPickupPointClosure(Catalog catalog) {
    catalog
        .addFlow(
            "pickuppointclosure", "A pickup point is deleted while a parcel is being routed to it")
        .seedTable("points", "address text default '12 Station Road'")
        .addRecordTable("parcels")
        .onPost(
            "route",
            c -> {
              c.require(!c.selectRow("points").isEmpty(), 404, "unknown_point");
              c.simulateWork();
              return Reply.created("parcelId", c.insertRecord("parcels", "pickup", 1));
            })
        .showQuery(
            "tracking",
            "select p.kind, d.address from @parcels p left join @points d on d.id = p.parent_id where p.parent_id = :id")
        .inService(Service.INVENTORY)
        .onCommand(
            "close",
            c -> {
              c.require(c.countRows("parcels") == 0, "parcels_pending");
              c.update("delete from @points where id = :id");
            })
        .verifyWith(
            "route | close+25",
            t -> t.countRows("parcels") == 0 || !t.selectRow("points").isEmpty());
  }

  private static void addAddressCorrection(Catalog catalog) {
    catalog
        .addFlow(
            "addresscorrection",
            "An address change is confirmed while a label is created with the previous address")
        .addEntity("orders", "postcode bigint default 10115, status text default 'open'")
        .addRecordTable("labels")
        .onCommand(
            "correct",
            c ->
                c.require(
                    c.update(
                            "update @orders set postcode = :amount where id = :id and status = 'open'")
                        == 1,
                    "already_shipped"))
        .inService(Service.INVENTORY)
        .onCommand(
            "ship",
            c -> {
              long postcode = c.selectLong("orders", "postcode");
              c.simulateWork();
              c.require(c.compareAndSetStatus("orders", "open", "shipped"), "already_shipped");
              c.insertRecord("labels", "postcode-" + postcode, 1);
            })
        .verifyWith(
            "ship | correct:80331+25",
            t ->
                t.queryString("select kind from @labels where parent_id = :id")
                    .equals("postcode-" + t.selectLong("orders", "postcode")));
  }

  private static void addRebateCursor(Catalog catalog) {
    catalog
        .addFlow(
            "rebatecursor",
            "A relay's cursor passes an uncommitted outbox row, so a rebate is never paid")
        .seedTable("cursors", "last_id bigint default 0")
        .addChildTable("outbox", "amount bigint")
        .onTransaction(
            "review",
            c -> {
              c.update("insert into @outbox (parent_id, amount) values (:id, :amount)");
              c.simulateWork();
              c.simulateWork();
              return "approved";
            })
        .onSql("approve", "insert into @outbox (parent_id, amount) values (:id, :amount)")
        .inService(Service.BILLING)
        .onTransaction(
            "relay",
            c -> {
              var rebates =
                  c.queryDocuments(
                      "select id, amount from @outbox where parent_id = :id and id > ? order by id",
                      c.lockRow("cursors").getLong("last_id"));
              for (Document rebate : rebates) {
                c.callGateway("payouts", rebate.getLong("amount"), "rebate-" + rebate.get("id"));
                c.update("update @cursors set last_id = ? where id = :id", rebate.get("id"));
              }
              return rebates.size();
            })
        .showRows(
            "select o.amount, o.id <= c.last_id as paid from @outbox o join @cursors c on c.id = o.parent_id where c.id = :id order by o.id")
        .verifyWith(
            "review:900 | approve:200+30 | relay+70; relay", t -> t.sumGateway("payouts") == 1100);
  }
}
