package shop.set1;

import java.sql.Connection;
import java.sql.SQLException;
import shop.Catalog;
import shop.Service;

/** Correct stock keeping, reservations and locking. */
final class InventoryFlows {
  private InventoryFlows() {}

  static void registerFlows(Catalog catalog) {
    addGuardedStock(catalog);
    addRowLock(catalog);
    addReceiving(catalog);
    addSnapshot(catalog);
    addPickupSlot(catalog);
    addDockBooking(catalog);
    addFlashSale(catalog);
    addBinMutex(catalog);
    addStocktake(catalog);
    addLockers(catalog);
    addSerialPool(catalog);
    addPickTasks(catalog);
    addCheckConstraint(catalog);
    addHoldExpiry(catalog);
    addLowStock(catalog);
    addMovements(catalog);
    addAvailability(catalog);
    addSupplierFeed(catalog);
    addRebalance(catalog);
    addReplenish(catalog);
  }

  private static void addGuardedStock(Catalog catalog) {
    catalog
        .addFlow("guardedstock", "A conditional UPDATE backs an early stock check")
        .seedTable("stock", "quantity bigint default 1")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "buy",
            c -> {
              c.require(c.selectLong("stock", "quantity") > 0, "sold out");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @stock set quantity = quantity - 1 where id = :id and quantity > 0")
                      == 1,
                  "sold out");
            })
        .verifyWith(
            "buy|buy|page", t -> t.countOk("buy") == 1 && t.selectLong("stock", "quantity") == 0);
  }

  private static void addRowLock(Catalog catalog) {
    catalog
        .addFlow("rowlock", "SELECT FOR UPDATE protects a read-modify-write")
        .seedTable("stock", "quantity bigint default 5")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "pick",
            c ->
                c.runTransaction(
                    () -> {
                      long quantity =
                          c.queryLong("select quantity from @stock where id = :id for update");
                      c.require(quantity >= c.amount, "sold out");
                      c.simulateWork();
                      c.update(
                          "update @stock set quantity = ? where id = :id", quantity - c.amount);
                    }))
        .verifyWith(
            "pick:2|pick:2|pick:2",
            t -> t.countOk("pick") == 2 && t.selectLong("stock", "quantity") == 1);
  }

  private static void addReceiving(Catalog catalog) {
    catalog
        .addFlow("receiving", "Compare-and-set on the quantity retries until it succeeds")
        .seedTable("stock", "quantity bigint default 0")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "receive",
            c -> {
              long quantity;
              do {
                quantity = c.selectLong("stock", "quantity");
                c.simulateWork();
              } while (c.update(
                      "update @stock set quantity = ? where id = :id and quantity = ?",
                      quantity + c.amount,
                      quantity)
                  == 0);
            })
        .verifyWith("receive:3|receive:4", t -> t.selectLong("stock", "quantity") == 7);
  }

  private static void addSnapshot(Catalog catalog) {
    catalog
        .addFlow("snapshot", "REPEATABLE READ retries a conflicting update")
        .seedTable("stock", "quantity bigint default 10")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "adjust",
            c ->
                c.runTransaction(
                    Connection.TRANSACTION_REPEATABLE_READ,
                    () -> {
                      long quantity = c.selectLong("stock", "quantity");
                      c.simulateWork();
                      c.update(
                          "update @stock set quantity = ? where id = :id", quantity - c.amount);
                    }))
        .verifyWith("adjust:1|adjust:2", t -> t.selectLong("stock", "quantity") == 7);
  }

  private static void addPickupSlot(Catalog catalog) {
    catalog
        .addFlow("pickupslot", "SERIALIZABLE protects a capacity check")
        .addChildTable("bookings", "customer text")
        .onCommand(
            "book",
            c ->
                c.runTransaction(
                    Connection.TRANSACTION_SERIALIZABLE,
                    () -> {
                      c.require(c.countRows("bookings") < 1, "full");
                      c.simulateWork();
                      c.update("insert into @bookings (parent_id, customer) values (:id, :user)");
                    }))
        .showRows("select customer from @bookings where parent_id = :id")
        .verifyWith("book|book", t -> t.countRows("bookings") == 1);
  }

  private static void addDockBooking(Catalog catalog) {
    catalog
        .addFlow("dockbooking", "An advisory lock protects a capacity check")
        .addChildTable("bookings", "carrier text")
        .onCommand(
            "book",
            c ->
                c.runTransaction(
                    () -> {
                      c.queryString("select pg_advisory_xact_lock(:id)");
                      c.require(c.countRows("bookings") < 2, "full");
                      c.simulateWork();
                      c.update("insert into @bookings (parent_id, carrier) values (:id, :user)");
                    }))
        .onGet("load", c -> c.countRows("bookings"))
        .verifyWith("book|book|book", t -> t.countRows("bookings") == 2);
  }

  private static void addFlashSale(Catalog catalog) {
    catalog
        .addFlow("flashsale", "A decrement below zero is compensated")
        .seedKey("stock", 1)
        .onCommand(
            "buy",
            c -> {
              boolean available = c.incrementBy("stock", -1) >= 0;
              if (!available) {
                c.simulateWork();
                c.incrementBy("stock", 1);
              }
              c.require(available, "sold out");
              c.redis.sadd(c.toKey("buyers"), c.user);
            })
        .onGet("page", c -> Math.max(0, c.getLong("stock")))
        .verifyWith(
            "buy|buy|buy|page+20",
            t -> t.getLong("stock") == 0 && t.redis.scard(t.toKey("buyers")) == 1);
  }

  private static void addBinMutex(Catalog catalog) {
    catalog
        .addFlow("binmutex", "A Redis lock with retries protects a counter")
        .seedKey("units", 10)
        .onCommand(
            "take",
            c ->
                c.runLocked(
                    50,
                    () -> {
                      long units = c.getLong("units");
                      c.simulateWork();
                      c.setValue("units", units - 1);
                    }))
        .showKeys("units")
        .verifyWith("take|take", t -> t.getLong("units") == 10 - t.countOk("take"));
  }

  private static void addStocktake(Catalog catalog) {
    catalog
        .addFlow(
            "stocktake", "Two services share a Redis lock on a SQL row and reject when it is held")
        .seedTable("stock", "quantity bigint default 10")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "writeoff",
            c ->
                c.runLocked(
                    1,
                    () -> {
                      long quantity = c.selectLong("stock", "quantity");
                      c.simulateWork();
                      c.update("update @stock set quantity = ? where id = :id", quantity - 1);
                    }))
        .inService(Service.ORDERS)
        .onCommand(
            "restock",
            c ->
                c.runLocked(
                    1,
                    () ->
                        c.update(
                            "update @stock set quantity = ? where id = :id",
                            c.selectLong("stock", "quantity") + 1)))
        .verifyWith(
            "writeoff|restock+20|writeoff",
            t ->
                t.selectLong("stock", "quantity")
                    == 10 - t.countOk("writeoff") + t.countOk("restock"));
  }

  private static void addLockers(Catalog catalog) {
    catalog
        .addFlow("lockers", "HSETNX claims the first free parcel locker")
        .onPost(
            "assign",
            c -> {
              for (int locker = 1; ; locker++) {
                c.require(locker <= 4, "full");
                if (!c.redis.hexists(c.toKey("doors"), "" + locker)) {
                  c.simulateWork();
                  if (c.redis.hsetnx(c.toKey("doors"), "" + locker, c.user) == 1) {
                    return locker;
                  }
                }
              }
            })
        .showHash("doors")
        .verifyWith("assign|assign", t -> t.countDistinct("assign") == 2);
  }

  private static void addSerialPool(Catalog catalog) {
    catalog
        .addFlow("serialpool", "SPOP allocates serial numbers")
        .onCommand("create", c -> c.redis.sadd(c.toKey("free"), "A1", "B2"))
        .onPost(
            "allocate",
            c -> {
              String serial = c.redis.spop(c.toKey("free"));
              c.require(serial != null, "sold out");
              c.redis.hset(c.toKey("owners"), serial, c.user);
              return serial;
            })
        .showHash("owners")
        .verifyWith(
            "allocate|allocate|allocate",
            t -> t.countOk("allocate") == 2 && t.redis.hlen(t.toKey("owners")) == 2);
  }

  private static void addPickTasks(Catalog catalog) {
    catalog
        .addFlow("picktasks", "SKIP LOCKED distributes tasks")
        .addChildTable("tasks", "picker text")
        .onSql("create", "insert into @tasks (parent_id) values (:id), (:id)")
        .onCommand(
            "claim",
            c ->
                c.runTransaction(
                    () -> {
                      long task =
                          c.queryLong(
                              "select id from @tasks where parent_id = :id and picker is null order by id limit 1 for update skip locked");
                      c.require(task > 0, "no task");
                      c.simulateWork();
                      c.update("update @tasks set picker = :user where id = ?", task);
                    }))
        .showRows("select picker from @tasks where parent_id = :id order by id")
        .verifyWith(
            "claim|claim|claim",
            t ->
                t.countOk("claim") == 2
                    && t.queryLong(
                            "select count(distinct picker) from @tasks where parent_id = :id")
                        == 2);
  }

  private static void addCheckConstraint(Catalog catalog) {
    catalog
        .addFlow("checkconstraint", "A CHECK constraint rejects an oversell")
        .seedTable("stock", "quantity int default 1 check (quantity >= 0)")
        .onCommand(
            "buy",
            c -> {
              c.require(c.selectLong("stock", "quantity") > 0, "sold out");
              c.simulateWork();
              try {
                c.update("update @stock set quantity = quantity - 1 where id = :id");
              } catch (SQLException e) {
                c.require(!"23514".equals(e.getSQLState()), "sold out");
                throw e;
              }
            })
        .showRows("select quantity from @stock where id = :id")
        .verifyWith("buy|buy", t -> t.countOk("buy") == 1);
  }

  private static void addHoldExpiry(Catalog catalog) {
    catalog
        .addFlow("holdexpiry", "ZREM decides between expiry and confirmation of a hold")
        .onCommand("create", c -> c.redis.zadd(c.toKey("holds"), 1, "hold1"))
        .onCommand(
            "expire",
            c -> {
              for (String hold :
                  c.redis.zrangeByScore(c.toKey("holds"), 0, System.currentTimeMillis())) {
                c.simulateWork();
                if (c.redis.zrem(c.toKey("holds"), hold) == 1) {
                  c.incrementBy("available", 1);
                }
              }
            })
        .onCommand(
            "confirm",
            c -> {
              c.require(c.redis.zrem(c.toKey("holds"), "hold1") == 1, "expired");
              c.incrementBy("sold", 1);
            })
        .showKeys("available", "sold")
        .verifyWith(
            "expire|expire|confirm+55", t -> t.getLong("available") + t.getLong("sold") == 1);
  }

  private static void addLowStock(Catalog catalog) {
    catalog
        .addFlow("lowstock", "SETNX deduplicates a low-stock alert")
        .seedKey("stock", 5)
        .onCommand(
            "sell",
            c -> {
              c.incrementBy("stock", -1);
              c.simulateWork();
              long remaining = c.getLong("stock");
              if (remaining < 5 && c.setIfAbsent("alerted", "1", 3600)) {
                c.redis.rpush(c.toKey("alerts"), "remaining: " + remaining);
              }
            })
        .onGet("alerts", c -> c.redis.lrange(c.toKey("alerts"), 0, -1))
        .verifyWith(
            "sell|sell", t -> t.redis.llen(t.toKey("alerts")) == 1 && t.getLong("stock") == 3);
  }

  private static void addMovements(Catalog catalog) {
    catalog
        .addFlow("movements", "Stock is the sum of an append-only table")
        .addChildTable("entries", "delta bigint")
        .onPost(
            "receive",
            c -> {
              c.update("insert into @entries (parent_id, delta) values (:id, :amount)");
              c.simulateWork();
              return c.queryLong("select sum(delta) from @entries where parent_id = :id");
            })
        .showRows("select sum(delta) from @entries where parent_id = :id")
        .verifyWith(
            "receive:2|receive:5",
            t -> t.queryLong("select sum(delta) from @entries where parent_id = :id") == 7);
  }

  private static void addAvailability(Catalog catalog) {
    catalog
        .addFlow("availability", "A reconciler repairs the displayed copy of the stock")
        .seedTable("stock", "quantity int default 9, dirty boolean default false")
        .onCommand(
            "sell",
            c -> {
              long quantity =
                  c.queryLong(
                      "update @stock set quantity = quantity - :amount, dirty = true where id = :id returning quantity");
              if (c.amount > 1) {
                c.simulateWork();
              }
              c.setValue("display", quantity);
              c.enqueueMessage();
            })
        .addConsumer(
            c ->
                c.setValue(
                    "display",
                    c.queryLong(
                        "update @stock set dirty = false where id = :id returning quantity")))
        .inService(Service.STOREFRONT)
        .showKeys("display")
        .verifyWith("sell:2|sell:1+20", t -> t.getLong("display") == 6);
  }

  private static void addSupplierFeed(Catalog catalog) {
    catalog
        .addFlow("supplierfeed", "An upsert ignores older feed sequence numbers")
        .addTable("offers", "sequence bigint, quantity bigint")
        .onSql(
            "ingest",
            "insert into @offers values (:id, :amount, :amount * 10) on conflict (id) do update set sequence = excluded.sequence, quantity = excluded.quantity where @offers.sequence < excluded.sequence")
        .showRows("select * from @offers where id = :id")
        .verifyWith("ingest:3|ingest:2|ingest:1", t -> t.selectLong("offers", "quantity") == 30);
  }

  private static void addRebalance(Catalog catalog) {
    catalog
        .addFlow("rebalance", "A transfer locks both warehouses in key order")
        .addChildTable("bins", "site int, units int")
        .onSql(
            "create", "insert into @bins (parent_id, site, units) values (:id, 1, 5), (:id, 2, 5)")
        .onCommand(
            "move",
            c ->
                c.runTransaction(
                    () -> {
                      for (var row :
                          c.queryRows(
                              "select id, site, units from @bins where parent_id = :id order by id for update")) {
                        c.update(
                            "update @bins set units = ? where id = ?",
                            (int) row.get("units") + ((int) row.get("site") == c.amount ? 1 : -1),
                            row.get("id"));
                      }
                    }))
        .showRows("select site, units from @bins where parent_id = :id order by site")
        .verifyWith(
            "move:1|move:2|page",
            t ->
                t.queryLong("select count(*) from @bins where parent_id = :id and units = 5") == 2);
  }

  private static void addReplenish(Catalog catalog) {
    catalog
        .addFlow("replenish", "A unique key allows one open purchase order")
        .addChildTable(
            "purchases", "is_open boolean default true, units bigint, unique (parent_id, is_open)")
        .onCommand(
            "reorder",
            c -> {
              if (c.queryLong("select count(*) from @purchases where parent_id = :id and is_open")
                  == 0) {
                c.simulateWork();
                c.update(
                    "insert into @purchases (parent_id, units) values (:id, :amount) on conflict do nothing");
              }
            })
        .showRows("select units from @purchases where parent_id = :id")
        .verifyWith("reorder:50|reorder:50", t -> t.countRows("purchases") == 1);
  }
}
