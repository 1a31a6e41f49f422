package shop.set2;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import redis.clients.jedis.params.ZAddParams;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct carts, orders, sagas and outboxes. */
final class CheckoutFlows {
  private CheckoutFlows() {}

  static void registerFlows(Catalog catalog) {
    addCartLines(catalog);
    addOrderReplay(catalog);
    addOrderOutbox(catalog);
    addPurchaseSaga(catalog);
    addCancelOrShip(catalog);
    addPromoBudget(catalog);
    addOrderNumbers(catalog);
    addOrderTotal(catalog);
    addCartMerge(catalog);
    addPriceSnapshot(catalog);
    addApprovals(catalog);
    addCartReminder(catalog);
    addOrderProjection(catalog);
    addOrderNotes(catalog);
    addDraftOrder(catalog);
    addBidding(catalog);
    addWaitingRoom(catalog);
    addEnrichment(catalog);
    addSalesRollup(catalog);
    addSeatMap(catalog);
    addRegistry(catalog);
    addBulkImport(catalog);
  }

  private static void addCartLines(Catalog catalog) {
    catalog
        .addFlow("cartlines", "Cart quantities are hash increments")
        .onGet("cart", c -> Reply.ok(c.redis.hgetAll(c.toKey("cart"))))
        .onPost(
            "add",
            c -> {
              c.redis.hincrBy(c.toKey("cart"), "sku-" + c.amount, 1);
              c.redis.hset(c.toKey("cart"), "modifiedAt", Instant.now().toString());
              c.redis.expire(c.toKey("cart"), 604800);
              return Reply.ok(c.redis.hgetAll(c.toKey("cart")));
            })
        .onGet(
            "quote",
            c ->
                Reply.ok(
                    "totalCents",
                    300 * c.getField("cart", "sku-1") + 450 * c.getField("cart", "sku-2")))
        .verifyWith(
            "add:1|add:1|add:2", t -> t.getValues("quote", "totalCents").equals(List.of("1050")));
  }

  private static void addOrderReplay(Catalog catalog) {
    catalog
        .addFlow("orderreplay", "An idempotency record stores the first response")
        .addRecordTable("orders")
        .onPost(
            "submit",
            c -> {
              if (!c.setIfAbsent("request", Document.of("status", "processing").toJson(), 86400)) {
                var previous = c.loadDocument("request");
                c.require(previous.hasStatus("done"), "request_in_progress");
                return Reply.ok(previous);
              }
              c.simulateWork();
              var order =
                  Document.of(
                      "status",
                      "done",
                      "orderId",
                      c.insertRecord("orders", "web", c.amount),
                      "placedAt",
                      Instant.now().toString());
              c.redis.setex(c.toKey("request"), 86400, order.toJson());
              return Reply.created(order);
            })
        .verifyWith(
            "submit:700|submit:700|submit:700+150",
            t -> t.countRows("orders") == 1 && t.countDistinct("submit", "orderId") == 1);
  }

  private static void addOrderOutbox(Catalog catalog) {
    catalog
        .addFlow(
            "orderoutbox", "A job and an inline relay deliver an outbox under one idempotency key")
        .addEntity("purchase", "status text default 'draft'")
        .addRecordTable("outbox")
        .onTransaction(
            "submit",
            c -> {
              c.require(c.compareAndSetStatus("purchase", "draft", "placed"), "already_placed");
              return Reply.accepted("eventId", c.insertRecord("outbox", "pending", 800));
            })
        .onPost(
            "relay",
            c -> {
              var events =
                  c.queryDocuments(
                      "select * from @outbox where parent_id = :id and kind = 'pending'");
              for (var event : events) {
                c.callGateway("charges", event.getLong("amount"), event.getString("id"));
                c.simulateWork();
                c.update(
                    "update @outbox set kind = 'sent' where id = ?::uuid", event.getString("id"));
              }
              return Reply.ok("relayed", events.size());
            })
        .addBatchJob(
            "select distinct parent_id as id from @outbox where kind = 'pending'",
            c -> c.fetchDocument("relay"))
        .verifyWith("submit|submit;relay|relay", t -> t.sumGateway("charges") == 800);
  }

