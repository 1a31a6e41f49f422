package shop.set6;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.set6.RedisCommands.addMember;
import static shop.set6.RedisCommands.appendEntry;
import static shop.set6.RedisCommands.claimField;
import static shop.set6.RedisCommands.compareAndSet;
import static shop.set6.RedisCommands.deductIfAvailable;
import static shop.set6.RedisCommands.deleteField;
import static shop.set6.RedisCommands.deleteKey;
import static shop.set6.RedisCommands.getEntries;
import static shop.set6.RedisCommands.getMembers;
import static shop.set6.RedisCommands.hasMember;
import static shop.set6.RedisCommands.hasValue;
import static shop.set6.RedisCommands.incrementField;
import static shop.set6.RedisCommands.putField;
import static shop.set6.RedisCommands.removeMember;
import static shop.set6.RedisCommands.sumFields;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import redis.clients.jedis.Jedis;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs on Redis. */
final class RedisBugFlows {
  private RedisBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addForeignUnlock(catalog);
    addLateWatch(catalog);
    addPartialWatch(catalog);
    addWelcomePrice(catalog);
    addDeclineOverwrite(catalog);
    addDenylistReload(catalog);
    addScratchKey(catalog);
    addRouteReassignment(catalog);
    addArtworkReferences(catalog);
    addPhoneIndex(catalog);
    addResetSessions(catalog);
    addKeyMigration(catalog);
    addPackPrice(catalog);
    addHazardousLoad(catalog);
    addLazyQuota(catalog);
    addMinimumSpend(catalog);
    addShiftedIndex(catalog);
    addEarlyRelease(catalog);
    addQuantityDelta(catalog);
    addMilestoneRead(catalog);
    addInFlightDuplicate(catalog);
    addGuessLimit(catalog);
    addRescheduledTimer(catalog);
  }

  private static void addForeignUnlock(Catalog catalog) {
    catalog
        .addFlow(
            "foreignunlock",
            "A refused request deletes the holder's lock, so a third request overdraws the balance")
        .inService(Service.BILLING)
        .seedKey("balance", 5000)
        .showKeys("balance")
        .onCommand(
            "withdraw",
            c -> {
              try {
                c.require(c.setIfAbsent("lock", c.user, 120), "busy");
                c.require(c.getLong("balance") >= c.amount, "insufficient_funds");
                Thread.sleep(200);
                c.incrementBy("balance", -c.amount);
                sendPayout(c, c.amount);
              } finally {
                deleteKey(c, "lock");
              }
            })
        .verifyWith(
            "withdraw:4000 | withdraw:3000+40 | withdraw:3500+100",
            t -> t.sumGateway("payouts") <= 5000);
  }

  private static void addLateWatch(Catalog catalog) {
    catalog
        .addFlow(
            "latewatch", "WATCH follows the read that it should protect, so a paid top-up is lost")
        .seedKey("credit", 200)
        .showKeys("credit")
        .onCommand(
            "topup",
            c -> {
              long credit = c.getLong("credit");
              c.require(chargeCard(c, c.amount), 402, "declined");
              c.simulateWork();
              try (Jedis jedis = c.openJedis()) {
                jedis.watch(c.toKey("credit"));
                var multi = jedis.multi();
                multi.set(c.toKey("credit"), "" + (credit + c.amount));
                if (multi.exec() == null) {
                  c.incrementBy("credit", c.amount);
                }
              }
            })
        .onCommand(
            "spend",
            c -> c.require(deductIfAvailable(c, "credit", c.amount), "insufficient_credit"))
        .verifyWith("topup:1000 | topup:1500+30; spend:2700", t -> t.countOk("spend") == 1);
  }

  private static void addPartialWatch(Catalog catalog) {
    catalog
        .addFlow(
            "partialwatch",
            "WATCH covers only the channel's own allocation, so two channels exceed the shared stock")
        .inService(Service.INVENTORY)
        .seedKey("stock", 10)
        .showKeys("stock", "web", "outlet")
        .onCommand("web", c -> allocateStock(c, "web"))
        .onCommand("outlet", c -> allocateStock(c, "outlet"))
        .verifyWith("web:7 | outlet:6", t -> t.getLong("web") + t.getLong("outlet") <= 10);
  }

  private static void addWelcomePrice(Catalog catalog) {
    catalog
        .addFlow(
            "welcomeprice",
            "Two orders both read an empty order history and get the first-order price")
        .onGet("orders", c -> Reply.page(getEntries(c, "orders")))
        .onPost(
            "order",
            c -> {
              long price = c.fetchDocument("quote").getLong("price");
              c.simulateWork();
              chargeCard(c, price);
              appendEntry(c, "orders", Document.of("sku", c.amount, "paid", price).toJson());
              return Reply.created("paid", price);
            })
        .inService(Service.BILLING)
        .onGet("quote", c -> Reply.ok("price", c.redis.llen(c.toKey("orders")) == 0 ? 1000 : 6000))
        .verifyWith("order:31 | order:32", t -> t.sumGateway("charges") == 7000);
  }

  private static void addDeclineOverwrite(Catalog catalog) {
    catalog
        .addFlow(
            "declineoverwrite",
            "A declined attempt overwrites the paid status, so dunning charges the order again")
        .inService(Service.BILLING)
        .seedKey("status", "open")
        .showKeys("status")
        .onGet("attempts", c -> Reply.page(getEntries(c, "attempts")))
        .onPost(
            "pay",
            c -> {
              c.require(!hasValue(c, "status", "paid"), "already_paid");
              boolean paid = chargeCard(c, c.amount);
              Thread.sleep(paid ? 20 : 150);
              String status = paid ? "paid" : "failed";
              c.setValue("status", status);
              appendEntry(c, "attempts", status);
              return Reply.ok("status", status);
            })
        .onCommand(
            "dun",
            c -> {
              c.require(compareAndSet(c, "status", "failed", "paid"), "not_due");
              chargeCard(c, 8900);
            })
        .verifyWith("pay:9150 | pay:8900+20; dun", t -> t.sumGateway("charges") == 8900);
  }

  private static void addDenylistReload(Catalog catalog) {
    catalog
        .addFlow(
            "denylistreload",
            "A denylist is deleted and refilled, and a blocked payee is paid in between")
        .onCommand("create", c -> addMember(c, "blocked", 77))
        .onGet("blocked", c -> Reply.page(getMembers(c, "blocked")))
        .onCommand(
            "reload",
            c -> {
              deleteKey(c, "blocked");
              c.simulateWork();
              c.redis.sadd(c.toKey("blocked"), "77", "91");
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.require(!hasMember(c, "blocked", c.amount), 403, "blocked_payee");
              sendPayout(c, 5200);
            })
        .verifyWith("reload | pay:77+25", t -> t.sumGateway("payouts") == 0);
  }

  private static void addScratchKey(Catalog catalog) {
    catalog
        .addFlow(
            "scratchkey",
            "Two buyers price their orders in one temporary key, so one pays for both")
        .showHash("orders")
        .onPost(
            "checkout",
            c -> {
              incrementField(c, "pricing", "goods", c.amount);
              incrementField(c, "pricing", "tax", c.amount / 10);
              c.simulateWork();
              long total = sumFields(c, "pricing");
              deleteKey(c, "pricing");
              chargeCard(c, total);
              putField(c, "orders", c.user, total);
              return Reply.created("total", total);
            })
        .verifyWith(
            "checkout:1000 | checkout:3000+15",
            t -> t.getValues("checkout", "total").containsAll(List.of("1100", "3300")));
  }

  private static void addRouteReassignment(Catalog catalog) {
    catalog
        .addFlow(
            "routereassignment",
            "Two reassignments leave one parcel on two routes, and both couriers are paid")
        .inService(Service.INVENTORY)
        .onCommand(
            "create",
            c -> {
              c.setValue("route", 1);
              addMember(c, "stops1", "parcel");
            })
        .showKeys("route")
        .onGet("stops2", c -> Reply.page(getMembers(c, "stops2")))
        .onGet("stops3", c -> Reply.page(getMembers(c, "stops3")))
        .onCommand(
            "reassign",
            c -> {
              long previous = c.getLong("route");
              c.simulateWork();
              removeMember(c, "stops" + previous, "parcel");
              addMember(c, "stops" + c.amount, "parcel");
              c.setValue("route", c.amount);
            })
        .onCommand(
            "dispatch",
            c -> {
              c.require(removeMember(c, "stops" + c.amount, "parcel"), "empty_route");
              sendPayout(c, 650);
            })
        .verifyWith(
            "reassign:2 | reassign:3; dispatch:2; dispatch:3", t -> t.sumGateway("payouts") == 650);
  }

  private static void addArtworkReferences(Catalog catalog) {
    catalog
        .addFlow(
            "artworkreferences",
            "A file is deleted at reference count zero while a new order attaches it")
        .onCommand(
            "create",
            c -> {
              c.setValue("file", "artwork");
              c.setValue("references", 1);
            })
        .showKeys("file", "references")
        .onCommand(
            "detach",
            c -> {
              if (c.incrementBy("references", -1) == 0) {
                c.simulateWork();
                deleteKey(c, "file");
              }
            })
        .onCommand(
            "attach",
            c -> {
              c.incrementBy("references", 1);
              c.redis.setnx(c.toKey("file"), "artwork");
              chargeCard(c, 2400);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "print",
            c -> {
              c.require(c.getString("file") != null, 410, "file_missing");
              appendEntry(c, "prints", c.user);
            })
        .verifyWith("detach | attach+20; print", t -> t.countOk("print") == 1);
  }

  private static void addPhoneIndex(Catalog catalog) {
    catalog
        .addFlow(
            "phoneindex", "Two phone number changes leave a replaced number that still signs in")
        .inService(Service.STOREFRONT)
        .onCommand(
            "create",
            c -> {
              c.setValue("phone", 5550100);
              putField(c, "logins", 5550100, c.id);
            })
        .showKeys("phone")
        .onCommand(
            "change",
            c -> {
              String previous = c.getString("phone");
              c.require(claimField(c, "logins", c.amount, c.id), "number_taken");
              c.simulateWork();
              deleteField(c, "logins", previous);
              c.setValue("phone", c.amount);
            })
        .onCommand(
            "login",
            c -> {
              c.require(c.getField("logins", "" + c.amount) == c.id, 401, "unknown_number");
              addMember(c, "sessions", UUID.randomUUID().toString());
            })
        .verifyWith(
            "change:5550111 | change:5550122; login:5550111; login:5550122",
            t -> t.countOk("login") == 1);
  }

  private static void addResetSessions(Catalog catalog) {
    catalog
        .addFlow(
            "resetsessions",
            "A login with the old PIN creates its session after a reset has revoked all sessions")
        .inService(Service.STOREFRONT)
        .seedKey("pin", 4711)
        .onGet("sessions", c -> Reply.page(getMembers(c, "sessions")))
        .onCommand(
            "login",
            c -> {
              c.require(c.getLong("pin") == c.amount, 401, "wrong_pin");
              c.simulateWork();
              addMember(c, "sessions", c.user);
            })
        .onCommand(
            "reset",
            c -> {
              c.setValue("pin", c.amount);
              deleteKey(c, "sessions");
            })
        .inService(Service.ORDERS)
        .onCommand(
            "buy",
            c -> {
              c.require(hasMember(c, "sessions", c.user), 401, "signed_out");
              chargeCard(c, 7900);
            })
        .verifyWith("login:4711 | reset:8302+20; buy", t -> t.sumGateway("charges") == 0);
  }

  private static void addKeyMigration(Catalog catalog) {
    catalog
        .addFlow(
            "keymigration",
            "A migration copies a balance and switches keys, losing a credit to the old key")
        .seedKey("legacy", 900)
        .onGet("balance", c -> c.getLong(hasValue(c, "migrated", "true") ? "current" : "legacy"))
        .onCommand(
            "migrate",
            c ->
                c.runLocked(
                    1,
                    () -> {
                      c.require(!hasValue(c, "migrated", "true"), "already_migrated");
                      c.setValue("current", c.getLong("legacy"));
                      c.simulateWork();
                      c.setValue("migrated", true);
                    }))
        .inService(Service.BILLING)
        .onCommand(
            "credit",
            c -> c.incrementBy(hasValue(c, "migrated", "true") ? "current" : "legacy", c.amount))
        .onCommand(
            "redeem",
            c -> {
              c.require(
                  deductIfAvailable(
                      c, hasValue(c, "migrated", "true") ? "current" : "legacy", c.amount),
                  "insufficient_credit");
              sendPayout(c, c.amount);
            })
        .verifyWith("migrate | credit:600+25; redeem:1500", t -> t.sumGateway("payouts") == 1500);
  }

  private static void addPackPrice(Catalog catalog) {
    catalog
        .addFlow(
            "packprice",
            "A checkout combines a new pack price with the old pack size and overcharges tenfold")
        .inService(Service.INVENTORY)
        .onCommand(
            "create",
            c -> {
              c.setValue("price", 80);
              c.setValue("size", 1);
            })
        .showKeys("price", "size")
        .onCommand(
            "repack",
            c -> {
              c.setValue("price", 80 * c.amount);
              c.simulateWork();
              c.setValue("size", c.amount);
            })
        .inService(Service.ORDERS)
        .onGet("receipts", c -> Reply.page(getEntries(c, "receipts")))
        .onCommand(
            "buy",
            c -> {
              long total = c.amount * c.getLong("price") / c.getLong("size");
              chargeCard(c, total);
              appendEntry(c, "receipts", total);
            })
        .verifyWith("repack:10 | buy:10+25", t -> t.sumGateway("charges") == 800);
  }

  private static void addHazardousLoad(Catalog catalog) {
    catalog
        .addFlow(
            "hazardousload",
            "Two services each check for the other's hazard class and load both on one truck")
        .onGet("oxidizers", c -> Reply.page(getMembers(c, "oxidizers")))
        .onGet("flammables", c -> Reply.page(getMembers(c, "flammables")))
        .onCommand(
            "oxidizer",
            c -> {
              c.require(getMembers(c, "flammables").isEmpty(), "incompatible_load");
              c.simulateWork();
              addMember(c, "oxidizers", c.amount);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "flammable",
            c -> {
              c.require(getMembers(c, "oxidizers").isEmpty(), "incompatible_load");
              c.simulateWork();
              addMember(c, "flammables", c.amount);
            })
        .verifyWith(
            "oxidizer:1479 | flammable:1263",
            t -> t.countOk("oxidizer") + t.countOk("flammable") == 1);
  }

  private static void addLazyQuota(Catalog catalog) {
    catalog
        .addFlow("lazyquota", "A second lazy initialization resets a stock counter after a sale")
        .showKeys("remaining")
        .onGet("buyers", c -> Reply.page(getMembers(c, "buyers")))
        .onCommand(
            "buy",
            c -> {
              if (!c.redis.exists(c.toKey("remaining"))) {
                long units = c.fetchDocument("allocation").getLong("units");
                c.simulateWork();
                c.setValue("remaining", units);
              }
              c.require(deductIfAvailable(c, "remaining", c.amount), "sold_out");
              addMember(c, "buyers", c.user);
            })
        .inService(Service.INVENTORY)
        .onGet("allocation", c -> Reply.ok("units", 5))
        .verifyWith("buy:3 | buy:4+30", t -> t.countOk("buy") == 1);
  }

  private static void addMinimumSpend(Catalog catalog) {
    catalog
        .addFlow(
            "minimumspend", "A coupon is applied while the item that qualified the cart is removed")
        .inService(Service.STOREFRONT)
        .onCommand(
            "create", c -> c.redis.hset(c.toKey("cart"), Map.of("coat", "6000", "scarf", "2100")))
        .showHash("cart")
        .showKeys("discount")
        .onCommand(
            "coupon",
            c -> {
              c.require(sumFields(c, "cart") >= 8000, 422, "below_minimum");
              c.simulateWork();
              c.setValue("discount", 2000);
            })
        .onCommand(
            "remove",
            c -> {
              deleteField(c, "cart", "coat");
              if (sumFields(c, "cart") < 8000) {
                deleteKey(c, "discount");
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay", c -> callGatewayOnce(c, "charges", sumFields(c, "cart") - c.getLong("discount")))
        .verifyWith("coupon | remove+20; pay", t -> t.sumGateway("charges") == 2100);
  }

  private static void addShiftedIndex(Catalog catalog) {
    catalog
        .addFlow(
            "shiftedindex",
            "LSET uses an index that a removal has shifted, and replaces another order line")
        .onCommand("create", c -> c.redis.rpush(c.toKey("lines"), "bread", "milk", "eggs"))
        .onGet("lines", c -> Reply.page(getEntries(c, "lines")))
        .onCommand("remove", c -> c.redis.lrem(c.toKey("lines"), 1, "bread"))
        .inService(Service.INVENTORY)
        .onCommand(
            "substitute",
            c -> {
              int index = getEntries(c, "lines").indexOf("milk");
              c.require(index >= 0, 404, "no_line");
              c.simulateWork();
              c.redis.lset(c.toKey("lines"), index, "oat_milk");
            })
        .onCommand(
            "pick",
            c -> {
              c.require(getEntries(c, "lines").contains("eggs"), 422, "not_ordered");
              addMember(c, "picked", "eggs");
            })
        .verifyWith(
            "substitute | remove+20; pick",
            t -> getEntries(t, "lines").equals(List.of("oat_milk", "eggs")));
  }

  private static void addEarlyRelease(Catalog catalog) {
    catalog
        .addFlow(
            "earlyrelease",
            "A release overtakes its reservation, so a cancelled order holds the last unit permanently")
        .seedKey("stock", 1)
        .showKeys("stock", "status")
        .onCommand(
            "order",
            c -> {
              c.require(c.redis.setnx(c.toKey("status"), "placed") == 1, "exists");
              c.simulateWork();
              c.callService("reserve");
            })
        .onCommand(
            "cancel",
            c -> {
              c.require(compareAndSet(c, "status", "placed", "cancelled"), "not_placed");
              c.callService("release");
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "reserve",
            c -> {
              c.require(deductIfAvailable(c, "stock", 1), "sold_out");
              c.setValue("hold", 1);
            })
        .onCommand(
            "release",
            c -> {
              if (deleteKey(c, "hold")) {
                c.incrementBy("stock", 1);
              }
            })
        .onCommand(
            "sell",
            c -> {
              c.require(deductIfAvailable(c, "stock", 1), "sold_out");
              chargeCard(c, 4500);
            })
        .verifyWith("order | cancel+20; sell", t -> t.countOk("sell") == t.countOk("cancel"));
  }

  private static void addQuantityDelta(Catalog catalog) {
    catalog
        .addFlow(
            "quantitydelta",
            "Two edits of one order line each return the difference from the same old quantity to stock")
        .onCommand(
            "create",
            c -> {
              c.setValue("quantity", 8);
              c.setValue("stock", 2);
            })
        .showKeys("quantity", "stock")
        .onCommand(
            "reduce",
            c -> {
              long difference = c.getLong("quantity") - c.amount;
              c.require(difference > 0, 422, "not_a_reduction");
              c.simulateWork();
              c.setValue("quantity", c.amount);
              sendAmount(c, "restock", difference);
            })
        .inService(Service.INVENTORY)
        .onCommand("restock", c -> c.incrementBy("stock", c.amount))
        .onCommand("sell", c -> c.require(deductIfAvailable(c, "stock", c.amount), "sold_out"))
        .verifyWith("reduce:5 | reduce:3; sell:9", t -> t.countOk("sell") == 0);
  }

  private static void addMilestoneRead(Catalog catalog) {
    catalog
        .addFlow(
            "milestoneread",
            "A counter is read again after INCR, so both referrals skip the rewarded count")
        .seedKey("referrals", 4)
        .showKeys("referrals", "reward")
        .onCommand(
            "refer",
            c -> {
              c.require(addMember(c, "friends", c.user), "duplicate");
              c.incrementBy("referrals", 1);
              c.simulateWork();
              if (c.getLong("referrals") == 5) {
                c.incrementBy("reward", 2500);
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "claim",
            c -> {
              c.require(deductIfAvailable(c, "reward", 2500), "no_reward");
              sendPayout(c, 2500);
            })
        .verifyWith("refer | refer; claim", t -> t.sumGateway("payouts") == 2500);
  }

  private static void addInFlightDuplicate(Catalog catalog) {
    catalog
        .addFlow(
            "inflightduplicate",
            "A duplicate treats an in-flight marker as success, so an order ships although its charge is declined")
        .showKeys("status")
        .onGet("shipments", c -> Reply.page(getEntries(c, "shipments")))
        .onCommand(
            "checkout",
            c -> {
              c.require(c.callService("charge"), 402, "declined");
              c.redis.setnx(c.toKey("status"), "paid");
            })
        .inService(Service.BILLING)
        .onCommand(
            "charge",
            c -> {
              if (c.setIfAbsent("marker", "seen", 86400)) {
                c.simulateWork();
                boolean paid = chargeCard(c, c.amount);
                if (!paid) {
                  deleteKey(c, "marker");
                }
                c.require(paid, 402, "declined");
              }
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "ship",
            c -> {
              c.require(compareAndSet(c, "status", "paid", "shipped"), "not_paid");
              appendEntry(c, "shipments", c.user);
            })
        .verifyWith("checkout:9500 | checkout:9500+15; ship", t -> t.countOk("ship") == 0);
  }

  private static void addGuessLimit(Catalog catalog) {
    catalog
        .addFlow(
            "guesslimit",
            "Failed gift card PINs are counted after the comparison, so parallel guesses exceed the last attempt")
        .inService(Service.BILLING)
        .onCommand(
            "create", c -> c.redis.hset(c.toKey("card"), Map.of("pin", "7342", "failures", "2")))
        .onGet("failures", c -> c.getField("card", "failures"))
        .onPost(
            "unlock",
            c -> {
              c.require(c.getField("card", "failures") < 3, 423, "locked");
              c.simulateWork();
              boolean valid = c.getField("card", "pin") == c.amount;
              if (valid) {
                addMember(c, "holders", c.user);
              } else {
                incrementField(c, "card", "failures", 1);
              }
              return Reply.ok("valid", valid);
            })
        .onCommand(
            "redeem",
            c -> {
              c.require(hasMember(c, "holders", c.user), 403, "not_unlocked");
              callGatewayOnce(c, "payouts", 5000);
            })
        .verifyWith(
            "unlock:1111 | unlock:2222 | unlock:7342+20; redeem | redeem | redeem",
            t -> t.countOk("unlock") == 1);
  }

  private static void addRescheduledTimer(Catalog catalog) {
    catalog
        .addFlow(
            "rescheduledtimer",
            "A job removes a timer that was rescheduled during its run, so a later accrual is never paid")
        .inService(Service.BILLING)
        .showKeys("accrued")
        .onCommand(
            "accrue",
            c -> {
              c.incrementBy("accrued", c.amount);
              c.redis.zadd(c.flow.name + ":due", System.currentTimeMillis(), "" + c.id);
            })
        .addJob(
            c -> {
              for (String member : c.redis.zrange(c.flow.name + ":due", 0, -1)) {
                Context seller =
                    new Context(c.flow, new Context.Input(Long.parseLong(member), c.user, 0));
                long accrued = Context.parseLong(c.redis.getDel(seller.toKey("accrued")));
                Thread.sleep(600);
                sendPayout(seller, accrued);
                c.redis.zrem(c.flow.name + ":due", member);
              }
            })
        .verifyWith("accrue:700; accrue:450+560", t -> t.sumGateway("payouts") == 1150);
  }

  private static void allocateStock(Context c, String channel) throws Exception {
    try (Jedis jedis = c.openJedis()) {
      jedis.watch(c.toKey(channel));
      c.require(
          c.getLong("web") + c.getLong("outlet") + c.amount <= c.getLong("stock"),
          "insufficient_stock");
      c.simulateWork();
      var multi = jedis.multi();
      multi.incrBy(c.toKey(channel), c.amount);
      c.require(multi.exec() != null, "conflict");
    }
  }
}
