package shop.set4;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.requireStatus;
import static shop.Operations.requireTransition;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.Tasks.callInParallel;
import static shop.Tasks.callWithRetry;
import static shop.Tasks.startTask;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import redis.clients.jedis.params.ZAddParams;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct consumers, jobs and asynchronous tasks. */
final class AsyncFlows {
  private static final Executor METER_EXECUTOR = Executors.newSingleThreadExecutor();

  private AsyncFlows() {}

  static void registerFlows(Catalog catalog) {
    addMileageRelay(catalog);
    addSimLifecycle(catalog);
    addSolarCredits(catalog);
    addTruffleOrders(catalog);
    addFramingOrder(catalog);
    addLensOrder(catalog);
    addKitchenQuote(catalog);
    addScholarship(catalog);
    addTaxiFare(catalog);
    addNewspaperRoute(catalog);
    addBatteryBonus(catalog);
    addDormancyFee(catalog);
    addPawnForfeit(catalog);
    addFlightStatus(catalog);
    addDoorAccessLog(catalog);
    addApartmentIndex(catalog);
    addSchoolMeals(catalog);
    addSeedSample(catalog);
    addWaterMeter(catalog);
    addClaimPipeline(catalog);
    addWarrantyRelay(catalog);
  }

  private static void addMileageRelay(Catalog catalog) {
    catalog
        .addFlow(
            "mileagerelay",
            "Two relays count their attempts on one outbox row, and the receiver deduplicates")
        .addEntity(
            "outbox",
            "status text default 'pending', attempts bigint default 0, cents bigint default 1840")
        .onCommand(
            "relay",
            c -> {
              Document row = c.selectRow("outbox");
              if (row.hasStatus("pending") && row.getLong("attempts") < 25) {
                updateRow(c, "outbox", "attempts = attempts + 1");
                sendAmount(c, "receive", row.getLong("cents"));
                updateRow(c, "outbox", "status = 'sent'");
              }
            })
        .inService(Service.BILLING)
        .addRecordTable("expenses", "unique (parent_id, kind)")
        .onCommand(
            "receive",
            c -> {
              c.simulateWork();
              c.insertRecord("expenses", "mileage", c.amount);
            })
        .onCommand("reimburse", c -> callGatewayOnce(c, "payouts", c.sumRecords("expenses")))
        .verifyWith("relay | relay; reimburse", t -> t.sumGateway("payouts") == 1840);
  }

  private static void addSimLifecycle(Catalog catalog) {
    catalog
        .addFlow(
            "simlifecycle", "A consumer's worker pool applies events under a revision condition")
        .addEntity("lines", "status text default 'pending', revision bigint default 0")
        .onCommand("publish", Context::enqueueMessage)
        .inService(Service.BILLING)
        .addConsumer(
            message ->
                startTask(
                    message,
                    c -> {
                      if (c.amount > c.selectLong("lines", "revision")) {
                        if (c.amount == 1) {
                          Thread.sleep(150);
                        }
                        c.update(
                            "update @lines set status = ?, revision = :amount where id = :id and revision < :amount",
                            c.amount == 1 ? "provisioning" : "active");
                      }
                    }))
        .onCommand(
            "topup",
            c -> {
              requireStatus(c, "lines", "active");
              chargeCard(c, 1000);
            })
        .verifyWith(
            "publish:1; publish:2; topup+900", t -> t.selectStatus("lines").equals("active"));
  }

