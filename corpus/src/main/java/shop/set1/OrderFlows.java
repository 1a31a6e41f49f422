package shop.set1;

import java.util.List;
import shop.Catalog;
import shop.Context;
import shop.Service;

/** Correct order processing, outboxes and sagas. */
final class OrderFlows {
  private OrderFlows() {}

  static void registerFlows(Catalog catalog) {
    addTransitions(catalog);
    addOrderEdit(catalog);
    addOutbox(catalog);
    addRelay(catalog);
    addRedelivery(catalog);
    addCheckoutSaga(catalog);
    addSagaJoin(catalog);
    addCountdown(catalog);
    addOrderNumbers(catalog);
    addTracking(catalog);
    addLineTotals(catalog);
    addReviews(catalog);
    addHistory(catalog);
    addNotes(catalog);
    addCarrier(catalog);
    addArchive(catalog);
    addPrintQueue(catalog);
    addDailySales(catalog);
    addDraftCleanup(catalog);
    addPromoBudget(catalog);
  }

  private static void addTransitions(Catalog catalog) {
    catalog
        .addFlow("transitions", "Conditional transitions decide between shipment and cancellation")
        .seedTable("orders", "status text default 'paid'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "ship",
            c -> {
              c.require("paid".equals(c.selectStatus("orders")), "not paid");
              c.simulateWork();
              c.require(c.compareAndSetStatus("orders", "paid", "shipped"), "not paid");
            })
        .onCommand(
            "cancel",
            c -> c.require(c.compareAndSetStatus("orders", "paid", "cancelled"), "too late"))
        .verifyWith("ship|cancel+30", t -> t.countOk("ship") + t.countOk("cancel") == 1);
  }

  private static void addOrderEdit(Catalog catalog) {
    catalog
        .addFlow("orderedit", "A version column rejects a conflicting edit")
        .seedTable("orders", "total bigint default 100, version int default 0")
        .onCommand(
            "amend",
            c -> {
              var row = c.queryRows("select * from @orders where id = :id").get(0);
              c.simulateWork();
              c.require(
                  c.update(
                          "update @orders set total = ?, version = version + 1 where id = :id and version = ?",
                          (long) row.get("total") + c.amount,
                          row.get("version"))
                      == 1,
                  "version conflict");
            })
        .showRows("select * from @orders where id = :id")
        .verifyWith(
            "amend:5|amend:5",
            t -> t.selectLong("orders", "total") == 100 + 5 * t.countOk("amend"));
  }

  private static void addOutbox(Catalog catalog) {
    catalog
        .addFlow("outbox", "A job relays a transactional outbox to another service")
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .addChildTable("events", "sent boolean default false")
        .onCommand(
            "submit",
            c ->
                c.runTransaction(
                    () -> {
                      if (c.compareAndSetStatus("orders", "new", "submitted")) {
                        c.update("insert into @events (parent_id) values (:id)");
                      }
                    }))
        .addJob(
            c ->
                c.runTransaction(
                    () -> {
                      for (var row :
                          c.queryRows(
                              "select id, parent_id from @events where not sent for update skip locked")) {
                        new Context(
                                c.flow, new Context.Input((long) row.get("parent_id"), c.user, 1))
                            .enqueueMessage();
                        c.update("update @events set sent = true where id = ?", row.get("id"));
                      }
                    }))
        .inService(Service.INVENTORY)
        .addConsumer(c -> c.incrementBy("deliveries", 1))
        .showKeys("deliveries")
        .verifyWith("submit|submit", t -> t.getLong("deliveries") == 1);
  }

