package shop.set3;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs in features that keep their state in Redis. */
final class StorefrontBugFlows {
  private StorefrontBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addStampCard(catalog);
    addRecoveryCode(catalog);
    addLicenseDevices(catalog);
    addRevokedSession(catalog);
    addTariffCache(catalog);
    addRoyaltyReset(catalog);
    addGameKeys(catalog);
    addTradeinPayout(catalog);
    addPrepaidCard(catalog);
    addDropshipBatch(catalog);
    addSupplierTender(catalog);
    addLockerAssignment(catalog);
    addIndexedPrice(catalog);
    addPreorderAllocation(catalog);
    addTeamBasket(catalog);
  }

  private static void addStampCard(Catalog catalog) {
    catalog
        .addFlow("stampcard", "HGET and HSET lose a loyalty stamp, so an earned reward is refused")
        .onCommand("create", c -> c.redis.hset(c.toKey("card"), "stamps", "8"))
        .onPost(
            "stamp",
            c -> {
              long stamps = c.getField("card", "stamps") + 1;
              c.simulateWork();
              c.redis.hset(c.toKey("card"), "stamps", Long.toString(stamps));
              return stamps;
            })
        .onGet(
            "reward",
            c -> {
              c.require(c.getField("card", "stamps") >= 10, 403, "not_earned");
              return "free_coffee";
            })
        .showHash("card")
        .verifyWith("stamp | stamp", t -> t.getField("card", "stamps") == 10);
  }

  private static void addRecoveryCode(Catalog catalog) {
    catalog
        .addFlow(
            "recoverycode",
            "The result of SREM is ignored, so a single-use recovery code opens two sessions")
        .addRecordTable("sessions")
        .onCommand("create", c -> c.redis.sadd(c.toKey("codes"), "731904", "558213"))
        .onPost(
            "recover",
            c -> {
              String code = Long.toString(c.amount);
              c.require(c.redis.sismember(c.toKey("codes"), code), 401, "invalid_code");
              c.simulateWork();
              c.redis.srem(c.toKey("codes"), code);
              return Reply.created("sessionId", c.insertRecord("sessions", "recovery", 1));
            })
        .verifyWith("recover:731904 | recover:731904", t -> t.countRows("sessions") == 1);
  }

  private static void addLicenseDevices(Catalog catalog) {
    catalog
        .addFlow(
            "licensedevices", "SCARD before SADD activates more devices than the license covers")
        .onCommand(
            "activate",
            c -> {
              c.require(c.redis.scard(c.toKey("devices")) < 2, 403, "device_limit");
              c.simulateWork();
              c.redis.sadd(c.toKey("devices"), "device-" + c.amount);
            })
        .onGet("devices", c -> new TreeSet<>(c.redis.smembers(c.toKey("devices"))))
        .verifyWith(
            "activate:1; activate:2 | activate:3", t -> t.redis.scard(t.toKey("devices")) <= 2);
  }

  private static void addRevokedSession(Catalog catalog) {
    catalog
        .addFlow(
            "revokedsession",
            "Saving a session at the end of a request recreates it after revocation")
        .addDocument("session", "role", "store_manager")
        .onCommand(
            "navigate",
            c -> {
              Document session = c.loadDocument("session");
              c.require(!session.isEmpty(), 401, "signed_out");
              c.simulateWork();
              c.redis.setex(c.toKey("session"), 28800, session.set("lastPage", "/orders").toJson());
            })
        .onGet(
            "admin",
            c -> {
              c.require(c.redis.exists(c.toKey("session")), 401, "signed_out");
              return "admin_console";
            })
        .inService(Service.ORDERS)
        .onCommand("revoke", c -> c.redis.del(c.toKey("session")))
        .verifyWith("navigate | revoke+25", t -> t.countOk("admin") == 0);
  }

  private static void addTariffCache(Catalog catalog) {
    catalog
        .addFlow(
            "tariffcache",
            "A cache fill after invalidation makes checkouts charge the old tariff for a day")
        .seedTable("tariffs", "cents bigint default 700")
        .onGet(
            "tariff",
            c ->
                Reply.ok(
                    "cents", c.getCached("tariff", 86400, () -> c.selectLong("tariffs", "cents"))))
        .inService(Service.BILLING)
        .onCommand(
            "revise",
            c -> {
              c.update("update @tariffs set cents = :amount where id = :id");
              c.redis.del(c.toKey("tariff"));
            })
        .onCommand(
            "checkout",
            c -> c.callGateway("charges", c.fetchDocument("tariff").getLong("cents"), null))
        .verifyWith("tariff | revise:950+25; checkout", t -> t.sumGateway("charges") == 950);
  }

  private static void addRoyaltyReset(Catalog catalog) {
    catalog
        .addFlow(
            "royaltyreset",
            "Resetting a balance after its payout erases a royalty earned in between")
        .seedKey("owed", 1200)
        .onCommand("accrue", c -> c.incrementBy("owed", c.amount))
        .showKeys("owed")
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.callGateway("payouts", c.getLong("owed"), null);
              c.simulateWork();
              c.setValue("owed", 0);
            })
        .verifyWith(
            "pay | accrue:300+25", t -> t.sumGateway("payouts") + t.getLong("owed") == 1500);
  }

  private static void addGameKeys(Catalog catalog) {
    catalog
        .addFlow("gamekeys", "LINDEX before LPOP sells the same activation key to two buyers")
        .addRecordTable("deliveries")
        .onCommand(
            "create", c -> c.redis.rpush(c.toKey("keys"), "AX-" + c.id, "BQ-" + c.id, "CM-" + c.id))
        .onPost(
            "deliver",
            c -> {
              String key = c.redis.lindex(c.toKey("keys"), 0);
              c.require(key != null, "sold_out");
              c.simulateWork();
              c.insertRecord("deliveries", key, 1);
              c.redis.lpop(c.toKey("keys"));
              return key;
            })
        .verifyWith("deliver | deliver", t -> t.countDistinct("deliver") == 2);
  }

  private static void addTradeinPayout(Catalog catalog) {
    catalog
        .addFlow("tradeinpayout", "An EXISTS and SETEX deduplication pays a trade-in twice")
        .onPost(
            "approve",
            c -> {
              if (c.redis.exists(c.toKey("processed"))) {
                return "duplicate";
              }
              c.simulateWork();
              c.redis.setex(c.toKey("processed"), 86400, "1");
              c.callService("pay");
              return "approved";
            })
        .showKeys("processed")
        .inService(Service.BILLING)
        .onCommand("pay", c -> c.callGateway("payouts", c.amount, UUID.randomUUID().toString()))
        .verifyWith("approve:6500 | approve:6500", t -> t.sumGateway("payouts") == 6500);
  }

  private static void addPrepaidCard(Catalog catalog) {
    catalog
        .addFlow(
            "prepaidcard", "The balance is read before the lock is acquired, so a debit is lost")
        .addDocument("card", "balance", 5000)
        .addRecordTable("purchases")
        .onPost(
            "spend",
            c -> {
              Document card = c.loadDocument("card");
              c.runLocked(
                  50,
                  () -> {
                    c.require(card.getLong("balance") >= c.amount, 402, "insufficient_funds");
                    c.simulateWork();
                    c.saveDocument("card", card.incrementField("balance", -c.amount));
                    c.insertRecord("purchases", "store", c.amount);
                  });
              return Reply.ok(card);
            })
        .verifyWith(
            "spend:1500 | spend:2200",
            t -> t.loadDocument("card").getLong("balance") + t.sumRecords("purchases") == 5000);
  }

  private static void addDropshipBatch(Catalog catalog) {
    catalog
        .addFlow(
            "dropshipbatch", "LRANGE and DEL discard an order that was queued during the export")
        .addRecordTable("exported")
        .onCommand("queue", c -> c.redis.rpush(c.toKey("orders"), "order-" + c.amount))
        .onGet("pending", c -> c.redis.lrange(c.toKey("orders"), 0, -1))
        .inService(Service.INVENTORY)
        .onCommand(
            "export",
            c -> {
              for (String order : c.redis.lrange(c.toKey("orders"), 0, -1)) {
                c.insertRecord("exported", order, 1);
              }
              c.simulateWork();
              c.redis.del(c.toKey("orders"));
            })
        .verifyWith("queue:1; export | queue:2+25; export", t -> t.countRows("exported") == 2);
  }

  private static void addSupplierTender(Catalog catalog) {
    catalog
        .addFlow(
            "suppliertender",
            "A higher quote overwrites the lowest one, and the tender is awarded at that price")
        .onCommand("create", c -> c.redis.hset(c.toKey("best"), "cents", "8000"))
        .onCommand(
            "quote",
            c -> {
              c.require(c.amount < c.getField("best", "cents"), 422, "not_lowest");
              c.simulateWork();
              c.redis.hset(
                  c.toKey("best"),
                  new TreeMap<>(Map.of("cents", Long.toString(c.amount), "supplier", c.user)));
            })
        .onCommand(
            "award", c -> c.callGateway("payouts", c.getField("best", "cents"), "tender-" + c.id))
        .showHash("best")
        .verifyWith("quote:6000 | quote:7000+20; award", t -> t.sumGateway("payouts") == 6000);
  }

  private static void addLockerAssignment(Catalog catalog) {
    catalog
        .addFlow(
            "lockerassignment",
            "HEXISTS before HSET assigns one pickup compartment to two customers")
        .onPost(
            "assign",
            c -> {
              for (String compartment : List.of("A1", "A2", "A3")) {
                if (!c.redis.hexists(c.toKey("compartments"), compartment)) {
                  c.simulateWork();
                  c.redis.hset(c.toKey("compartments"), compartment, c.user);
                  return compartment;
                }
              }
              throw new Context.RejectedException(409, "locker_full");
            })
        .showHash("compartments")
        .verifyWith(
            "assign | assign", t -> t.redis.hlen(t.toKey("compartments")) == t.countOk("assign"));
  }

  private static void addIndexedPrice(Catalog catalog) {
    catalog
        .addFlow(
            "indexedprice",
            "Two writers update SQL and the search index in opposite orders, permanently")
        .addEntity("products", "price bigint default 3000")
        .onCommand(
            "edit",
            c -> {
              c.update("update @products set price = :amount where id = :id");
              c.redis.zadd(c.toKey("byprice"), c.amount, "product-" + c.id);
            })
        .onGet("search", c -> c.redis.zrangeByScore(c.toKey("byprice"), 0, 2500))
        .inService(Service.INVENTORY)
        .onCommand(
            "synchronize",
            c -> {
              c.update("update @products set price = :amount, updated_at = now() where id = :id");
              c.simulateWork();
              c.redis.zadd(c.toKey("byprice"), c.amount, "product-" + c.id);
            })
        .verifyWith(
            "synchronize:2800 | edit:1900+25",
            t ->
                t.redis.zscore(t.toKey("byprice"), "product-" + t.id)
                    == t.selectLong("products", "price"));
  }

  private static void addPreorderAllocation(Catalog catalog) {
    catalog
        .addFlow("preorderallocation", "MULTI without WATCH oversells a preorder allocation")
        .seedKey("remaining", 1)
        .onCommand(
            "preorder",
            c -> {
              c.require(c.getLong("remaining") > 0, "sold_out");
              c.simulateWork();
              try (var multi = c.redis.multi()) {
                multi.decr(c.toKey("remaining"));
                multi.rpush(c.toKey("buyers"), c.user);
                multi.exec();
              }
            })
        .showKeys("remaining")
        .onGet("buyers", c -> c.redis.lrange(c.toKey("buyers"), 0, -1))
        .verifyWith("preorder | preorder", t -> t.redis.llen(t.toKey("buyers")) == 1);
  }

  private static void addTeamBasket(Catalog catalog) {
    catalog
        .addFlow("teambasket", "The lock is per user but the basket is shared, so a line is lost")
        .addDocument("basket", "total", 0)
        .onPost(
            "add",
            c -> {
              String lock = "lock-" + c.user;
              c.require(c.setIfAbsent(lock, "1", 60), 423, "busy");
              try {
                Document basket =
                    c.loadDocument("basket")
                        .appendElement("lines", Document.of("buyer", c.user, "cents", c.amount))
                        .incrementField("total", c.amount);
                c.simulateWork();
                return Reply.ok(c.saveDocument("basket", basket));
              } finally {
                c.redis.del(c.toKey(lock));
              }
            })
        .inService(Service.ORDERS)
        .onCommand(
            "checkout",
            c ->
                c.callGateway(
                    "charges", c.fetchDocument("basket").getLong("total"), "basket-" + c.id))
        .verifyWith("add:1200 | add:800; checkout", t -> t.sumGateway("charges") == 2000);
  }
}