  private static void addPurchaseSaga(Catalog catalog) {
    catalog
        .addFlow("purchasesaga", "A declined payment releases the reserved unit")
        .addRecordTable("steps")
        .onPost(
            "checkout",
            c -> {
              c.fetchDocument("reserve");
              c.insertRecord("steps", "reserved", 0);
              if (!c.callService("pay")) {
                c.fetchDocument("release");
                c.insertRecord("steps", "compensated", 0);
                throw new Context.RejectedException(402, "card_declined");
              }
              return Reply.created("orderId", c.insertRecord("steps", "completed", c.amount));
            })
        .inService(Service.INVENTORY)
        .addEntity("stock", "units bigint default 2")
        .onPost(
            "reserve",
            c -> {
              c.require(
                  c.update(
                          "update @stock set units = units - 1, updated_at = now() where id = :id and units > 0")
                      == 1,
                  "sold_out");
              return Reply.created("units", 1);
            })
        .onPost(
            "release",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @stock set units = units + 1, updated_at = now() where id = :id returning units")))
        .inService(Service.BILLING)
        .onPost(
            "pay",
            c -> {
              c.simulateWork();
              c.require(c.callGateway("charges", c.amount, c.user), 402, "card_declined");
              return Reply.created("paidAt", Instant.now().toString());
            })
        .verifyWith(
            "checkout:9500|checkout:600|checkout:600+20",
            t ->
                t.selectRow("stock").getLong("units") + t.countOk("checkout") == 2
                    && t.sumGateway("charges") == 600 * t.countOk("checkout"));
  }

  private static void addCancelOrShip(Catalog catalog) {
    catalog
        .addFlow("cancelorship", "Two services compete for a conditional transition")
        .addEntity("purchase", "status text default 'paid'")
        .addRecordTable("timeline")
        .onPost(
            "cancel",
            c -> {
              c.require(c.selectRow("purchase").hasStatus("paid"), 422, "not_cancellable");
              c.simulateWork();
              c.require(c.compareAndSetStatus("purchase", "paid", "cancelled"), "state_changed");
              c.callGateway("refunds", 900, null);
              return Reply.ok("eventId", c.insertRecord("timeline", "cancelled", 900));
            })
        .inService(Service.INVENTORY)
        .onPost(
            "ship",
            c -> {
              c.require(c.selectRow("purchase").hasStatus("paid"), 422, "not_shippable");
              c.simulateWork();
              c.require(c.compareAndSetStatus("purchase", "paid", "shipped"), "state_changed");
              return Reply.ok("eventId", c.insertRecord("timeline", "shipped", 0));
            })
        .verifyWith(
            "cancel|ship|purchase",
            t ->
                t.countRows("timeline") == 1
                    && t.sumGateway("refunds") == t.sumRecords("timeline"));
  }

  private static void addPromoBudget(Catalog catalog) {
    catalog
        .addFlow("promobudget", "One statement deducts a budget and records the redemption")
        .addEntity("campaign", "budget bigint default 100")
        .addRecordTable("redemptions")
        .onPost(
            "redeem",
            c -> {
              var redemption =
                  c.queryDocument(
                      "with spent as (update @campaign set budget = budget - :amount where id = :id and budget >= :amount returning id) insert into @redemptions (parent_id, actor, amount) select id, :user, :amount from spent returning *");
              c.require(!redemption.isEmpty(), 410, "budget_exhausted");
              return Reply.created(redemption);
            })
        .verifyWith(
            "redeem:60|redeem:60|redeem:30",
            t ->
                t.sumRecords("redemptions") == 90
                    && t.selectRow("campaign").getLong("budget") == 10);
  }

  private static void addOrderNumbers(Catalog catalog) {
    catalog
        .addFlow("ordernumbers", "Rejected duplicates leave permitted gaps in order numbers")
        .addRecordTable("orders", "unique (parent_id, amount)")
        .onPost(
            "submit",
            c -> {
              var existing =
                  c.queryDocument(
                      "select kind as number from @orders where parent_id = :id and amount = :amount");
              if (!existing.isEmpty()) {
                return Reply.ok(existing);
              }
              var number = "SO-" + c.incrementBy("sequence", 1);
              c.simulateWork();
              c.insertRecord("orders", number, c.amount);
              return Reply.ok(
                  c.queryDocument(
                      "select kind as number from @orders where parent_id = :id and amount = :amount"));
            })
        .verifyWith(
            "submit:1|submit:1|submit:2",
            t -> t.countRows("orders") == 2 && t.countDistinct("submit", "number") == 2);
  }

  private static void addOrderTotal(Catalog catalog) {
    catalog
        .addFlow("ordertotal", "The parent row is locked before its total is recomputed")
        .addEntity("purchase", "total bigint default 0")
        .addRecordTable("lines")
        .onTransaction(
            "add",
            c -> {
              c.lockRow("purchase");
              var lineId = c.insertRecord("lines", "item", c.amount);
              long total = c.sumRecords("lines");
              c.simulateWork();
              c.update("update @purchase set total = ?, updated_at = now() where id = :id", total);
              return Reply.created("lineId", lineId, "total", total);
            })
        .verifyWith(
            "add:250|add:400|purchase", t -> t.selectRow("purchase").getLong("total") == 650);
  }

  private static void addCartMerge(Catalog catalog) {
    catalog
        .addFlow("cartmerge", "A guest cart is claimed atomically before it is merged")
        .addDocument("guest", "quantity", 2)
        .onGet("cart", c -> Reply.ok(c.redis.hgetAll(c.toKey("cart"))))
        .onPost(
            "login",
            c -> {
              var guest = Document.parseJson(c.redis.getDel(c.toKey("guest")));
              c.simulateWork();
              if (!guest.isEmpty()) {
                c.redis.hincrBy(c.toKey("cart"), "sku-1", guest.getLong("quantity"));
              }
              return Reply.ok("merged", !guest.isEmpty(), "cart", c.redis.hgetAll(c.toKey("cart")));
            })
        .onPost("add", c -> Reply.ok("quantity", c.redis.hincrBy(c.toKey("cart"), "sku-1", 1)))
        .verifyWith("login|login|add", t -> t.getField("cart", "sku-1") == 3);
  }

  private static void addPriceSnapshot(Catalog catalog) {
    catalog
        .addFlow("pricesnapshot", "An order records and charges the price that it read")
        .addDocument("offer", "price", 500)
        .addRecordTable("orders")
        .onPost(
            "reprice",
            c -> Reply.ok(c.saveDocument("offer", Document.of("id", c.id, "price", c.amount))))
        .onPost(
            "buy",
            c -> {
              long price = c.loadDocument("offer").getLong("price");
              c.simulateWork();
              var orderId = c.insertRecord("orders", "web", price);
              c.callGateway("charges", price, orderId);
              return Reply.created("orderId", orderId, "price", price);
            })
        .verifyWith(
            "buy|reprice:550+20|buy+40",
            t -> t.countRows("orders") == 2 && t.sumGateway("charges") == t.sumRecords("orders"));
  }

  private static void addApprovals(Catalog catalog) {
    catalog
        .addFlow("approvals", "WATCH collects two approvals and releases the order once")
        .addDocument("requisition", "status", "pending")
        .addRecordTable("releases")
        .onPost(
            "approve",
            c -> {
              var requisition =
                  c.updateDocument(
                      "requisition",
                      current -> {
                        c.require(current.hasStatus("pending"), "already_approved");
                        current.appendElement("approvers", c.user);
                        if (current.getList("approvers").size() == 2) {
                          current.set("status", "approved");
                        }
                      });
              if (requisition.hasStatus("approved")) {
                c.insertRecord("releases", "approved", 1);
              }
              return Reply.ok(requisition);
            })
        .verifyWith(
            "approve|approve|approve",
            t -> t.countRows("releases") == 1 && t.countOk("approve") == 2);
  }

  private static void addCartReminder(Catalog catalog) {
    catalog
        .addFlow("cartreminder", "A job and a manual trigger claim a reminder before sending it")
        .addEntity("cart", "status text default 'abandoned'")
        .onPost(
            "remind",
            c -> {
              boolean claimed = c.compareAndSetStatus("cart", "abandoned", "reminded");
              if (claimed) {
                c.simulateWork();
                c.callGateway("emails", 1, null);
              }
              return Reply.ok("sent", claimed);
            })
        .addBatchJob(
            "select id from @cart where status = 'abandoned'", c -> c.fetchDocument("remind"))
        .verifyWith("remind|remind", t -> t.sumGateway("emails") == 1);
  }

  private static void addOrderProjection(Catalog catalog) {
    catalog
        .addFlow("orderprojection", "A single consumer maintains a customer's JSON summary")
        .addDocument("summary", "orders", 0, "spent", 0)
        .onPost(
            "submit",
            c -> {
              c.enqueueMessage();
              return Reply.accepted("status", "queued");
            })
        .inService(Service.BILLING)
        .addConsumer(
            c -> {
              var summary = c.loadDocument("summary");
              c.simulateWork();
              c.saveDocument(
                  "summary",
                  summary
                      .incrementField("orders", 1)
                      .incrementField("spent", c.amount)
                      .set("lastAmount", c.amount));
            })
        .verifyWith(
            "submit:200|submit:350|summary",
            t -> t.loadDocument("summary").getLong("spent") == 550);
  }

  private static void addOrderNotes(Catalog catalog) {
    catalog
        .addFlow("ordernotes", "Notes have serial ids and return the current thread")
        .addChildTable("notes", "author text, body text, created_at timestamptz default now()")
        .onPost(
            "comment",
            c -> {
              long noteId =
                  c.queryLong(
                      "insert into @notes (parent_id, author, body) values (:id, :user, 'Customer called') returning id");
              c.simulateWork();
              return Reply.created("noteId", noteId, "noteCount", c.countRows("notes"));
            })
        .showQuery("thread", "select * from @notes where parent_id = :id order by id desc limit 20")
        .verifyWith(
            "comment|comment|thread",
            t -> t.countRows("notes") == 2 && t.countDistinct("comment", "noteId") == 2);
  }

  private static void addDraftOrder(Catalog catalog) {
    catalog
        .addFlow("draftorder", "Get-or-create returns the draft that won the insert")
        .addRecordTable("drafts", "unique (parent_id)")
        .onPost(
            "open",
            c -> {
              if (c.countRows("drafts") == 0) {
                c.simulateWork();
                var draftId = c.insertRecord("drafts", "draft", 0);
                if (draftId != null) {
                  return Reply.created("id", draftId);
                }
              }
              return Reply.ok(c.queryDocument("select id from @drafts where parent_id = :id"));
            })
        .verifyWith(
            "open|open|open",
            t -> t.countRows("drafts") == 1 && t.countDistinct("open", "id") == 1);
  }

  private static void addBidding(Catalog catalog) {
    catalog
        .addFlow("bidding", "Every bid is recorded, and only a higher one takes the lead")
        .addEntity("lot", "price bigint default 100, leader text")
        .addRecordTable("bids")
        .onPost(
            "bid",
            c -> {
              c.require(c.selectRow("lot").getLong("price") < c.amount, 422, "bid_too_low");
              c.simulateWork();
              var bidId = c.insertRecord("bids", "bid", c.amount);
              return Reply.created(
                  "bidId",
                  bidId,
                  "leading",
                  c.update(
                          "update @lot set price = :amount, leader = :user, updated_at = now() where id = :id and price < :amount")
                      == 1);
            })
        .verifyWith(
            "bid:150|bid:130|lot",
            t ->
                t.selectRow("lot").getLong("price") == 150
                    && t.selectRow("lot").getString("leader").endsWith("0"));
  }

  private static void addWaitingRoom(Catalog catalog) {
    catalog
        .addFlow("waitingroom", "ZADD NX keeps a customer's first ticket")
        .onPost(
            "join",
            c -> {
              c.redis.zadd(
                  c.toKey("line"),
                  c.incrementBy("tickets", 1),
                  "customer-" + c.amount,
                  ZAddParams.zAddParams().nx());
              return Reply.accepted(
                  "ticket", c.redis.zscore(c.toKey("line"), "customer-" + c.amount));
            })
        .onGet("line", c -> Reply.page(c.redis.zrange(c.toKey("line"), 0, -1)))
        .verifyWith(
            "join:1|join:1|join:2|line",
            t -> t.redis.zcard(t.toKey("line")) == 2 && t.countDistinct("join", "ticket") == 2);
  }

  private static void addEnrichment(Catalog catalog) {
    catalog
        .addFlow("enrichment", "Tax and shipping services fill separate fields of a checkout")
        .onGet("checkout", c -> Reply.ok(c.redis.hgetAll(c.toKey("checkout"))))
        .onGet(
            "review",
            c -> {
              var fields = c.redis.hgetAll(c.toKey("checkout"));
              return fields.containsKey("tax") && fields.containsKey("shipping")
                  ? Reply.ok(fields)
                  : Reply.accepted("status", "calculating");
            })
        .inService(Service.BILLING)
        .onPost(
            "tax",
            c -> {
              c.simulateWork();
              c.redis.hset(
                  c.toKey("checkout"),
                  Map.of(
                      "tax",
                      String.valueOf(c.amount),
                      "updatedBy",
                      "billing",
                      "updatedAt",
                      Instant.now().toString()));
              return Reply.ok("tax", c.amount);
            })
        .inService(Service.INVENTORY)
        .onPost(
            "shipping",
            c -> {
              c.simulateWork();
              c.redis.hset(
                  c.toKey("checkout"),
                  Map.of(
                      "shipping",
                      String.valueOf(c.amount),
                      "updatedBy",
                      "inventory",
                      "updatedAt",
                      Instant.now().toString()));
              return Reply.ok("shipping", c.amount);
            })
        .verifyWith(
            "tax:80|shipping:495|review+60",
            t -> t.getField("checkout", "tax") + t.getField("checkout", "shipping") == 575);
  }

  private static void addSalesRollup(Catalog catalog) {
    catalog
        .addFlow("salesrollup", "A job recomputes the sales dashboard from orders")
        .addRecordTable("orders")
        .showDocument("dashboard")
        .onPost("buy", c -> Reply.created("orderId", c.insertRecord("orders", "web", c.amount)))
        .addBatchJob(
            "select distinct parent_id as id from @orders where created_at > now() - "
                + "interval '20 seconds'",
            c ->
                c.saveDocument(
                    "dashboard",
                    c.queryDocument(
                        "select count(*) as orders, sum(amount) as revenue from @orders where parent_id = :id")))
        .verifyWith(
            "buy:100|buy:250+250|buy:50+500|dashboard",
            t -> t.loadDocument("dashboard").getLong("revenue") == 400);
  }

  private static void addSeatMap(Catalog catalog) {
    catalog
        .addFlow("seatmap", "A booking claims two seats with HSETNX and releases a partial claim")
        .onGet("seats", c -> Reply.ok(c.redis.hgetAll(c.toKey("seats"))))
        .onPost(
            "book",
            c -> {
              c.require(
                  c.redis.hsetnx(c.toKey("seats"), "A" + c.amount, c.user) == 1, "seat_taken");
              c.simulateWork();
              if (c.redis.hsetnx(c.toKey("seats"), "A" + (c.amount + 1), c.user) == 0) {
                c.redis.hdel(c.toKey("seats"), "A" + c.amount);
                throw new Context.RejectedException(409, "seat_taken");
              }
              return Reply.created(
                  "bookingId", UUID.randomUUID().toString(), "firstSeat", c.amount);
            })
        .verifyWith(
            "book:1|book:2|seats",
            t -> t.countOk("book") == 1 && t.redis.hlen(t.toKey("seats")) == 2);
  }

  private static void addRegistry(Catalog catalog) {
    catalog
        .addFlow("registry", "A foreign key prevents gifts on a deleted registry")
        .addEntity("list", "title text default 'Wedding'")
        .addRecordTable(
            "gifts", "foreign key (parent_id) references registry_list on delete cascade")
        .onTransaction(
            "add",
            c -> {
              c.require(
                  !c.queryDocument("select id from @list where id = :id for key share").isEmpty(),
                  404,
                  "unknown_registry");
              c.simulateWork();
              return Reply.created("giftId", c.insertRecord("gifts", "gift", c.amount));
            })
        .onPost("remove", c -> Reply.ok("deleted", c.update("delete from @list where id = :id")))
        .verifyWith(
            "add|remove+20|add+40",
            t -> t.countRows("gifts") == 0 && t.selectRow("list").isEmpty());
  }

  private static void addBulkImport(Catalog catalog) {
    catalog
        .addFlow("bulkimport", "Import chunks report progress to a polling page")
        .onGet("progress", c -> Reply.ok(c.redis.hgetAll(c.toKey("progress"))))
        .addRecordTable("lines")
        .onPost(
            "chunk",
            c -> {
              c.redis.hsetnx(c.toKey("progress"), "startedAt", Instant.now().toString());
              c.insertRecord("lines", "imported", c.amount);
              c.simulateWork();
              long count = c.redis.hincrBy(c.toKey("progress"), "rows", c.amount);
              if (count == 100) {
                c.redis.hset(c.toKey("progress"), "finishedAt", Instant.now().toString());
              }
              return Reply.accepted("percent", count);
            })
        .verifyWith(
            "chunk:60|chunk:40|progress+30",
            t ->
                t.sumRecords("lines") == 100 && t.redis.hexists(t.toKey("progress"), "finishedAt"));
  }
}
