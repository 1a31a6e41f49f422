package shop.set2;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs in warehouse and finance flows. Every serial order satisfies the invariant. */
final class OperationsBugFlows {
  private OperationsBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addRemoteStock(catalog);
    addSellerSweep(catalog);
    addSplitShipment(catalog);
    addIgnoredConflict(catalog);
    addProcurement(catalog);
    addLicenses(catalog);
    addCreditNotes(catalog);
    addRecallIndex(catalog);
    addPaymentEvents(catalog);
    addFeeBuffer(catalog);
    addLockers(catalog);
    addFreightTotal(catalog);
    addClosedDepot(catalog);
    addSnapshotUndo(catalog);
    addEarlyEviction(catalog);
  }

  private static void addRemoteStock(Catalog catalog) {
    catalog
        .addFlow("remotestock", "GET and PUT between services lose a goods receipt")
        .addEntity("stock", "units bigint default 10")
        .onPost(
            "replace",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @stock set units = :amount, updated_at = now() where id = :id returning *")))
        .inService(Service.ORDERS)
        .addRecordTable("receipts")
        .onPost(
            "receive",
            c -> {
              long units = c.fetchDocument("stock").getLong("units") + c.amount;
              c.simulateWork();
              c.require(
                  c.sendRequest("replace", new Context.Input(c.id, c.user, units)).statusCode()
                      == 200,
                  502,
                  "replace_failed");
              return Reply.created("receiptId", c.insertRecord("receipts", "supplier", c.amount));
            })
        .verifyWith(
            "receive:5|receive:8",
            t -> t.selectRow("stock").getLong("units") == 10 + t.sumRecords("receipts"));
  }

  private static void addSellerSweep(Catalog catalog) {
    catalog
        .addFlow("sellersweep", "A payout resets the balance and erases a concurrent sale")
        .addEntity("seller", "balance bigint default 600")
        .addRecordTable("ledger")
        .onTransaction(
            "sell",
            c -> {
              c.update(
                  "update @seller set balance = balance + :amount, updated_at = now() where id = :id");
              return Reply.created("entryId", c.insertRecord("ledger", "sale", c.amount));
            })
        .inService(Service.BILLING)
        .onTransaction(
            "payout",
            c -> {
              long balance = c.selectRow("seller").getLong("balance");
              c.simulateWork();
              var payoutId = c.insertRecord("ledger", "payout", -balance);
              c.callGateway("payouts", balance, payoutId);
              c.update("update @seller set balance = 0, updated_at = now() where id = :id");
              return Reply.created("payoutId", payoutId, "amount", balance);
            })
        .verifyWith(
            "payout|sell:150+25",
            t -> t.selectRow("seller").getLong("balance") + t.sumGateway("payouts") == 750);
  }

  private static void addSplitShipment(Catalog catalog) {
    catalog
        .addFlow(
            "splitshipment",
            "Each transaction misses the other's parcel, so the order never completes")
        .addEntity("purchase", "status text default 'shipping'")
        .addRecordTable("parcels")
        .onTransaction(
            "deliver",
            c -> {
              var parcelId = c.insertRecord("parcels", "delivered", c.amount);
              long count = c.countRows("parcels");
              c.simulateWork();
              if (count == 2) {
                c.compareAndSetStatus("purchase", "shipping", "complete");
              }
              return Reply.created("parcelId", parcelId);
            })
        .showQuery("billable", "select id from @purchase where id = :id and status = 'complete'")
        .verifyWith("deliver:1|deliver:2", t -> t.selectRow("purchase").hasStatus("complete"));
  }

  private static void addIgnoredConflict(Catalog catalog) {
    catalog
        .addFlow("ignoredconflict", "The row count of an optimistic update is ignored")
        .addEntity("stock", "units bigint default 20, version bigint default 1")
        .addRecordTable("picks")
        .onTransaction(
            "pick",
            c -> {
              var stock = c.selectRow("stock");
              c.require(stock.getLong("units") >= c.amount, 422, "insufficient_stock");
              c.simulateWork();
              c.update(
                  "update @stock set units = ?, version = version + 1, updated_at = now() where id = :id and version = ?",
                  stock.getLong("units") - c.amount,
                  stock.getLong("version"));
              return Reply.created("pickId", c.insertRecord("picks", "order", c.amount));
            })
        .verifyWith(
            "pick:3|pick:4",
            t -> t.selectRow("stock").getLong("units") + t.sumRecords("picks") == 20);
  }

  private static void addProcurement(Catalog catalog) {
    catalog
        .addFlow("procurement", "The budget is read before its lock is acquired")
        .addDocument("budget", "remaining", 1000)
        .addRecordTable("purchases")
        .onPost(
            "spend",
            c -> {
              var budget = c.loadDocument("budget");
              c.require(budget.getLong("remaining") >= c.amount, 402, "over_budget");
              c.simulateWork();
              c.runLocked(
                  50,
                  () -> c.saveDocument("budget", budget.incrementField("remaining", -c.amount)));
              return Reply.created(
                  "purchaseId", c.insertRecord("purchases", "packaging", c.amount));
            })
        .verifyWith(
            "spend:300|spend:450",
            t -> t.loadDocument("budget").getLong("remaining") + t.sumRecords("purchases") == 1000);
  }

  private static void addLicenses(Catalog catalog) {
    catalog
        .addFlow("licenses", "Peek-then-remove sells one license twice")
        .onPost(
            "create",
            c ->
                Reply.created(
                    "count", c.redis.rpush(c.toKey("pool"), "LIC-A" + c.id, "LIC-B" + c.id)))
        .addRecordTable("sales")
        .onPost(
            "sell",
            c -> {
              var license = c.redis.lindex(c.toKey("pool"), 0);
              c.require(license != null, 410, "sold_out");
              c.simulateWork();
              var saleId = c.insertRecord("sales", license, 1);
              c.redis.lrem(c.toKey("pool"), 1, license);
              return Reply.created("saleId", saleId, "license", license);
            })
        .onGet("pool", c -> Reply.ok("available", c.redis.llen(c.toKey("pool"))))
        .verifyWith("sell|sell", t -> t.countDistinct("sell", "license") == 2);
  }

  private static void addCreditNotes(Catalog catalog) {
    catalog
        .addFlow("creditnotes", "MAX plus one issues the same legal document number twice")
        .addRecordTable("notes", "number bigint")
        .onTransaction(
            "issue",
            c -> {
              long number =
                  c.queryLong(
                      "select coalesce(max(number), 7000) + 1 from @notes where parent_id = :id");
              c.simulateWork();
              return Reply.created(
                  c.queryDocument(
                      "insert into @notes (parent_id, actor, amount, number) values (:id, :user, :amount, ?) returning *",
                      number));
            })
        .verifyWith("issue:120|issue:340", t -> t.countDistinct("issue", "number") == 2);
  }

  private static void addRecallIndex(Catalog catalog) {
    catalog
        .addFlow("recallindex", "A late index write lists a recalled product again")
        .addEntity("product", "status text default 'active', price bigint default 100")
        .onPost(
            "edit",
            c -> {
              var product =
                  c.queryDocument(
                      "update @product set price = :amount, updated_at = now() where id = :id returning *");
              if (product.hasStatus("active")) {
                c.simulateWork();
                c.saveDocument("index", product);
              }
              return Reply.ok(product);
            })
        .onPost(
            "recall",
            c -> {
              c.compareAndSetStatus("product", "active", "recalled");
              c.redis.del(c.toKey("index"));
              return Reply.ok("status", "recalled");
            })
        .inService(Service.STOREFRONT)
        .onGet(
            "search",
            c -> {
              var product = c.loadDocument("index");
              return Reply.page(product.isEmpty() ? List.of() : List.of(product));
            })
        .verifyWith("edit:120|recall+25", t -> t.loadDocument("index").isEmpty());
  }

  private static void addPaymentEvents(Catalog catalog) {
    catalog
        .addFlow("paymentevents", "An older webhook overwrites a captured payment")
        .addDocument("payment", "status", "created", "sequence", 0)
        .onPost(
            "webhook",
            c -> {
              var payment = c.loadDocument("payment");
              if (payment.getLong("sequence") >= c.amount) {
                return Reply.ok("ignored", true);
              }
              if (c.amount == 1) {
                c.simulateWork();
              }
              return Reply.accepted(
                  c.saveDocument(
                      "payment",
                      payment
                          .set("sequence", c.amount)
                          .set("status", c.amount == 1 ? "authorized" : "captured")));
            })
        .onGet(
            "release",
            c -> {
              c.require(c.loadDocument("payment").hasStatus("captured"), 402, "not_captured");
              return Reply.ok("shippable", true);
            })
        .verifyWith("webhook:1|webhook:2+20", t -> t.loadDocument("payment").hasStatus("captured"));
  }

  private static void addFeeBuffer(Catalog catalog) {
    catalog
        .addFlow(
            "feebuffer", "A job reads a list and deletes it, dropping fees appended in between")
        .addEntity("merchant", "status text default 'active'")
        .addRecordTable("fees")
        .onPost(
            "record",
            c -> {
              c.redis.rpush(
                  c.toKey("buffer"),
                  Document.of("eventId", UUID.randomUUID().toString(), "cents", c.amount).toJson());
              return Reply.accepted("cents", c.amount);
            })
        .addBatchJob(
            "select id from @merchant where updated_at > now() - interval '30 seconds'",
            c -> {
              var events = c.redis.lrange(c.toKey("buffer"), 0, -1);
              for (var event : events) {
                var fee = Document.parseJson(event);
                c.simulateWork();
                c.insertRecord("fees", fee.getString("eventId"), fee.getLong("cents"));
              }
              if (!events.isEmpty()) {
                c.redis.del(c.toKey("buffer"));
              }
            })
        .verifyWith(
            "record:10|record:20+130|record:30+260|record:40+390|record:50+520|record:60+650",
            t -> t.sumRecords("fees") == 210);
  }

  private static void addLockers(Catalog catalog) {
    catalog
        .addFlow("lockers", "Two parcels are assigned to the same locker")
        .onGet("locker", c -> Reply.ok(c.redis.hgetAll(c.toKey("locker"))))
        .addRecordTable("notices")
        .onPost(
            "assign",
            c -> {
              c.require(!c.redis.hexists(c.toKey("locker"), "parcel"), 423, "locker_occupied");
              c.simulateWork();
              c.redis.hset(
                  c.toKey("locker"),
                  Map.of(
                      "parcel",
                      "P-" + c.amount,
                      "pickupId",
                      UUID.randomUUID().toString(),
                      "assignedAt",
                      Instant.now().toString()));
              return Reply.created(
                  "noticeId", c.insertRecord("notices", "ready_for_pickup", c.amount));
            })
        .verifyWith("assign:71|assign:72", t -> t.countRows("notices") == 1);
  }

  private static void addFreightTotal(Catalog catalog) {
    catalog
        .addFlow("freighttotal", "An invoice total is recomputed from an outdated set of lines")
        .addEntity("invoice", "total bigint default 0")
        .addRecordTable("lines")
        .onTransaction(
            "add",
            c -> {
              var lineId = c.insertRecord("lines", "freight", c.amount);
              long total = c.sumRecords("lines");
              c.simulateWork();
              c.update("update @invoice set total = ?, updated_at = now() where id = :id", total);
              return Reply.created("lineId", lineId);
            })
        .onPost(
            "collect",
            c -> {
              long total = c.selectRow("invoice").getLong("total");
              c.callGateway("charges", total, "invoice-" + c.id);
              return Reply.ok("charged", total);
            })
        .verifyWith("add:300|add:500;collect", t -> t.sumGateway("charges") == 800);
  }

  private static void addClosedDepot(Catalog catalog) {
    catalog
        .addFlow("closeddepot", "Stock is routed to a depot that is being closed")
        .addEntity("depot", "status text default 'open'")
        .addRecordTable("pallets")
        .onTransaction(
            "route",
            c -> {
              c.require(c.selectRow("depot").hasStatus("open"), 410, "depot_closed");
              c.simulateWork();
              return Reply.created("palletId", c.insertRecord("pallets", "inbound", c.amount));
            })
        .onTransaction(
            "close",
            c -> {
              c.require(c.countRows("pallets") == 0, 422, "depot_not_empty");
              c.simulateWork();
              return Reply.ok(
                  c.queryDocument(
                      "update @depot set status = 'closed', updated_at = now() where id = :id returning *"));
            })
        .showQuery(
            "sellable",
            "select p.id, p.amount from @pallets p join @depot d on d.id = p.parent_id "
                + "where d.id = :id and d.status = 'open'")
        .verifyWith(
            "route:40|close",
            t -> t.selectRow("depot").hasStatus("open") || t.countRows("pallets") == 0);
  }

  private static void addSnapshotUndo(Catalog catalog) {
    catalog
        .addFlow(
            "snapshotundo", "A saga compensates by restoring a snapshot, which erases another sale")
        .addEntity("stock", "units bigint default 10")
        .addRecordTable("orders")
        .onPost(
            "checkout",
            c -> {
              var stock =
                  c.queryDocument(
                      "update @stock set units = units - 1, updated_at = now() where id = :id and units > 0 returning units + 1 as previous");
              c.require(!stock.isEmpty(), 410, "sold_out");
              c.simulateWork();
              if (!c.callGateway("charges", c.amount, c.user)) {
                c.update(
                    "update @stock set units = ?, updated_at = now() where id = :id",
                    stock.getLong("previous"));
                throw new Context.RejectedException(402, "card_declined");
              }
              return Reply.created("orderId", c.insertRecord("orders", "paid", c.amount));
            })
        .verifyWith(
            "checkout:9500|checkout:600+25",
            t -> t.selectRow("stock").getLong("units") + t.countRows("orders") == 10);
  }

  private static void addEarlyEviction(Catalog catalog) {
    catalog
        .addFlow("earlyeviction", "A permission cache is evicted before the revocation commits")
        .addEntity("operator", "role text default 'manager'")
        .onTransaction(
            "revoke",
            c -> {
              c.update("update @operator set role = 'viewer', updated_at = now() where id = :id");
              c.redis.del(c.toKey("permissions"));
              c.simulateWork();
              return Reply.ok("role", "viewer");
            })
        .onGet(
            "console",
            c -> {
              var permissions = c.loadDocument("permissions");
              if (permissions.isEmpty()) {
                permissions = c.selectRow("operator");
                c.redis.setex(c.toKey("permissions"), 43200, permissions.toJson());
              }
              c.require(permissions.getString("role").equals("manager"), 403, "forbidden");
              return Reply.ok("actions", List.of("refund", "write_off"));
            })
        .verifyWith(
            "revoke|console+30",
            t -> !t.loadDocument("permissions").getString("role").equals("manager"));
  }
}