  private static void addRelay(Catalog catalog) {
    catalog
        .addFlow("relay", "Overlapping relays deliver at least once to a deduplicating receiver")
        .seedTable("orders", "status text default 'unsent'")
        .showRows("select status from @orders where id = :id")
        .addTable("inbox", "received_at bigint")
        .addChildTable("parcels", "carrier text")
        .onCommand(
            "relay",
            c -> {
              if ("unsent".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                if (c.callService("receive")) {
                  c.update("update @orders set status = 'sent' where id = :id");
                }
              }
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "receive",
            c ->
                c.runTransaction(
                    () -> {
                      if (c.update(
                              "insert into @inbox values (:id, ?) on conflict do nothing",
                              System.currentTimeMillis())
                          == 1) {
                        c.update("insert into @parcels (parent_id, carrier) values (:id, 'post')");
                      }
                    }))
        .onGet("parcels", c -> c.countRows("parcels"))
        .verifyWith("relay|relay", t -> t.countRows("parcels") == 1);
  }

  private static void addRedelivery(Catalog catalog) {
    catalog
        .addFlow("redelivery", "Duplicate queue messages reach an idempotent consumer")
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "dispatch",
            c -> {
              if ("new".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.enqueueMessage();
                c.update("update @orders set status = 'queued' where id = :id");
              }
            })
        .inService(Service.INVENTORY)
        .addConsumer(
            c -> {
              if (c.setIfAbsent("handled", "1", 86400)) {
                c.incrementBy("labels", 1);
              }
            })
        .showKeys("labels")
        .verifyWith("dispatch|dispatch", t -> t.getLong("labels") == 1);
  }