  private static void addSolarCredits(Catalog catalog) {
    catalog
        .addFlow(
            "solarcredits", "One consumer performs every read-modify-write of a producer's credit")
        .inService(Service.STOREFRONT)
        .onCommand("report", Context::enqueueMessage)
        .inService(Service.INVENTORY)
        .showDocument("credit")
        .addConsumer(
            c -> {
              Document credit = c.loadDocument("credit");
              c.simulateWork();
              c.saveDocument(
                  "credit",
                  credit.incrementField("cents", c.amount * 8).incrementField("readingCount", 1));
            })
        .inService(Service.BILLING)
        .onCommand(
            "settle",
            c -> {
              Document credit = c.fetchDocument("credit");
              c.require(credit.getLong("readingCount") == 3, "readings_missing");
              callGatewayOnce(c, "payouts", credit.getLong("cents"));
            })
        .verifyWith(
            "report:10 | report:20 | report:30; settle+900",
            t -> t.loadDocument("credit").getLong("cents") == 480);
  }

  private static void addTruffleOrders(Catalog catalog) {
    catalog
        .addFlow(
            "truffleorders",
            "Consumers in two services compete atomically for the last unit of queued orders")
        .inService(Service.STOREFRONT)
        .addEntity("stock", "units bigint default 1")
        .addRecordTable("outcomes")
        .onPost(
            "order",
            c -> {
              c.enqueueMessage();
              return Reply.accepted("status", "queued");
            })
        .inService(Service.INVENTORY)
        .addConsumer(AsyncFlows::allocateTruffle)
        .inService(Service.ORDERS)
        .addConsumer(AsyncFlows::allocateTruffle)
        .verifyWith(
            "order:7600 | order:7600",
            t -> t.countRows("outcomes") == 2 && t.sumGateway("charges") == 7600);
  }

  private static void allocateTruffle(Context context) throws Exception {
    boolean available = context.selectLong("stock", "units") > 0;
    Thread.sleep(400);
    boolean allocated =
        available
            && context.update("update @stock set units = units - 1 where id = :id and units > 0")
                == 1;
    if (allocated) {
      chargeCard(context, context.amount);
    }
    context.insertRecord("outcomes", allocated ? "allocated" : "sold_out", context.amount);
  }

  private static void addFramingOrder(Catalog catalog) {
    catalog
        .addFlow(
            "framingorder",
            "A message is published after its row commits, while the request continues with another column")
        .addTable("orders", "status text, receipt_sent boolean default false")
        .showRows("select * from @orders where id = :id")
        .onCommand(
            "order",
            c -> {
              c.runTransaction(
                  () -> c.update("insert into @orders (id, status) values (:id, 'paid')"));
              c.enqueueMessage();
              Thread.sleep(400);
              updateRow(c, "orders", "receipt_sent = true");
            })
        .inService(Service.INVENTORY)
        .addConsumer(
            c -> {
              if (c.selectRow("orders").hasStatus("paid")) {
                callGatewayOnce(c, "payouts", 2200);
                updateRow(c, "orders", "status = 'framed'");
              }
            })
        .verifyWith("order", t -> "framed".equals(t.selectStatus("orders")));
  }

  private static void addLensOrder(Catalog catalog) {
    catalog
        .addFlow("lensorder", "A consumer requeues a message whose row has not committed yet")
        .addTable("orders", "status text")
        .showRows("select * from @orders where id = :id")
        .showKeys("retries")
        .onTransaction(
            "order",
            c -> {
              c.update("insert into @orders values (:id, 'paid')");
              c.enqueueMessage();
              Thread.sleep(400);
              return Reply.created("status", "paid");
            })
        .inService(Service.STOREFRONT)
        .addConsumer(
            c -> {
              if (c.selectRow("orders").isEmpty()) {
                c.incrementBy("retries", 1);
                Thread.sleep(200);
                c.enqueueMessage();
              } else if (c.compareAndSetStatus("orders", "paid", "ground")) {
                sendPayout(c, 3300);
              }
            })
        .verifyWith("order", t -> t.sumGateway("payouts") == 3300);
  }

