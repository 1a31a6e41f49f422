package shop.set9;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.STOREFRONT;
import static shop.set8.Requests.withAmount;
import static shop.set8.Requests.withUser;
import static shop.set8.Rows.countWhere;
import static shop.set8.Rows.matchesRow;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Statements.insertOnce;
import static shop.set9.Statements.requireUpdate;

import java.util.List;
import java.util.Map;
import redis.clients.jedis.StreamEntryID;
import redis.clients.jedis.params.XReadGroupParams;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Tasks;

/** Relays orders to suppliers who ship them, and takes in the suppliers' feeds. */
final class DropshipFlows {
  private DropshipFlows() {}

  static void registerFlows(Team team) {
    registerOrders(team);
    registerMessaging(team);
    registerFeeds(team);
  }

  private static void registerOrders(Team team) {
    team.addFlow(
            "cumulativeack",
            "A worker submits the oldest free order to the supplier, and acknowledges all orders up to it")
        .addChildTable("queue", "busy boolean default false")
        .addRecordTable("purchases")
        .onSql("create", "insert into @queue (parent_id) values (:id), (:id)")
        .onCommand(
            "work",
            c -> {
              long position =
                  c.queryLong(
                      "update @queue set busy = true where id = (select id from @queue where parent_id = :id and not busy order by id limit 1 for update skip locked) returning id");
              c.require(position > 0, 404, "queue_empty");
              if (c.callService("purchase")) {
                c.update("delete from @queue where parent_id = :id and id <= ?", position);
              } else {
                c.update("update @queue set busy = false where id = ?", position);
              }
            })
        .inService(INVENTORY)
        .onCommand(
            "purchase",
            c -> {
              // The supplier throttles its first call.
              boolean isThrottled = c.incrementBy("calls", 1) == 1;
              c.simulateWork();
              c.requireQuota(!isThrottled);
              c.insertRecord("purchases", "order", 1);
            })
        .verifyWith("work | work+25", t -> t.countRows("purchases") + t.countRows("queue") == 2);

    team.addFlow(
            "reroutetimeout",
            "An order that its supplier has not acknowledged is bought from the second supplier")
        .addEntity("order", "acknowledged_by text")
        .onCommand(
            "acknowledge",
            c -> {
              requireUpdate(c, "order", "acknowledged_by = 'first'", "acknowledged_by is null");
              sendAmount(c, "paySupplier", 1900);
            })
        .onCommand(
            "escalate",
            c -> {
              c.require(matchesRow(c, "order", "acknowledged_by is null"), "already_acknowledged");
              c.callService("quote");
              sendAmount(c, "paySupplier", 2100);
              updateRow(c, "order", "acknowledged_by = 'second'");
            })
        .inService(INVENTORY)
        .onCommand("quote", Context::simulateWork)
        .inService(BILLING)
        .onCommand("paySupplier", c -> sendPayout(c, c.amount))
        .verifyWith("escalate | acknowledge+30", t -> t.sumGateway("payouts") <= 2100);

    team.addFlow(
            "speculativeorder",
            "An order is held at two suppliers at once, and the hold that answers second is released")
        .addRecordTable("holds")
        .onPost(
            "source",
            c -> {
              Tasks.callInParallel(c, "holdNorth", "holdSouth");
              return Reply.created("supplier", c.getString("winner"));
            })
        .inService(INVENTORY)
        .onCommand("holdNorth", c -> holdAtSupplier(c, "north"))
        .inService(BILLING)
        .onCommand("holdSouth", c -> holdAtSupplier(c, "south"))
        .verifyWith(
            "source",
            t ->
                t.countRows("holds") == 1
                    && countWhere(t, "holds", "kind = '" + t.getString("winner") + "'") == 1);

    team.addFlow(
            "desiredquantity",
            "Edits store the desired quantity, and a job corrects the supplier's copy until the two agree")
        .addEntity("line", "desired bigint default 1, confirmed bigint default 1")
        .onCommand(
            "edit",
            c -> {
              updateRow(c, "line", "desired = :amount");
              sendAmount(c, "amend", c.amount);
            })
        .addBatchJob(
            "select id from @line where desired <> confirmed",
            c -> sendAmount(c, "amend", c.selectLong("line", "desired")))
        .inService(INVENTORY)
        .onCommand(
            "amend",
            c -> {
              Thread.sleep(20 * c.amount);
              updateRow(c, "line", "confirmed = :amount");
            })
        .verifyWith("edit:5 | edit:2+20", t -> matchesRow(t, "line", "desired = confirmed"));

    team.addFlow(
            "splitnotices",
            "Each shipping notice is stored once, and the customer is charged for the notices that were new")
        .addEntity("order", "shipped bigint default 0")
        .addRecordTable("notices", "unique (parent_id, kind)")
        .onTransaction(
            "notice",
            c -> {
              boolean isNew = insertOnce(c, "notices", "carton" + c.amount, c.amount);
              if (isNew) {
                updateRow(c, "order", "shipped = shipped + :amount");
                sendAmount(c, "charge", 400 * c.amount);
              }
              return Reply.ok("duplicate", !isNew);
            })
        .inService(BILLING)
        .onCommand(
            "charge",
            c -> {
              c.simulateWork();
              chargeCard(c, c.amount);
            })
        .inService(INVENTORY)
        .onCommand("webhook", forwardTo("notice"))
        .verifyWith(
            "webhook:2 | webhook:2 | webhook:3",
            t -> getNetCharge(t) == 2000 && t.selectLong("order", "shipped") == 5);
  }

