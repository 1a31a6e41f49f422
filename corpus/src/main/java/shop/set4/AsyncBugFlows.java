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

import java.util.Map;
import redis.clients.jedis.Jedis;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs in consumers, jobs and asynchronous tasks. */
final class AsyncBugFlows {
  private AsyncBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addTrialKit(catalog);
    addPolicyEvents(catalog);
    addEngravingOrder(catalog);
    addCourierTip(catalog);
    addMovingQuote(catalog);
    addWageAdvance(catalog);
    addFlowerPlan(catalog);
    addBottleDeposit(catalog);
    addSavingsInterest(catalog);
    addPhotoRetention(catalog);
    addCardFreeze(catalog);
    addCateringCount(catalog);
    addTollRelay(catalog);
    addLaundryCard(catalog);
  }

  private static void addTrialKit(Catalog catalog) {
    catalog
        .addFlow(
            "trialkit",
            "A request checks a set and publishes, and only its consumer adds the household")
        .inService(Service.STOREFRONT)
        .onPost(
            "request",
            c -> {
              c.require(
                  !c.redis.sismember(c.toKey("households"), "" + c.amount), "one_per_household");
              c.enqueueMessage();
              return Reply.accepted("status", "queued");
            })
        .inService(Service.INVENTORY)
        .addRecordTable("shipments")
        .addConsumer(
            c -> {
              c.redis.sadd(c.toKey("households"), "" + c.amount);
              c.insertRecord("shipments", "trial_kit", 1);
              sendPayout(c, 450);
            })
        .verifyWith(
            "request:88 | request:88+20; request:88+900", t -> t.countRows("shipments") == 1);
  }

  private static void addPolicyEvents(Catalog catalog) {
    catalog
        .addFlow(
            "policyevents",
            "A consumer's worker pool lets an older activation overwrite a termination")
        .addEntity("policies", "status text default 'pending', revision bigint default 0")
        .onCommand("publish", Context::enqueueMessage)
        .inService(Service.BILLING)
        .addConsumer(
            message ->
                startTask(
                    message,
                    c -> {
                      if (c.amount > c.selectLong("policies", "revision")) {
                        if (c.amount == 1) {
                          Thread.sleep(150);
                        }
                        updateRow(
                            c,
                            "policies",
                            "status = ?, revision = :amount",
                            c.amount == 1 ? "active" : "terminated");
                      }
                    }))
        .onCommand(
            "premium",
            c -> {
              requireStatus(c, "policies", "active");
              chargeCard(c, 2900);
            })
        .verifyWith("publish:1; publish:2; premium+1000", t -> t.sumGateway("charges") == 0);
  }

  private static void addEngravingOrder(Catalog catalog) {
    catalog
        .addFlow(
            "engravingorder",
            "A message is published before its row commits, and the consumer drops unknown orders")
        .addTable("orders", "status text")
        .showRows("select * from @orders where id = :id")
        .onTransaction(
            "order",
            c -> {
              c.update("insert into @orders values (:id, 'paid')");
              c.enqueueMessage();
              Thread.sleep(400);
              chargeCard(c, 3500);
              return Reply.created("status", "paid");
            })
        .inService(Service.INVENTORY)
        .addConsumer(
            c -> {
              if (!c.selectRow("orders").isEmpty()) {
                updateRow(c, "orders", "status = 'engraved'");
              }
            })
        .onCommand("ship", c -> requireTransition(c, "orders", "engraved", "shipped"))
        .verifyWith("order; ship+800", t -> t.countOk("ship") == 1);
  }

  private static void addCourierTip(Catalog catalog) {
    catalog
        .addFlow(
            "couriertip",
            "A settlement is published before the tip that its consumer reads is stored")
        .showKeys("tip")
        .onCommand(
            "tip",
            c -> {
              c.require(c.getString("settled") == null, "already_settled");
              c.enqueueMessage();
              chargeCard(c, c.amount);
              Thread.sleep(400);
              c.setValue("tip", c.amount);
            })
        .inService(Service.BILLING)
        .addConsumer(
            c -> {
              if (c.setIfAbsent("settled", "true", 86400)) {
                sendPayout(c, 700 + c.getLong("tip"));
              }
            })
        .verifyWith("tip:300", t -> t.sumGateway("payouts") == 1000);
  }

  private static void addMovingQuote(Catalog catalog) {
    catalog
        .addFlow("movingquote", "Parallel calls of one request rewrite the same quote document")
        .addDocument("quote", "transport", 4000)
        .onCommand("price", c -> callInParallel(c, "packing", "insurance"))
        .inService(Service.INVENTORY)
        .onCommand("packing", c -> addSurcharge(c, "packing", 900))
        .inService(Service.BILLING)
        .onCommand("insurance", c -> addSurcharge(c, "insurance", 350))
        .onCommand(
            "accept",
            c -> {
              Document quote = c.fetchDocument("quote");
              callGatewayOnce(
                  c,
                  "charges",
                  quote.getLong("transport")
                      + quote.getLong("packing")
                      + quote.getLong("insurance"));
            })
        .verifyWith("price; accept", t -> t.sumGateway("charges") == 5250);
  }

  private static void addSurcharge(Context context, String field, long cents) throws Exception {
    Document quote = context.loadDocument("quote");
    context.simulateWork();
    context.saveDocument("quote", quote.set(field, cents));
  }

  private static void addWageAdvance(Catalog catalog) {
    catalog
        .addFlow("wageadvance", "A retry after a timeout overlaps its first attempt, and both pay")
        .inService(Service.BILLING)
        .addEntity("advances", "status text default 'approved'")
        .onCommand(
            "disburse",
            c -> {
              requireStatus(c, "advances", "approved");
              Thread.sleep(200);
              sendPayout(c, 6000);
              updateRow(c, "advances", "status = 'paid'");
            })
        .inService(Service.STOREFRONT)
        .onCommand("request", c -> callWithRetry(c, "disburse", 80))
        .verifyWith("request", t -> t.sumGateway("payouts") == 6000);
  }

  private static void addFlowerPlan(Catalog catalog) {
    catalog
        .addFlow(
            "flowerplan",
            "Geocoding after the response writes back a plan that the client has since paused")
        .inService(Service.STOREFRONT)
        .addDocument("plan", "status", "active")
        .onPost(
            "relocate",
            c -> {
              Document plan =
                  c.saveDocument("plan", c.loadDocument("plan").set("postcode", c.amount));
              startTask(
                  c,
                  worker -> {
                    Thread.sleep(120);
                    worker.saveDocument("plan", plan.set("zone", worker.amount / 1000));
                  });
              return Reply.accepted("postcode", c.amount);
            })
        .onCommand(
            "pause", c -> c.saveDocument("plan", c.loadDocument("plan").set("status", "paused")))
        .inService(Service.BILLING)
        .onCommand(
            "renew",
            c -> {
              c.require(c.fetchDocument("plan").hasStatus("active"), "paused");
              chargeCard(c, 2400);
            })
        .verifyWith("relocate:50667; pause; renew+250", t -> t.sumGateway("charges") == 0);
  }

  private static void addBottleDeposit(Catalog catalog) {
    catalog
        .addFlow(
            "bottledeposit",
            "Consumers in two services pass a nonatomic duplicate check and both credit a slip")
        .inService(Service.STOREFRONT)
        .onCommand("scan", Context::enqueueMessage)
        .showKeys("credit")
        .inService(Service.INVENTORY)
        .addConsumer(AsyncBugFlows::creditSlip)
        .inService(Service.BILLING)
        .addConsumer(AsyncBugFlows::creditSlip)
        .onCommand(
            "cashout",
            c -> {
              long cents = Context.parseLong(c.redis.getDel(c.toKey("credit")));
              c.require(cents > 0, "no_credit");
              sendPayout(c, cents);
            })
        .verifyWith(
            "scan:5512; scan:5512; cashout+1400",
            t -> t.sumGateway("payouts") + t.getLong("credit") == 275);
  }

  private static void creditSlip(Context context) throws Exception {
    if (context.redis.zscore(context.toKey("slips"), "" + context.amount) == null) {
      Thread.sleep(600);
      context.incrementBy("credit", 275);
      context.redis.zadd(context.toKey("slips"), System.currentTimeMillis(), "" + context.amount);
    }
  }

  private static void addSavingsInterest(Catalog catalog) {
    catalog
        .addFlow(
            "savingsinterest",
            "An interest job writes back a balance that it read before a deposit")
        .inService(Service.BILLING)
        .addEntity("accounts", "balance bigint default 4000, due boolean default false")
        .onSql("closemonth", "update @accounts set due = true where id = :id")
        .addBatchJob(
            "select id from @accounts where due",
            c -> {
              long balance = c.selectLong("accounts", "balance");
              Thread.sleep(800);
              updateRow(c, "accounts", "balance = ?, due = false", balance + balance / 100);
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "deposit",
            c -> {
              chargeCard(c, c.amount);
              updateRow(c, "accounts", "balance = balance + :amount");
            })
        .onCommand(
            "withdraw",
            c -> {
              c.require(
                  c.update(
                          "update @accounts set balance = balance - :amount where id = :id and balance >= :amount")
                      == 1,
                  402,
                  "insufficient_funds");
              sendPayout(c, c.amount);
            })
        .verifyWith(
            "closemonth; deposit:1000+620; withdraw:5000+1000", t -> t.countOk("withdraw") == 1);
  }

  private static void addPhotoRetention(Catalog catalog) {
    catalog
        .addFlow(
            "photoretention",
            "A purge job deletes an album whose storage was renewed after the scan")
        .addEntity("albums", "status text default 'active'")
        .onSql("lapse", "update @albums set status = 'lapsed' where id = :id")
        .inService(Service.INVENTORY)
        .addBatchJob(
            "select id from @albums where status = 'lapsed'",
            c -> {
              Thread.sleep(800);
              c.update("delete from @albums where id = :id");
            })
        .inService(Service.BILLING)
        .onCommand(
            "renew",
            c -> {
              requireTransition(c, "albums", "lapsed", "active");
              chargeCard(c, 999);
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "print",
            c -> {
              requireStatus(c, "albums", "active");
              chargeCard(c, 1800);
            })
        .verifyWith("lapse; renew+620; print+1000", t -> t.countOk("renew") == t.countOk("print"));
  }

  private static void addCardFreeze(Catalog catalog) {
    catalog
        .addFlow(
            "cardfreeze",
            "Issuer webhooks compare sequence numbers outside the write, so an older one unfreezes a card")
        .inService(Service.BILLING)
        .showHash("card")
        .onCommand("activated", c -> applyCardEvent(c, "active", 120))
        .onCommand("frozen", c -> applyCardEvent(c, "frozen", 10))
        .inService(Service.STOREFRONT)
        .onCommand(
            "purchase",
            c -> {
              c.require("active".equals(c.redis.hget(c.toKey("card"), "state")), 403, "frozen");
              sendPayout(c, c.amount);
            })
        .verifyWith("activated:6 | frozen:7+25; purchase:3100", t -> t.sumGateway("payouts") == 0);
  }

  private static void applyCardEvent(Context context, String state, long delayMillis)
      throws Exception {
    if (context.amount > context.getField("card", "sequence")) {
      Thread.sleep(delayMillis);
      context.redis.hset(
          context.toKey("card"), Map.of("state", state, "sequence", "" + context.amount));
    }
  }

  private static void addCateringCount(Catalog catalog) {
    catalog
        .addFlow(
            "cateringcount",
            "A job clears the dirty flag after its count, so a late guest is never billed")
        .addEntity("events", "guests bigint default 0, dirty boolean default false")
        .addRecordTable("replies")
        .onSql(
            "reply",
            "insert into @replies (parent_id, actor, amount) values (:id, :user, :amount)",
            "update @events set dirty = true where id = :id")
        .inService(Service.INVENTORY)
        .addBatchJob(
            "select id from @events where dirty",
            c -> {
              long guestCount = c.sumRecords("replies");
              Thread.sleep(700);
              updateRow(c, "events", "guests = ?, dirty = false", guestCount);
            })
        .inService(Service.BILLING)
        .onCommand(
            "invoice",
            c -> {
              Document event = c.selectRow("events");
              c.require(event.get("dirty").equals(false), "recount_pending");
              callGatewayOnce(c, "charges", event.getLong("guests") * 800);
            })
        .verifyWith(
            "reply:4; reply:2+600; invoice+1000", t -> t.selectLong("events", "guests") == 6);
  }

  private static void addTollRelay(Catalog catalog) {
    catalog
        .addFlow(
            "tollrelay", "Two relays send one outbox row to a receiver that does not deduplicate")
        .addEntity(
            "outbox",
            "status text default 'pending', attempts bigint default 0, cents bigint default 780")
        .onCommand(
            "relay",
            c -> {
              Document row = c.selectRow("outbox");
              if (row.hasStatus("pending")) {
                sendAmount(c, "receive", row.getLong("cents"));
                updateRow(c, "outbox", "status = 'sent', attempts = attempts + 1");
              }
            })
        .inService(Service.BILLING)
        .addRecordTable("tolls")
        .onCommand(
            "receive",
            c -> {
              c.simulateWork();
              c.insertRecord("tolls", "bridge", c.amount);
            })
        .onCommand("bill", c -> callGatewayOnce(c, "charges", c.sumRecords("tolls")))
        .verifyWith("relay | relay; bill", t -> t.sumGateway("charges") == 780);
  }

  private static void addLaundryCard(Catalog catalog) {
    catalog
        .addFlow(
            "laundrycard", "The first commands of new connections on worker threads lose a debit")
        .seedKey("cents", 1000)
        .showKeys("cents")
        .onCommand(
            "wash",
            c -> {
              c.require(c.getLong("cents") >= c.amount, 402, "insufficient_funds");
              startTask(
                      c,
                      worker -> {
                        try (Jedis jedis = worker.openJedis()) {
                          long cents = Long.parseLong(jedis.get(worker.toKey("cents")));
                          worker.simulateWork();
                          jedis.set(worker.toKey("cents"), "" + (cents - worker.amount));
                        }
                      })
                  .get();
            })
        .verifyWith("wash:400 | wash:350; wash:500", t -> t.countOk("wash") == 2);
  }
}