  private static void addKitchenQuote(Catalog catalog) {
    catalog
        .addFlow(
            "kitchenquote", "Parallel calls read a whole quote and each write their own hash field")
        .onCommand("create", c -> c.redis.hset(c.toKey("quote"), "cabinets", "5000"))
        .showHash("quote")
        .onCommand("price", c -> callInParallel(c, "delivery", "assembly"))
        .inService(Service.INVENTORY)
        .onCommand("delivery", c -> addPercentage(c, "delivery", 4))
        .inService(Service.BILLING)
        .onCommand("assembly", c -> addPercentage(c, "assembly", 10))
        .onCommand(
            "accept",
            c ->
                callGatewayOnce(
                    c,
                    "charges",
                    c.redis.hvals(c.toKey("quote")).stream().mapToLong(Long::parseLong).sum()))
        .verifyWith("price; accept", t -> t.sumGateway("charges") == 5700);
  }

  private static void addPercentage(Context context, String field, long percent) throws Exception {
    long base = Long.parseLong(context.redis.hgetAll(context.toKey("quote")).get("cabinets"));
    context.simulateWork();
    context.redis.hset(context.toKey("quote"), field, "" + base * percent / 100);
  }

  private static void addScholarship(Catalog catalog) {
    catalog
        .addFlow(
            "scholarship", "A retry after a timeout fails the status claim of its first attempt")
        .inService(Service.BILLING)
        .addEntity("awards", "status text default 'approved'")
        .onCommand(
            "disburse",
            c -> {
              requireTransition(c, "awards", "approved", "paying");
              Thread.sleep(200);
              sendPayout(c, 6000);
              updateRow(c, "awards", "status = 'paid'");
            })
        .inService(Service.STOREFRONT)
        .onCommand("request", Context::enqueueMessage)
        .addConsumer(c -> callWithRetry(c, "disburse", 80))
        .verifyWith(
            "request",
            t -> t.selectStatus("awards").equals("paid") && t.sumGateway("payouts") == 6000);
  }

  private static void addTaxiFare(Catalog catalog) {
    catalog
        .addFlow("taxifare", "A retry overlaps its first attempt, and both use one idempotency key")
        .inService(Service.BILLING)
        .addEntity("rides", "status text default 'ended'")
        .addRecordTable("attempts")
        .onCommand(
            "capture",
            c -> {
              if (c.selectRow("rides").hasStatus("ended")) {
                Thread.sleep(200);
                callGatewayOnce(c, "charges", c.amount);
                c.insertRecord("attempts", "http_200", c.amount);
                updateRow(c, "rides", "status = 'paid'");
              }
            })
        .inService(Service.STOREFRONT)
        .onCommand("finish", c -> callWithRetry(c, "capture", 80))
        .verifyWith("finish:2750", t -> t.sumGateway("charges") == 2750);
  }

  private static void addNewspaperRoute(Catalog catalog) {
    catalog
        .addFlow(
            "newspaperroute",
            "Geocoding after the response writes only its column while the client pauses the plan")
        .inService(Service.STOREFRONT)
        .addEntity("plans", "status text default 'active', postcode bigint, zone bigint")
        .onPost(
            "relocate",
            c -> {
              updateRow(c, "plans", "postcode = :amount");
              startTask(
                  c,
                  worker -> {
                    long postcode = worker.selectRow("plans").getLong("postcode");
                    Thread.sleep(120);
                    worker.update(
                        "update @plans set zone = ?, updated_at = now() where id = :id and postcode = ?",
                        postcode / 1000,
                        postcode);
                  });
              return Reply.accepted("postcode", c.amount);
            })
        .onSql("pause", "update @plans set status = 'paused', updated_at = now() where id = :id")
        .inService(Service.BILLING)
        .onCommand(
            "renew",
            c -> {
              requireStatus(c, "plans", "active");
              chargeCard(c, 2400);
            })
        .verifyWith("relocate:20095; pause; renew+250", t -> t.sumGateway("charges") == 0);
  }