  private static void addCheckoutSaga(Catalog catalog) {
    catalog
        .addFlow("checkoutsaga", "A declined payment releases its reservation")
        .onCommand(
            "checkout",
            c -> {
              c.require(c.callService("reserve"), "sold out");
              boolean paid = c.callGateway("charges", c.amount, c.user);
              if (!paid) {
                c.callService("release");
              }
              c.require(paid, "declined");
            })
        .inService(Service.INVENTORY)
        .seedTable("stock", "quantity bigint default 2")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "reserve",
            c ->
                c.require(
                    c.update(
                            "update @stock set quantity = quantity - 1 where id = :id and quantity > 0")
                        == 1,
                    "sold out"))
        .onSql("release", "update @stock set quantity = quantity + 1 where id = :id")
        .verifyWith(
            "checkout:9999|checkout:100|checkout:100",
            t -> t.selectLong("stock", "quantity") + t.sumGateway("charges") / 100 == 2);
  }

  private static void addSagaJoin(Catalog catalog) {
    catalog
        .addFlow("sagajoin", "Each step sets its flag and then tries the single completion")
        .seedTable("orders", "status text default 'open'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "report",
            c -> {
              c.redis.sadd(c.toKey("steps"), "step" + c.amount);
              c.simulateWork();
              if (c.redis.scard(c.toKey("steps")) == 2
                  && c.compareAndSetStatus("orders", "open", "ready")) {
                c.incrementBy("shipments", 1);
              }
            })
        .showKeys("shipments")
        .verifyWith("report:1|report:2", t -> t.getLong("shipments") == 1);
  }

  private static void addCountdown(Catalog catalog) {
    catalog
        .addFlow("countdown", "The last delivered parcel completes the order")
        .seedKey("remaining", 3)
        .onCommand(
            "deliver",
            c -> {
              if (c.incrementBy("remaining", -1) == 0) {
                c.redis.rpush(c.toKey("timeline"), "completed by " + c.user);
              }
            })
        .onGet("timeline", c -> c.redis.lrange(c.toKey("timeline"), 0, -1))
        .verifyWith("deliver|deliver|deliver", t -> t.redis.llen(t.toKey("timeline")) == 1);
  }

  private static void addOrderNumbers(Catalog catalog) {
    catalog
        .addFlow("ordernumbers", "INCR allocates order numbers")
        .addChildTable("orders", "number bigint, customer text")
        .onPost(
            "submit",
            c -> {
              long number = c.incrementBy("sequence", 1);
              c.simulateWork();
              c.update(
                  "insert into @orders (parent_id, number, customer) values (:id, ?, :user)",
                  number);
              return number;
            })
        .showRows("select number, customer from @orders where parent_id = :id order by id")
        .verifyWith("submit|submit", t -> t.countDistinct("submit") == 2);
  }

  private static void addTracking(Catalog catalog) {
    catalog
        .addFlow("tracking", "A losing request discards its tracking number; gaps are allowed")
        .seedTable("parcels", "number bigint")
        .onPost(
            "label",
            c -> {
              if (c.selectLong("parcels", "number") == 0) {
                long number = c.redis.incr("tracking:sequence");
                c.simulateWork();
                c.update(
                    "update @parcels set number = ? where id = :id and number is null", number);
              }
              return c.selectLong("parcels", "number");
            })
        .showRows("select number from @parcels where id = :id")
        .verifyWith("label|label", t -> t.countDistinct("label") == 1);
  }

  private static void addLineTotals(Catalog catalog) {
    catalog
        .addFlow("linetotals", "A total is recomputed under the order's row lock")
        .seedTable("orders", "total bigint default 0")
        .addChildTable("lines", "cents bigint")
        .onCommand(
            "add",
            c ->
                c.runTransaction(
                    () -> {
                      c.queryLong("select id from @orders where id = :id for update");
                      c.update("insert into @lines (parent_id, cents) values (:id, :amount)");
                      c.update(
                          "update @orders set total = ? where id = :id",
                          c.queryLong("select sum(cents) from @lines where parent_id = :id"));
                    }))
        .showRows("select total from @orders where id = :id")
        .verifyWith("add:10|add:25|page", t -> t.selectLong("orders", "total") == 35);
  }

  private static void addReviews(Catalog catalog) {
    catalog
        .addFlow("reviews", "A review and its aggregate are written in one transaction")
        .seedTable("products", "stars bigint default 0, votes int default 0")
        .addChildTable("entries", "stars bigint")
        .onSql(
            "rate",
            "insert into @entries (parent_id, stars) values (:id, :amount)",
            "update @products set stars = stars + :amount, votes = votes + 1 where id = :id")
        .showRows("select stars, votes from @products where id = :id")
        .verifyWith("rate:4|rate:5|page", t -> t.selectLong("products", "stars") == 9);
  }

  private static void addHistory(Catalog catalog) {
    catalog
        .addFlow("history", "An audit trail records old and new values under a row lock")
        .seedTable("orders", "priority bigint default 0")
        .addChildTable("audit", "old_value bigint, new_value bigint")
        .onCommand(
            "prioritize",
            c ->
                c.runTransaction(
                    () -> {
                      long previous =
                          c.queryLong("select priority from @orders where id = :id for update");
                      c.update("update @orders set priority = :amount where id = :id");
                      c.update(
                          "insert into @audit (parent_id, old_value, new_value) values (:id, ?, :amount)",
                          previous);
                    }))
        .showRows("select old_value, new_value from @audit where parent_id = :id order by id")
        .verifyWith(
            "prioritize:2|prioritize:5",
            t ->
                t.queryLong("select sum(new_value - old_value) from @audit where parent_id = :id")
                    == t.selectLong("orders", "priority"));
  }

  private static void addNotes(Catalog catalog) {
    catalog
        .addFlow("notes", "Support notes append and update a modification time")
        .seedTable("tickets", "updated_at bigint")
        .onCommand(
            "comment",
            c -> {
              c.require(c.selectLong("tickets", "id") > 0, "unknown ticket");
              c.redis.rpush(c.toKey("comments"), c.user);
              c.simulateWork();
              c.update(
                  "update @tickets set updated_at = greatest(updated_at, ?) where id = :id",
                  System.currentTimeMillis());
            })
        .onGet(
            "thread",
            c ->
                List.of(
                    c.selectLong("tickets", "updated_at"),
                    c.redis.lrange(c.toKey("comments"), 0, -1)))
        .verifyWith("comment|comment|thread", t -> t.redis.llen(t.toKey("comments")) == 2);
  }

  private static void addCarrier(Catalog catalog) {
    catalog
        .addFlow("carrier", "Out-of-order carrier events only advance the stage")
        .seedTable("parcels", "stage bigint default 0")
        .onCommand(
            "event",
            c -> {
              if (c.selectLong("parcels", "stage") < c.amount) {
                c.simulateWork();
                c.update("update @parcels set stage = :amount where id = :id and stage < :amount");
              }
            })
        .showRows("select stage from @parcels where id = :id")
        .verifyWith("event:3|event:2+15", t -> t.selectLong("parcels", "stage") == 3);
  }

  private static void addArchive(Catalog catalog) {
    catalog
        .addFlow("archive", "Archiving copies idempotently before it deletes")
        .seedTable("orders", "total bigint default 70")
        .addTable("closed", "total bigint")
        .onCommand(
            "archive",
            c -> {
              long total = c.selectLong("orders", "total");
              if (total > 0) {
                c.simulateWork();
                c.update("insert into @closed values (:id, ?) on conflict do nothing", total);
                c.update("delete from @orders where id = :id");
              }
            })
        .onGet(
            "page",
            c -> {
              long total = c.selectLong("orders", "total");
              return total > 0 ? total : c.selectLong("closed", "total");
            })
        .verifyWith(
            "archive|archive|page+60",
            t -> t.selectLong("closed", "total") == 70 && t.countDistinct("page") == 1);
  }

  private static void addPrintQueue(Catalog catalog) {
    catalog
        .addFlow("printqueue", "Workers move jobs to a processing list and acknowledge them")
        .onCommand("create", c -> c.redis.rpush(c.toKey("waiting"), "slip1", "slip2"))
        .onCommand(
            "work",
            c -> {
              String job = c.redis.rpoplpush(c.toKey("waiting"), c.toKey("processing"));
              if (job != null) {
                c.simulateWork();
                c.redis.hincrBy(c.toKey("printed"), job, 1);
                c.redis.lrem(c.toKey("processing"), 1, job);
              }
            })
        .onGet(
            "depth",
            c -> List.of(c.redis.llen(c.toKey("waiting")), c.redis.llen(c.toKey("processing"))))
        .showHash("printed")
        .verifyWith(
            "work|work|work|depth",
            t -> t.getField("printed", "slip1") == 1 && t.getField("printed", "slip2") == 1);
  }

  private static void addDailySales(Catalog catalog) {
    catalog
        .addFlow("dailysales", "An upsert accumulates revenue")
        .addTable("revenue", "cents bigint")
        .onSql(
            "record",
            "insert into @revenue values (:id, :amount) on conflict (id) do update set cents = @revenue.cents + excluded.cents")
        .showRows("select sum(cents) from @revenue")
        .verifyWith("record:30|record:45|page", t -> t.selectLong("revenue", "cents") == 75);
  }

  private static void addDraftCleanup(Catalog catalog) {
    catalog
        .addFlow("draftcleanup", "A cleanup repeats its condition in the DELETE")
        .seedTable("orders", "status text default 'idle'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "clean",
            c -> {
              if ("idle".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.update("delete from @orders where id = :id and status = 'idle'");
              }
            })
        .onCommand(
            "resume", c -> c.require(c.compareAndSetStatus("orders", "idle", "active"), "expired"))
        .verifyWith(
            "clean|resume+20", t -> t.selectLong("orders", "count(*)") == t.countOk("resume"));
  }

  private static void addPromoBudget(Catalog catalog) {
    catalog
        .addFlow(
            "promobudget", "A transaction rolls back a redemption when the budget is exhausted")
        .seedTable("promotions", "used int default 0")
        .addChildTable("redemptions", "customer text")
        .onCommand(
            "redeem",
            c ->
                c.runTransaction(
                    () -> {
                      c.update(
                          "insert into @redemptions (parent_id, customer) values (:id, :user)");
                      c.simulateWork();
                      c.require(
                          c.queryLong(
                                  "update @promotions set used = used + 1 where id = :id returning used")
                              <= 2,
                          "exhausted");
                    }))
        .onGet("usage", c -> c.countRows("redemptions"))
        .verifyWith("redeem|redeem|redeem", t -> t.countRows("redemptions") == 2);
  }
}