  private static void registerMessaging(Team team) {
    team.addFlow(
            "streamworkers",
            "Workers of one consumer group read a stream of orders, pay the supplier and acknowledge their entry")
        .onCommand(
            "create",
            c -> c.redis.xgroupCreate(c.toKey("orders"), "buyers", new StreamEntryID(), true))
        .onCommand(
            "place",
            c ->
                c.redis.xadd(
                    c.toKey("orders"),
                    StreamEntryID.NEW_ENTRY,
                    Map.of("cents", Long.toString(c.amount))))
        .inService(INVENTORY)
        .onPost(
            "work",
            c -> {
              var streams =
                  c.redis.xreadGroup(
                      "buyers",
                      c.user,
                      XReadGroupParams.xReadGroupParams().count(1),
                      Map.of(c.toKey("orders"), StreamEntryID.XREADGROUP_UNDELIVERED_ENTRY));
              c.require(streams != null, 404, "stream_empty");
              var entry = streams.get(0).getValue().get(0);
              sendAmount(c, "paySupplier", Long.parseLong(entry.getFields().get("cents")));
              return Reply.ok(
                  "acknowledged", c.redis.xack(c.toKey("orders"), "buyers", entry.getID()));
            })
        .inService(BILLING)
        .onCommand(
            "paySupplier",
            c -> {
              c.simulateWork();
              sendPayout(c, c.amount);
            })
        .verifyWith(
            "place:1100 | place:640; work | work | work",
            t -> t.sumGateway("payouts") == 1740 && t.countOk("work") == 2);

    team.addFlow(
            "ticketlock",
            "Supplier events draw tickets, and each rewrites the order when its ticket is served")
        .addDocument("order", "received", 0)
        .onCommand(
            "receive",
            c -> {
              long ticket = c.incrementBy("issued", 1);
              while (c.getLong("served") != ticket - 1) {
                Thread.sleep(40);
              }
              try {
                Document order = c.loadDocument("order");
                c.simulateWork();
                c.saveDocument("order", order.incrementField("received", c.amount));
              } finally {
                c.incrementBy("served", 1);
              }
            })
        .inService(INVENTORY)
        .onCommand("webhook", forwardTo("receive"))
        .verifyWith(
            "webhook:2 | webhook:3 | webhook:6",
            t -> t.loadDocument("order").getLong("received") == 11);

    team.addFlow(
            "visibilitytimeout",
            "A slow worker's message becomes visible again, and the payment is keyed by the message")
        .addEntity(
            "message",
            "visible_at timestamptz default now(), receive_count bigint default 0, done boolean default false")
        .onCommand(
            "work",
            c -> {
              requireUpdate(
                  c,
                  "message",
                  "visible_at = now() + interval '30 milliseconds', receive_count = receive_count + 1",
                  "not done and visible_at <= now()");
              sendAmount(c, "paySupplier", 880);
              updateRow(c, "message", "done = true");
            })
        .inService(BILLING)
        .onCommand(
            "paySupplier",
            c -> {
              Thread.sleep(100);
              callGatewayOnce(c, "payouts", c.amount);
            })
        .verifyWith(
            "work | work+55",
            t -> t.sumGateway("payouts") == 880 && matchesRow(t, "message", "done"));

    team.addFlow(
            "poisonmessage",
            "Consumers count a message's failures, and the one that counts the third moves it to the dead letters")
        .addRecordTable("deadletters")
        .onCommand(
            "deliver",
            c -> {
              if (c.getLong("failures") < 3
                  && !c.callService("submit")
                  && c.incrementBy("failures", 1) == 3) {
                c.insertRecord("deadletters", "invalid_address", c.amount);
                refundCard(c, c.amount);
              }
            })
        .inService(INVENTORY)
        .onCommand(
            "submit",
            c -> {
              c.simulateWork();
              c.require(c.redis.exists(c.toKey("address")), 422, "invalid_address");
            })
        .verifyWith(
            "deliver:1500 | deliver:1500; deliver:1500 | deliver:1500",
            t -> t.countRows("deadletters") == 1 && t.sumGateway("refunds") == 1500);
  }

