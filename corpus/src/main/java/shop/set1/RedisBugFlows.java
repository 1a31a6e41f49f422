package shop.set1;

import com.google.gson.JsonObject;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Http;
import shop.Service;

/** Bugs on Redis keys. Every serial order of the requests satisfies the invariant. */
final class RedisBugFlows {
  private RedisBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addSneakers(catalog);
    addCashback(catalog);
    addBasket(catalog);
    addSignout(catalog);
    addPriceTag(catalog);
    addExpressPay(catalog);
    addVoucher(catalog);
    addWorkshop(catalog);
    addLicenses(catalog);
    addManifest(catalog);
    addCommission(catalog);
    addAuction(catalog);
    addShelf(catalog);
    addListing(catalog);
    addFulfilment(catalog);
  }

  private static void addSneakers(Catalog catalog) {
    catalog
        .addFlow("sneakers", "A stock check before DECR oversells")
        .seedKey("stock", 1)
        .onCommand(
            "reserve",
            c -> {
              c.require(c.getLong("stock") > 0, "sold out");
              c.simulateWork();
              c.redis.decr(c.toKey("stock"));
            })
        .showKeys("stock")
        .inService(Service.ORDERS)
        .onCommand(
            "buy",
            c -> {
              c.require(c.callService("reserve"), "sold out");
              c.redis.rpush(c.toKey("orders"), c.user);
            })
        .verifyWith("buy|buy", t -> t.getLong("stock") >= 0);
  }

  private static void addCashback(Catalog catalog) {
    catalog
        .addFlow("cashback", "GET and SET lose a wallet credit")
        .inService(Service.BILLING)
        .seedKey("wallet", 100)
        .onCommand(
            "credit",
            c -> {
              long balance = c.getLong("wallet");
              c.simulateWork();
              c.setValue("wallet", balance + c.amount);
            })
        .showKeys("wallet")
        .verifyWith("credit:10|credit:25", t -> t.getLong("wallet") == 135);
  }

  private static void addBasket(Catalog catalog) {
    catalog
        .addFlow("basket", "Rewriting a JSON cart loses an item")
        .inService(Service.STOREFRONT)
        .seedKey("cart", "{}")
        .onCommand(
            "add",
            c -> {
              JsonObject cart = Http.JSON.fromJson(c.getString("cart"), JsonObject.class);
              cart.addProperty("sku" + c.amount, 1);
              c.simulateWork();
              c.redis.setex(c.toKey("cart"), 86400, cart.toString());
            })
        .showKeys("cart")
        .verifyWith("add:1|add:2", t -> t.getString("cart").split(",").length == 2);
  }

  private static void addSignout(Catalog catalog) {
    catalog
        .addFlow("signout", "Saving a session restores it after logout")
        .inService(Service.STOREFRONT)
        .seedKey("session", "customer")
        .onCommand(
            "browse",
            c -> {
              String session = c.getString("session");
              c.require(session != null, "logged out");
              c.simulateWork();
              c.redis.setex(c.toKey("session"), 1800, session);
            })
        .onCommand("logout", c -> c.redis.del(c.toKey("session")))
        .onGet(
            "account",
            c -> {
              c.require(c.getString("session") != null, "logged out");
              return "account";
            })
        .verifyWith("browse|logout+25", t -> t.getString("session") == null);
  }

  private static void addPriceTag(Catalog catalog) {
    catalog
        .addFlow("pricetag", "A late fill caches the old price for a day")
        .seedTable("products", "price bigint default 100")
        .onCommand(
            "reprice",
            c -> {
              c.update("update @products set price = :amount where id = :id");
              c.redis.del(c.toKey("price"));
            })
        .inService(Service.STOREFRONT)
        .onGet("page", c -> c.getCached("price", 86400, () -> c.selectLong("products", "price")))
        .verifyWith("page|reprice:150+25", t -> t.getLong("price") == 150);
  }

  private static void addExpressPay(Catalog catalog) {
    catalog
        .addFlow("expresspay", "The idempotency record is written after the charge")
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              if (!c.redis.exists(c.toKey("done"))) {
                c.simulateWork();
                c.require(c.callGateway("charges", 500, null), "declined");
                c.redis.setex(c.toKey("done"), 86400, "1");
              }
            })
        .showKeys("done")
        .verifyWith("pay|pay", t -> t.sumGateway("charges") == 500);
  }

  private static void addVoucher(Catalog catalog) {
    catalog
        .addFlow("voucher", "A voucher is credited twice because the result of DEL is ignored")
        .seedKey("code", 20)
        .onCommand(
            "redeem",
            c -> {
              long value = c.getLong("code");
              c.require(value > 0, "invalid code");
              c.simulateWork();
              c.redis.del(c.toKey("code"));
              c.incrementBy("credit", value);
            })
        .showKeys("credit")
        .verifyWith("redeem|redeem", t -> t.getLong("credit") == 20);
  }

  private static void addWorkshop(Catalog catalog) {
    catalog
        .addFlow("workshop", "HEXISTS and HSET confirm one seat to two customers")
        .onPost(
            "book",
            c -> {
              c.require(!c.redis.hexists(c.toKey("seats"), "A" + c.amount), "taken");
              c.simulateWork();
              c.redis.hset(c.toKey("seats"), "A" + c.amount, c.user);
              return "A" + c.amount;
            })
        .showHash("seats")
        .verifyWith("book|book", t -> t.countOk("book") == t.redis.hlen(t.toKey("seats")));
  }

  private static void addLicenses(Catalog catalog) {
    catalog
        .addFlow("licenses", "LINDEX and LPOP sell one license twice and discard another")
        .onCommand("create", c -> c.redis.rpush(c.toKey("pool"), "L1-" + c.id, "L2-" + c.id))
        .onPost(
            "sell",
            c -> {
              String license = c.redis.lindex(c.toKey("pool"), 0);
              c.require(license != null, "sold out");
              c.simulateWork();
              c.redis.hset(c.toKey("sold"), c.user, license);
              c.redis.lpop(c.toKey("pool"));
              return license;
            })
        .showHash("sold")
        .verifyWith("sell|sell", t -> new TreeSet<>(t.redis.hvals(t.toKey("sold"))).size() == 2);
  }

  private static void addManifest(Catalog catalog) {
    catalog
        .addFlow("manifest", "A job's LRANGE and DEL drop parcels that arrive in between")
        .addChildTable("parcels", "sender text")
        .addJob(
            c -> {
              var messages = c.redis.lrange("manifest:queue", 0, -1);
              if (messages.isEmpty()) {
                return;
              }
              for (String message : messages) {
                var input = Http.JSON.fromJson(message, Context.Input.class);
                c.simulateWork();
                c.update(
                    "insert into @parcels (parent_id, sender) values (?, ?)",
                    input.id(),
                    input.user());
              }
              c.redis.del("manifest:queue");
            })
        .showRows("select sender from @parcels where parent_id = :id order by sender")
        .inService(Service.ORDERS)
        .onCommand("send", Context::enqueueMessage)
        .verifyWith(
            "send|send+120|send+240|send+360|send+480|send+600", t -> t.countRows("parcels") == 6);
  }

  private static void addCommission(Catalog catalog) {
    catalog
        .addFlow("commission", "Resetting a paid balance erases a concurrent commission")
        .inService(Service.BILLING)
        .seedKey("owed", 100)
        .onCommand(
            "payout",
            c -> {
              long owed = c.getLong("owed");
              if (owed > 0) {
                c.simulateWork();
                c.require(c.callGateway("payouts", owed, UUID.randomUUID().toString()), "declined");
                c.setValue("owed", 0);
              }
            })
        .showKeys("owed")
        .inService(Service.ORDERS)
        .onCommand("earn", c -> c.incrementBy("owed", c.amount))
        .verifyWith("payout|earn:30+25", t -> t.sumGateway("payouts") + t.getLong("owed") == 130);
  }

  private static void addAuction(Catalog catalog) {
    catalog
        .addFlow("auction", "A lower bid overwrites a higher bid")
        .onCommand(
            "bid",
            c -> {
              c.require(c.amount > c.getField("lot", "bid"), "too low");
              c.simulateWork();
              c.redis.hset(c.toKey("lot"), Map.of("bid", "" + c.amount, "bidder", c.user));
            })
        .showHash("lot")
        .verifyWith("bid:100;bid:300|bid:200+20", t -> t.getField("lot", "bid") == 300);
  }

  private static void addShelf(Catalog catalog) {
    catalog
        .addFlow("shelf", "A restock ignores the lock that sales take")
        .seedKey("units", 10)
        .onCommand(
            "sell",
            c ->
                c.runLocked(
                    50,
                    () -> {
                      long units = c.getLong("units");
                      c.require(units > 0, "sold out");
                      c.simulateWork();
                      c.setValue("units", units - 1);
                    }))
        .onCommand("restock", c -> c.incrementBy("units", c.amount))
        .showKeys("units")
        .verifyWith("sell|restock:20+30", t -> t.getLong("units") == 29);
  }

  private static void addListing(Catalog catalog) {
    catalog
        .addFlow(
            "listing",
            "Unordered dual writes leave the search index with another price than the database")
        .seedTable("products", "price bigint default 100")
        .onCommand(
            "edit",
            c -> {
              c.update("update @products set price = :amount where id = :id");
              if (c.amount < 100) {
                c.simulateWork();
              }
              c.callService("index");
            })
        .showRows("select price from @products where id = :id")
        .inService(Service.STOREFRONT)
        .onCommand("index", c -> c.redis.hset(c.toKey("search"), "price", "" + c.amount))
        .showHash("search")
        .verifyWith(
            "edit:80|edit:120+20",
            t -> t.getField("search", "price") == t.selectLong("products", "price"));
  }

  private static void addFulfilment(Catalog catalog) {
    catalog
        .addFlow(
            "fulfilment",
            "Payment and packing each miss the other's flag, so the order never ships")
        .onCommand(
            "pack",
            c -> {
              boolean paid = c.getField("order", "paid") == 1;
              c.simulateWork();
              c.redis.hset(c.toKey("order"), "packed", "1");
              if (paid) {
                c.redis.hset(c.toKey("order"), "released", "1");
              }
            })
        .showHash("order")
        .inService(Service.BILLING)
        .onCommand(
            "settle",
            c -> {
              boolean packed = c.getField("order", "packed") == 1;
              c.simulateWork();
              c.redis.hset(c.toKey("order"), "paid", "1");
              if (packed) {
                c.redis.hset(c.toKey("order"), "released", "1");
              }
            })
        .verifyWith("pack|settle", t -> t.getField("order", "released") == 1);
  }
}