  private static void addBatteryBonus(Catalog catalog) {
    catalog
        .addFlow(
            "batterybonus",
            "Consumers in two services use the result of ZADD NX to credit a duplicate message once")
        .inService(Service.STOREFRONT)
        .onCommand("scan", Context::enqueueMessage)
        .showKeys("credit")
        .addConsumer(AsyncFlows::creditBattery)
        .inService(Service.ORDERS)
        .addConsumer(AsyncFlows::creditBattery)
        .inService(Service.BILLING)
        .onCommand(
            "cashout",
            c -> {
              long cents = Context.parseLong(c.redis.getDel(c.toKey("credit")));
              c.require(cents > 0, "no_credit");
              sendPayout(c, cents);
            })
        .verifyWith(
            "scan:9031; scan:9031; cashout+1100",
            t -> t.sumGateway("payouts") + t.getLong("credit") == 750);
  }

  private static void creditBattery(Context context) throws Exception {
    if (context.redis.zadd(
            context.toKey("serials"),
            System.currentTimeMillis(),
            "" + context.amount,
            ZAddParams.zAddParams().nx())
        == 1) {
      Thread.sleep(400);
      context.incrementBy("credit", 750);
    }
  }

  private static void addDormancyFee(Catalog catalog) {
    catalog
        .addFlow(
            "dormancyfee",
            "A fee job rechecks under a row lock whether the account is still dormant")
        .addEntity("accounts", "balance bigint default 4000, status text default 'active'")
        .addRecordTable("fees")
        .onSql("flag", "update @accounts set status = 'dormant' where id = :id")
        .addBatchJob(
            "select id from @accounts where status = 'dormant'",
            c -> {
              Thread.sleep(500);
              c.runTransaction(
                  () -> {
                    Document account = c.lockRow("accounts");
                    if (account.hasStatus("dormant")) {
                      updateRow(
                          c,
                          "accounts",
                          "balance = ?, status = 'charged'",
                          account.getLong("balance") - 200);
                      c.insertRecord("fees", "dormancy", 200);
                    }
                  });
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "deposit",
            c -> {
              chargeCard(c, c.amount);
              updateRow(c, "accounts", "balance = balance + :amount, status = 'active'");
            })
        .verifyWith(
            "flag; deposit:1000+550",
            t -> t.selectLong("accounts", "balance") + t.sumRecords("fees") == 5000);
  }

  private static void addPawnForfeit(Catalog catalog) {
    catalog
        .addFlow(
            "pawnforfeit", "A forfeiture job and a redemption compete through a versioned update")
        .addEntity("pledges", "status text default 'held', version bigint default 0")
        .onSql(
            "lapse", "update @pledges set status = 'overdue', version = version + 1 where id = :id")
        .inService(Service.STOREFRONT)
        .addBatchJob(
            "select id from @pledges where status = 'overdue'",
            c -> {
              Document pledge = c.selectRow("pledges");
              Thread.sleep(400);
              if (pledge.hasStatus("overdue")
                  && c.update(
                          "update @pledges set status = 'forfeited', version = version + 1 where id = :id and version = ?",
                          pledge.getLong("version"))
                      == 1) {
                sendPayout(c, 5000);
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "redeem",
            c -> {
              c.require(
                  c.update(
                          "update @pledges set status = 'redeemed', version = version + 1 where id = :id and status in ('held', 'overdue')")
                      == 1,
                  410,
                  "forfeited");
              chargeCard(c, 5000);
            })
        .verifyWith(
            "lapse; redeem+550", t -> t.sumGateway("charges") + t.sumGateway("payouts") == 5000);
  }

  private static void addFlightStatus(Catalog catalog) {
    catalog
        .addFlow(
            "flightstatus",
            "Webhooks arrive in reverse without overlap, and WATCH protects the version comparison")
        .addDocument("flight", "status", "scheduled", "version", 1)
        .onCommand("delayed", c -> applyFlightEvent(c, "delayed"))
        .onCommand("cancelled", c -> applyFlightEvent(c, "cancelled"))
        .inService(Service.BILLING)
        .onCommand(
            "refund",
            c -> {
              c.require(c.fetchDocument("flight").hasStatus("cancelled"), "not_cancelled");
              callGatewayOnce(c, "refunds", 8200);
            })
        .verifyWith("cancelled:3; delayed:2; refund", t -> t.sumGateway("refunds") == 8200);
  }

  private static void applyFlightEvent(Context context, String status) throws Exception {
    context.updateDocument(
        "flight",
        flight -> {
          if (flight.getLong("version") < context.amount) {
            flight.set("status", status).set("version", context.amount);
          }
        });
  }

  private static void addDoorAccessLog(Catalog catalog) {
    catalog
        .addFlow("dooraccesslog", "Consumers append audit entries in either order")
        .inService(Service.STOREFRONT)
        .onCommand("swipe", Context::enqueueMessage)
        .inService(Service.INVENTORY)
        .addConsumer(
            message ->
                startTask(
                    message,
                    c -> {
                      c.simulateWork();
                      c.redis.rpush(
                          c.toKey("log"), Document.of("badge", c.user, "door", c.amount).toJson());
                    }))
        .onGet("log", c -> Reply.page(c.redis.lrange(c.toKey("log"), 0, -1)))
        .verifyWith("swipe:4 | swipe:9", t -> t.redis.llen(t.toKey("log")) == 2);
  }

  private static void addApartmentIndex(Catalog catalog) {
    catalog
        .addFlow(
            "apartmentindex",
            "A job repairs a search index after unordered dual writes, and booking charges the SQL price")
        .addEntity("flats", "cents bigint default 6000")
        .onCommand(
            "reprice",
            c -> {
              updateRow(c, "flats", "cents = :amount");
              Thread.sleep(120);
              c.setValue("index", c.amount);
            })
        .inService(Service.BILLING)
        .onCommand(
            "discount",
            c -> {
              updateRow(c, "flats", "cents = :amount");
              c.setValue("index", c.amount);
            })
        .onCommand("book", c -> chargeCard(c, c.selectLong("flats", "cents")))
        .inService(Service.STOREFRONT)
        .showKeys("index")
        .addBatchJob(
            "select id from @flats",
            c -> {
              long cents = c.selectLong("flats", "cents");
              if (c.getLong("index") != cents) {
                c.setValue("index", cents);
              }
            })
        .verifyWith(
            "reprice:7000 | discount:5500+40; book",
            t -> t.getLong("index") == t.sumGateway("charges"));
  }

  private static void addSchoolMeals(Catalog catalog) {
    catalog
        .addFlow("schoolmeals", "A job subtracts only the changes that its recount included")
        .addEntity("classes", "meals bigint default 0, pending bigint default 0")
        .addRecordTable("requests")
        .onSql(
            "request",
            "insert into @requests (parent_id, actor, amount) values (:id, :user, :amount)",
            "update @classes set pending = pending + 1 where id = :id")
        .addBatchJob(
            "select id from @classes where pending > 0",
            c -> {
              long pendingCount = c.selectLong("classes", "pending");
              long mealCount = c.sumRecords("requests");
              Thread.sleep(400);
              updateRow(c, "classes", "meals = ?, pending = pending - ?", mealCount, pendingCount);
            })
        .inService(Service.BILLING)
        .onCommand(
            "invoice",
            c -> {
              Document row = c.selectRow("classes");
              c.require(row.getLong("pending") == 0, "recount_pending");
              callGatewayOnce(c, "charges", row.getLong("meals") * 350);
            })
        .verifyWith(
            "request:4; request:2+500; invoice+1500", t -> t.selectLong("classes", "meals") == 6);
  }

  private static void addSeedSample(Catalog catalog) {
    catalog
        .addFlow(
            "seedsample",
            "A request's duplicate check is advisory, and its consumer decides with SADD")
        .inService(Service.STOREFRONT)
        .onPost(
            "request",
            c -> {
              if (!c.redis.sismember(c.toKey("farms"), "" + c.amount)) {
                c.enqueueMessage();
              }
              return Reply.accepted("status", "requested");
            })
        .inService(Service.INVENTORY)
        .addRecordTable("shipments")
        .addConsumer(
            c -> {
              if (c.redis.sadd(c.toKey("farms"), "" + c.amount) == 1) {
                sendPayout(c, 450);
                c.insertRecord("shipments", "sample", 1);
              }
            })
        .verifyWith(
            "request:61 | request:61+20; request:61+900",
            t -> t.countRows("shipments") == 1 && t.sumGateway("payouts") == 450);
  }

  private static void addWaterMeter(Catalog catalog) {
    catalog
        .addFlow(
            "watermeter", "A single-thread executor in one process serializes a prepaid balance")
        .inService(Service.INVENTORY)
        .seedKey("liters", 1000)
        .showKeys("liters")
        .onPost(
            "draw",
            c -> {
              var granted = new AtomicBoolean();
              startTask(
                      METER_EXECUTOR,
                      c,
                      worker -> {
                        long remaining = worker.getLong("liters") - worker.amount;
                        worker.simulateWork();
                        if (remaining >= 0) {
                          worker.setValue("liters", remaining);
                          granted.set(true);
                        }
                      })
                  .get();
              c.require(granted.get(), 402, "exhausted");
              return Reply.ok("liters", c.amount);
            })
        .verifyWith(
            "draw:400 | draw:400 | draw:400",
            t -> t.getLong("liters") == 200 && t.countOk("draw") == 2);
  }

  private static void addClaimPipeline(Catalog catalog) {
    catalog
        .addFlow(
            "claimpipeline", "Jobs in two services rewrite a claim in turn, ordered by its status")
        .addEntity("claims", "status text default 'draft', cents bigint default 0")
        .onSql(
            "file",
            "update @claims set status = 'filed', cents = :amount where id = :id and status = 'draft'")
        .inService(Service.INVENTORY)
        .addBatchJob(
            "select id from @claims where status = 'filed'",
            c -> {
              long cents = c.selectLong("claims", "cents");
              c.simulateWork();
              updateRow(c, "claims", "cents = ?, status = 'assessed'", cents - 500);
            })
        .inService(Service.BILLING)
        .addBatchJob(
            "select id from @claims where status = 'assessed'",
            c -> {
              callGatewayOnce(c, "payouts", c.selectLong("claims", "cents"));
              updateRow(c, "claims", "status = 'paid'");
            })
        .verifyWith("file:4200 | file:4200", t -> t.sumGateway("payouts") == 3700);
  }

  private static void addWarrantyRelay(Catalog catalog) {
    catalog
        .addFlow(
            "warrantyrelay",
            "An unmonitored relay polls an outbox and calls a service that rewrites the same document")
        .addDocument("device", "months", 0)
        .addRecordTable("outbox")
        .onCommand(
            "sell",
            c -> {
              c.saveDocument("device", c.loadDocument("device").incrementField("months", 24));
              c.insertRecord("outbox", "extension", 12);
              Thread.sleep(200);
            })
        .inService(Service.BILLING)
        .onCommand(
            "extend",
            c ->
                c.saveDocument(
                    "device", c.loadDocument("device").incrementField("months", c.amount)))
        .onCommand(
            "claim",
            c -> {
              c.require(c.fetchDocument("device").getLong("months") >= c.amount, 410, "expired");
              callGatewayOnce(c, "payouts", 4800);
            })
        .addClientWorkflow(
            "relay",
            c -> {
              for (int attempt = 0; attempt < 100 && c.countRows("outbox") == 0; attempt++) {
                Thread.sleep(30);
              }
              sendAmount(c, "extend", c.sumRecords("outbox"));
            })
        .verifyWith(
            "sell | relay; claim:30", t -> t.loadDocument("device").getLong("months") == 36);
  }
}