  private static void registerFeeds(Team team) {
    team.addFlow(
            "feedcursor",
            "A poll applies the supplier's stock changes after its cursor, and then stores the new cursor")
        .addEntity("product", "stock bigint default 10, feed_cursor bigint default 0")
        .onCommand(
            "poll",
            c -> {
              Document page =
                  withAmount(c, c.selectLong("product", "feed_cursor")).fetchDocument("changes");
              updateRow(
                  c,
                  "product",
                  "stock = stock + ?, feed_cursor = ?",
                  page.getLong("delta"),
                  page.getLong("cursor"));
            })
        .inService(INVENTORY)
        .onPost(
            "changes",
            c -> {
              c.simulateWork();
              return Reply.ok("delta", c.amount < 7 ? 25 : 0, "cursor", 7);
            })
        .inService(STOREFRONT)
        .onCommand("refresh", forwardTo("poll"))
        .verifyWith("poll | refresh", t -> t.selectLong("product", "stock") == 35);

    team.addFlow(
            "stockstamp",
            "A stock push is stamped when it is sent, and the storefront keeps the push with the latest stamp")
        .addEntity("product", "stock bigint default 2")
        .onCommand(
            "sell",
            c -> {
              long stock =
                  c.queryLong(
                      "update @product set stock = stock - 1 where id = :id returning stock");
              // A product that is still on sale needs its delivery estimate.
              if (stock > 0) {
                c.callService("estimate");
              }
              sendAmount(withUser(c, Long.toString(c.incrementBy("clock", 1))), "publish", stock);
            })
        .inService(INVENTORY)
        .onCommand("estimate", Context::simulateWork)
        .inService(STOREFRONT)
        .onCommand(
            "publish",
            c ->
                c.evalScript(
                    "if (redis.call('hget', KEYS[1], 'stamp') or 0) - ARGV[1] > 0 then return 0 end return redis.call('hset', KEYS[1], 'stamp', ARGV[1], 'stock', ARGV[2])",
                    "listing",
                    c.user,
                    c.amount))
        .showHash("listing")
        .verifyWith("sell | sell+25", t -> t.getField("listing", "stock") == 0);

    team.addFlow(
            "markandsweep",
            "An import marks its products with its run number, and delists those with an older number")
        .addRecordTable("products", "unique (parent_id, kind)")
        .onSql(
            "create",
            "insert into @products (parent_id, kind, amount) values (:id, 'discontinued', 0)")
        .onPost(
            "importFeed",
            c -> {
              long run = c.incrementBy("runs", 1);
              for (Object product : c.fetchDocument("feed").getList("items")) {
                c.update(
                    "insert into @products as stored (parent_id, kind, amount) values (:id, ?, ?) on conflict (parent_id, kind) do update set amount = greatest(stored.amount, excluded.amount)",
                    product,
                    run);
              }
              return Reply.ok(
                  "delistedCount",
                  c.update("delete from @products where parent_id = :id and amount < ?", run));
            })
        .inService(INVENTORY)
        .onGet(
            "feed",
            c -> {
              c.simulateWork();
              return Reply.page(List.of("kettle", "toaster"));
            })
        .verifyWith(
            "importFeed | importFeed",
            t -> t.countRows("products") == 2 && countWhere(t, "products", "amount = 2") == 2);

    team.addFlow(
            "supplierpacing",
            "Calls to a supplier reserve the next free time slot with WATCH, and wait until it has come")
        .onPost(
            "submit",
            c -> {
              long slot =
                  c.updateDocument(
                          "pacing",
                          pacing ->
                              pacing.set(
                                  "slot",
                                  Math.max(
                                      pacing.getLong("slot") + 50, System.currentTimeMillis())))
                      .getLong("slot");
              Thread.sleep(Math.max(0, slot - System.currentTimeMillis()));
              sendAmount(c, "accept", c.amount);
              return Reply.accepted("slot", slot);
            })
        .inService(INVENTORY)
        .onCommand("accept", c -> c.incrementBy("units", c.amount))
        .showKeys("units")
        .verifyWith(
            "submit:2 | submit:1 | submit:4",
            t -> t.countDistinct("submit", "slot") == 3 && t.getLong("units") == 7);
  }

  private static void holdAtSupplier(Context c, String supplier) throws Exception {
    String holdId = c.insertRecord("holds", supplier, 1);
    c.simulateWork();
    if (!c.setIfAbsent("winner", supplier, 86400)) {
      c.update("delete from @holds where id = ?::uuid", holdId);
    }
  }
}
