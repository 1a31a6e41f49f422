package shop.set4;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.requireStatus;
import static shop.Operations.requireTransition;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.Tasks.callInParallel;
import static shop.Tasks.startTask;

import java.util.UUID;
import redis.clients.jedis.Jedis;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct flows that span several client requests or several services. */
final class WorkflowFlows {
  private WorkflowFlows() {}

  static void registerFlows(Catalog catalog) {
    addCampsitePitch(catalog);
    addCurrencyQuote(catalog);
    addMortgageWizard(catalog);
    addCustomsChain(catalog);
    addNotaryTimeline(catalog);
    addIdentityCheck(catalog);
    addRailPass(catalog);
    addExamEntry(catalog);
    addBaggageFee(catalog);
    addBikeReturn(catalog);
    addSushiTable(catalog);
    addDryCleaning(catalog);
    addSaunaInvitation(catalog);
    addGymCancellation(catalog);
    addMuseumTicket(catalog);
    addPensionOverview(catalog);
    addCableCarLoad(catalog);
    addRepairJob(catalog);
    addHolidayPackage(catalog);
    addStorageUpgrade(catalog);
    addSeatingPlan(catalog);
    addChargingSession(catalog);
    addVideoUpload(catalog);
    addSkiRental(catalog);
    addFreightNumbers(catalog);
    addPetRegistration(catalog);
  }

  private static void addCampsitePitch(Catalog catalog) {
    catalog
        .addFlow(
            "campsitepitch",
            "A booking's availability check is advisory, and its later payment claims the pitch conditionally")
        .inService(Service.INVENTORY)
        .addEntity("sites", "pitches bigint default 1")
        .onCommand(
            "occupy",
            c ->
                c.require(
                    c.update(
                            "update @sites set pitches = pitches - 1 where id = :id and pitches > 0")
                        == 1,
                    "full"))
        .inService(Service.ORDERS)
        .addChildTable("bookings", "status text default 'unpaid'")
        .showRows("select * from @bookings where parent_id = :id order by id")
        .onPost(
            "book",
            c -> {
              c.require(c.fetchDocument("sites").getLong("pitches") > 0, "full");
              return Reply.created(
                  "bookingId",
                  c.queryLong("insert into @bookings (parent_id) values (:id) returning id"));
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.require(
                  c.update(
                          "update @bookings set status = 'paying' where id = :amount and status = 'unpaid'")
                      == 1,
                  "not_unpaid");
              boolean claimed = c.callService("occupy");
              c.update(
                  "update @bookings set status = ? where id = :amount", claimed ? "paid" : "void");
              c.require(claimed, "full");
              chargeCard(c, 3200);
            })
        .addClientWorkflow(
            "purchase",
            c -> {
              long bookingId = c.fetchDocument("book").getLong("bookingId");
              c.simulateWork();
              sendAmount(c, "pay", bookingId);
            })
        .verifyWith(
            "purchase | purchase",
            t -> t.sumGateway("charges") == 3200 && t.selectLong("sites", "pitches") == 0);
  }

  private static void addCurrencyQuote(Catalog catalog) {
    catalog
        .addFlow(
            "currencyquote", "Each client accepts its own guaranteed quote while the rate changes")
        .inService(Service.BILLING)
        .addEntity("rates", "cents bigint default 108")
        .onSql("reprice", "update @rates set cents = :amount where id = :id")
        .inService(Service.STOREFRONT)
        .addChildTable("quotes", "cents bigint, accepted boolean default false")
        .onPost(
            "quote",
            c ->
                Reply.created(
                    c.queryDocument(
                        "insert into @quotes (parent_id, cents) values (:id, ?) returning id, cents",
                        c.amount * c.fetchDocument("rates").getLong("cents"))))
        .showRows("select * from @quotes where parent_id = :id order by id")
        .inService(Service.ORDERS)
        .onCommand(
            "accept",
            c -> {
              long cents =
                  c.queryLong(
                      "update @quotes set accepted = true where id = :amount and not accepted returning cents");
              c.require(cents > 0, 410, "used");
              chargeCard(c, cents);
            })
        .addClientWorkflow(
            "exchange",
            c -> {
              long quoteId = c.fetchDocument("quote").getLong("id");
              c.simulateWork();
              sendAmount(c, "accept", quoteId);
            })
        .verifyWith(
            "exchange:20 | exchange:30 | reprice:111+30",
            t ->
                t.sumGateway("charges")
                    == t.queryLong("select sum(cents) from @quotes where parent_id = :id"));
  }

  private static void addMortgageWizard(Catalog catalog) {
    catalog
        .addFlow(
            "mortgagewizard",
            "A client rewrites one application through three services, each after the previous response")
        .inService(Service.STOREFRONT)
        .addDocument("application", "status", "draft")
        .onCommand("income", c -> saveField(c, "application", "income", c.amount))
        .inService(Service.INVENTORY)
        .onCommand("valuation", c -> saveField(c, "application", "valuation", c.amount))
        .inService(Service.BILLING)
        .onCommand(
            "submit",
            c -> {
              Document application = c.loadDocument("application");
              c.require(
                  application.getLong("income") > 0 && application.getLong("valuation") > 0,
                  422,
                  "incomplete");
              callGatewayOnce(c, "charges", 4500);
              c.saveDocument("application", application.set("status", "submitted"));
            })
        .verifyWith("income:5200; valuation:310000; submit", t -> t.sumGateway("charges") == 4500);
  }

  private static void saveField(Context context, String part, String field, long value)
      throws Exception {
    Document document = context.loadDocument(part);
    context.simulateWork();
    context.saveDocument(part, document.set(field, value));
  }

  private static void addCustomsChain(Catalog catalog) {
    catalog
        .addFlow(
            "customschain",
            "Nested calls through three services rewrite one declaration in sequence")
        .addDocument("declaration", "goods", 3000)
        .onCommand(
            "declare",
            c -> {
              saveField(c, "declaration", "freight", 400);
              c.callService("classify");
              Document declaration = c.loadDocument("declaration");
              callGatewayOnce(
                  c,
                  "charges",
                  declaration.getLong("freight")
                      + declaration.getLong("duty")
                      + declaration.getLong("tax"));
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "classify",
            c -> {
              saveField(c, "declaration", "duty", 120);
              c.callService("assess");
            })
        .inService(Service.BILLING)
        .onCommand("assess", c -> saveField(c, "declaration", "tax", 660))
        .verifyWith("declare", t -> t.sumGateway("charges") == 1180);
  }

  private static void addNotaryTimeline(Catalog catalog) {
    catalog
        .addFlow(
            "notarytimeline",
            "A request appends before and after a call whose callback appends in between")
        .addDocument("deed", "status", "draft")
        .onCommand(
            "sign",
            c -> {
              appendEvent(c, "requested");
              c.callService("notarize");
              appendEvent(c, "filed");
            })
        .onCommand("callback", c -> appendEvent(c, "witnessed"))
        .inService(Service.BILLING)
        .onCommand("notarize", c -> startTask(c, worker -> worker.callService("callback")).get())
        .onCommand(
            "invoice",
            c -> {
              c.require(
                  c.fetchDocument("deed").getList("events").contains("witnessed"), "unsigned");
              callGatewayOnce(c, "charges", 6500);
            })
        .verifyWith("sign; invoice", t -> t.loadDocument("deed").getList("events").size() == 3);
  }

  private static void appendEvent(Context context, String event) {
    context.saveDocument("deed", context.loadDocument("deed").appendElement("events", event));
  }

  private static void addIdentityCheck(Catalog catalog) {
    catalog
        .addFlow(
            "identitycheck",
            "A request appends, polls for a third party's callback, then reloads and appends again")
        .addEntity("checks", "history text default 'created'")
        .onCommand(
            "verify",
            c -> {
              appendHistory(c, "sent");
              for (int attempt = 0; c.getString("answered") == null; attempt++) {
                c.require(attempt < 100, "provider_timeout");
                Thread.sleep(50);
              }
              appendHistory(c, "closed");
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "callback",
            c -> {
              c.require(c.selectRow("checks").getString("history").endsWith("sent"), "not_sent");
              appendHistory(c, "passed");
              c.setValue("answered", true);
            })
        .addClientWorkflow(
            "identify",
            c -> {
              var verification =
                  startTask(
                      task -> new Thread(task).start(), c, client -> client.callService("verify"));
              Thread.sleep(120);
              for (int attempt = 0; attempt < 50 && !c.callService("callback"); attempt++) {
                c.simulateWork();
              }
              verification.get();
            })
        .verifyWith(
            "identify",
            t -> t.selectRow("checks").getString("history").equals("created,sent,passed,closed"));
  }

  private static void appendHistory(Context context, String event) throws Exception {
    updateRow(
        context,
        "checks",
        "history = ?",
        context.selectRow("checks").getString("history") + "," + event);
  }

  private static void addRailPass(Catalog catalog) {
    catalog
        .addFlow(
            "railpass",
            "Three services share a status lookup, and a remote transition selects the one that acts")
        .addEntity("passes", "status text default 'issued'")
        .onCommand("consume", c -> requireTransition(c, "passes", "issued", "consumed"))
        .inService(Service.STOREFRONT)
        .onCommand(
            "extend",
            c -> {
              consumePass(c);
              chargeCard(c, 1000);
            })
        .inService(Service.BILLING)
        .onCommand(
            "refund",
            c -> {
              consumePass(c);
              refundCard(c, 1000);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "travel",
            c -> {
              consumePass(c);
              sendPayout(c, 1000);
            })
        .verifyWith(
            "extend | refund | travel",
            t ->
                t.sumGateway("charges") + t.sumGateway("refunds") + t.sumGateway("payouts")
                    == 1000);
  }

  private static void consumePass(Context context) throws Exception {
    context.require(context.fetchDocument("passes").hasStatus("issued"), "not_issued");
    context.simulateWork();
    context.require(context.callService("consume"), "not_issued");
  }

  private static void addExamEntry(Catalog catalog) {
    catalog
        .addFlow(
            "examentry", "A duplicate registration refunds its own charge after a unique conflict")
        .addRecordTable("entries", "unique (parent_id)")
        .onPost(
            "register",
            c -> {
              c.require(c.countRows("entries") == 0, "registered");
              c.callService("collect");
              String entryId = c.insertRecord("entries", "theory", c.amount);
              if (entryId == null) {
                c.callService("reverse");
              }
              c.require(entryId != null, "registered");
              return Reply.created("id", entryId);
            })
        .inService(Service.BILLING)
        .onCommand(
            "collect",
            c -> {
              chargeCard(c, c.amount);
              c.simulateWork();
            })
        .onCommand("reverse", c -> refundCard(c, c.amount))
        .verifyWith(
            "register:2300 | register:2300",
            t -> t.sumGateway("charges") - t.sumGateway("refunds") == 2300);
  }

  private static void addBaggageFee(Catalog catalog) {
    catalog
        .addFlow("baggagefee", "The loser of two payments queues the refund of its own charge")
        .showKeys("payer")
        .onCommand(
            "pay",
            c -> {
              c.require(c.getString("payer") == null, "paid");
              chargeCard(c, c.amount);
              c.simulateWork();
              boolean won = c.redis.setnx(c.toKey("payer"), c.user) == 1;
              if (!won) {
                c.enqueueMessage();
              }
              c.require(won, "paid");
            })
        .inService(Service.BILLING)
        .addConsumer(c -> refundCard(c, c.amount))
        .verifyWith(
            "pay:3500 | pay:3500", t -> t.sumGateway("charges") - t.sumGateway("refunds") == 3500);
  }

  private static void addBikeReturn(Catalog catalog) {
    catalog
        .addFlow(
            "bikereturn",
            "Requests with unread bodies insert a receipt before charging, so a duplicate fails without a charge")
        .inService(Service.BILLING)
        .addTable("receipts", "cents bigint")
        .showRows("select * from @receipts where id = :id")
        .allowServerErrors()
        .onPostIgnoringBody(
            "dock",
            c -> {
              c.require(c.selectRow("receipts").isEmpty(), "already_paid");
              c.simulateWork();
              c.update("insert into @receipts values (:id, 450)");
              chargeCard(c, 450);
              return Reply.ok("status", "docked");
            })
        .verifyWith("dock | dock", t -> t.sumGateway("charges") == 450);
  }

  private static void addSushiTable(Catalog catalog) {
    catalog
        .addFlow(
            "sushitable",
            "Billing renames the plate list first, so a later plate goes on the next bill")
        .inService(Service.STOREFRONT)
        .onCommand("take", c -> c.redis.rpush(c.toKey("plates"), "" + c.amount))
        .onGet("plates", c -> Reply.page(c.redis.lrange(c.toKey("plates"), 0, -1)))
        .inService(Service.ORDERS)
        .onCommand(
            "bill",
            c ->
                c.runLocked(
                    50,
                    () -> {
                      c.require(c.redis.exists(c.toKey("plates")), "nothing_due");
                      String billKey = c.toKey("bill" + UUID.randomUUID());
                      c.redis.rename(c.toKey("plates"), billKey);
                      c.simulateWork();
                      sendAmount(
                          c,
                          "collect",
                          c.redis.lrange(billKey, 0, -1).stream().mapToLong(Long::parseLong).sum());
                      c.redis.del(billKey);
                    }))
        .inService(Service.BILLING)
        .onCommand("collect", c -> chargeCard(c, c.amount))
        .verifyWith("take:420; bill | take:380+30; bill", t -> t.sumGateway("charges") == 800);
  }

  private static void addDryCleaning(Catalog catalog) {
    catalog
        .addFlow("drycleaning", "Collection deletes only the hash fields that it billed")
        .inService(Service.STOREFRONT)
        .onCommand(
            "dropoff",
            c -> c.redis.hset(c.toKey("garments"), UUID.randomUUID().toString(), "" + c.amount))
        .showHash("garments")
        .inService(Service.BILLING)
        .onCommand(
            "collect",
            c -> {
              for (var garment : c.redis.hgetAll(c.toKey("garments")).entrySet()) {
                c.simulateWork();
                c.callGateway("charges", Long.parseLong(garment.getValue()), garment.getKey());
                c.redis.hdel(c.toKey("garments"), garment.getKey());
              }
            })
        .verifyWith(
            "dropoff:900; collect | dropoff:1300+25; collect",
            t -> t.sumGateway("charges") == 2200);
  }

  private static void addSaunaInvitation(Catalog catalog) {
    catalog
        .addFlow(
            "saunainvitation", "SMOVE consumes an invitation before another service adds one visit")
        .onCommand("create", c -> c.redis.sadd(c.toKey("unused"), "welcome"))
        .onCommand(
            "redeem",
            c -> {
              c.require(c.redis.sismember(c.toKey("unused"), "welcome"), 410, "used");
              c.simulateWork();
              c.require(
                  c.redis.smove(c.toKey("unused"), c.toKey("used"), "welcome") == 1, 410, "used");
              c.callService("grant");
            })
        .inService(Service.BILLING)
        .onCommand("grant", c -> c.incrementBy("visits", 1))
        .showKeys("visits")
        .onCommand("reimburse", c -> callGatewayOnce(c, "payouts", c.getLong("visits") * 1500))
        .verifyWith("redeem | redeem; reimburse", t -> t.sumGateway("payouts") == 1500);
  }

  private static void addGymCancellation(Catalog catalog) {
    catalog
        .addFlow(
            "gymcancellation",
            "Two identical cancellations both succeed and write the same final state")
        .addDocument("membership", "status", "active")
        .onPost(
            "cancel",
            c -> {
              Document membership = c.loadDocument("membership");
              if (membership.hasStatus("active")) {
                c.simulateWork();
                c.callService("revoke");
                c.saveDocument("membership", membership.set("status", "cancelled"));
              }
              return Reply.ok(membership);
            })
        .inService(Service.INVENTORY)
        .onCommand("revoke", c -> c.setValue("door", "denied"))
        .showKeys("door")
        .inService(Service.BILLING)
        .onCommand(
            "renew",
            c -> {
              c.require(c.fetchDocument("membership").hasStatus("active"), "cancelled");
              chargeCard(c, 3900);
            })
        .verifyWith(
            "cancel | cancel; renew",
            t -> t.countOk("cancel") == 2 && t.sumGateway("charges") == 0);
  }

  private static void addMuseumTicket(Catalog catalog) {
    catalog
        .addFlow(
            "museumticket",
            "A redirect and a webhook both confirm a payment and upsert the same ticket")
        .addEntity("orders", "status text default 'pending', confirmed_by text")
        .inService(Service.STOREFRONT)
        .onCommand("redirect", c -> confirmTicket(c, "redirect"))
        .inService(Service.BILLING)
        .onCommand("webhook", c -> confirmTicket(c, "webhook"))
        .inService(Service.INVENTORY)
        .addTable("tickets", "status text default 'valid'")
        .onSql("issue", "insert into @tickets (id) values (:id) on conflict do nothing")
        .onCommand("enter", c -> requireTransition(c, "tickets", "valid", "used"))
        .verifyWith("redirect | webhook; enter; enter", t -> t.countOk("enter") == 1);
  }

  private static void confirmTicket(Context context, String source) throws Exception {
    if (context.fetchDocument("orders").hasStatus("pending")) {
      context.simulateWork();
      context.callService("issue");
      updateRow(context, "orders", "status = 'paid', confirmed_by = ?", source);
    }
  }

  private static void addPensionOverview(Catalog catalog) {
    catalog
        .addFlow("pensionoverview", "A display adds the balances of two services during a transfer")
        .inService(Service.BILLING)
        .addEntity("cash", "cents bigint default 5000")
        .onCommand(
            "invest",
            c -> {
              c.require(
                  c.update(
                          "update @cash set cents = cents - :amount where id = :id and cents >= :amount")
                      == 1,
                  402,
                  "insufficient_funds");
              c.simulateWork();
              c.callService("credit");
            })
        .inService(Service.INVENTORY)
        .onCommand("credit", c -> c.incrementBy("fund", c.amount))
        .onGet("fund", c -> Reply.ok("cents", c.getLong("fund")))
        .inService(Service.STOREFRONT)
        .onGet(
            "overview",
            c ->
                Reply.ok(
                    "total",
                    c.fetchDocument("cash").getLong("cents")
                        + c.fetchDocument("fund").getLong("cents")))
        .verifyWith(
            "invest:2000 | overview+25",
            t -> t.selectLong("cash", "cents") == 3000 && t.getLong("fund") == 2000);
  }

  private static void addCableCarLoad(Catalog catalog) {
    catalog
        .addFlow(
            "cablecarload",
            "Three bookings add their weight first, and the one above the limit subtracts it and logs the refusal")
        .inService(Service.INVENTORY)
        .showHash("cabin")
        .addRecordTable("refusals")
        .onCommand(
            "load",
            c -> {
              if (c.redis.hincrBy(c.toKey("cabin"), "kilograms", c.amount) > 200) {
                c.simulateWork();
                c.redis.hincrBy(c.toKey("cabin"), "kilograms", -c.amount);
                c.insertRecord("refusals", "overweight", c.amount);
                throw new Context.RejectedException(409, "overweight");
              }
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "book",
            c -> {
              sendAmount(c, "load", c.amount);
              chargeCard(c, 1900);
            })
        .verifyWith(
            "book:80 | book:80 | book:80",
            t -> t.getField("cabin", "kilograms") == 160 && t.sumGateway("charges") == 3800);
  }

  private static void addRepairJob(Catalog catalog) {
    catalog
        .addFlow(
            "repairjob",
            "Adding a part updates the open job's total, so closing charges every accepted part")
        .addEntity("jobs", "status text default 'open', total bigint default 0")
        .addRecordTable("parts")
        .inService(Service.INVENTORY)
        .onTransaction(
            "fit",
            c -> {
              requireStatus(c, "jobs", "open");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @jobs set total = total + :amount where id = :id and status = 'open'")
                      == 1,
                  "not_open");
              return Reply.created("id", c.insertRecord("parts", "brake", c.amount));
            })
        .inService(Service.BILLING)
        .onCommand(
            "close",
            c -> {
              requireTransition(c, "jobs", "open", "closed");
              chargeCard(c, c.selectLong("jobs", "total"));
            })
        .verifyWith(
            "fit:2100; fit:800 | close+30", t -> t.sumGateway("charges") == t.sumRecords("parts"));
  }

  private static void addHolidayPackage(Catalog catalog) {
    catalog
        .addFlow(
            "holidaypackage",
            "Parallel flight and hotel branches remove their set members in MULTI, and the last one charges")
        .onCommand("create", c -> c.redis.sadd(c.toKey("pending"), "flight", "hotel"))
        .onCommand("book", c -> callInParallel(c, "flight", "hotel"))
        .onGet("progress", c -> Reply.ok("pendingCount", c.redis.scard(c.toKey("pending"))))
        .inService(Service.INVENTORY)
        .onCommand("flight", c -> completeBranch(c, "flight"))
        .inService(Service.STOREFRONT)
        .onCommand("hotel", c -> completeBranch(c, "hotel"))
        .inService(Service.BILLING)
        .onCommand("collect", c -> chargeCard(c, 8900))
        .verifyWith("book", t -> t.sumGateway("charges") == 8900);
  }

  private static void completeBranch(Context context, String branch) throws Exception {
    context.simulateWork();
    try (Jedis jedis = context.openJedis()) {
      var multi = jedis.multi();
      var removedCount = multi.srem(context.toKey("pending"), branch);
      var pendingCount = multi.scard(context.toKey("pending"));
      multi.exec();
      if (removedCount.get() == 1 && pendingCount.get() == 0) {
        context.callService("collect");
      }
    }
  }

  private static void addStorageUpgrade(Catalog catalog) {
    catalog
        .addFlow(
            "storageupgrade",
            "Each upgrade charges the difference from the tier that its own statement replaced")
        .addEntity("units", "cents bigint default 2000")
        .onPost(
            "raise",
            c ->
                Reply.ok(
                    "difference",
                    c.queryLong(
                        "update @units u set cents = :amount from (select cents from @units where id = :id for update) previous where u.id = :id and previous.cents < :amount returning u.cents - previous.cents")))
        .inService(Service.BILLING)
        .onCommand(
            "upgrade",
            c -> {
              c.require(
                  c.fetchDocument("units").getLong("cents") < c.amount, 422, "not_an_upgrade");
              c.simulateWork();
              long difference = c.fetchDocument("raise").getLong("difference");
              c.require(difference > 0, 422, "not_an_upgrade");
              chargeCard(c, difference);
            })
        .verifyWith("upgrade:3000 | upgrade:5000", t -> t.sumGateway("charges") == 3000);
  }

  private static void addSeatingPlan(Catalog catalog) {
    catalog
        .addFlow("seatingplan", "Clients fetch a revision and repeat their edit after status 412")
        .addEntity("plans", "chairs bigint default 10, revision bigint default 1")
        .onCommand(
            "save",
            c -> {
              long chairs = c.selectLong("plans", "chairs");
              c.require(
                  c.update(
                          "update @plans set chairs = ?, revision = revision + 1 where id = :id and revision = :amount",
                          chairs + 2)
                      == 1,
                  412,
                  "stale_revision");
            })
        .inService(Service.BILLING)
        .onCommand(
            "rent",
            c -> callGatewayOnce(c, "charges", c.fetchDocument("plans").getLong("chairs") * 300))
        .addClientWorkflow(
            "edit",
            c -> {
              for (int attempt = 0; attempt < 5; attempt++) {
                long revision = c.fetchDocument("plans").getLong("revision");
                c.simulateWork();
                if (c.sendRequest("save", new Context.Input(c.id, c.user, revision)).statusCode()
                    != 412) {
                  return;
                }
              }
            })
        .verifyWith("edit | edit; rent", t -> t.sumGateway("charges") == 4200);
  }

  private static void addChargingSession(Catalog catalog) {
    catalog
        .addFlow(
            "chargingsession",
            "Clients reserve wallet credit, then stop their own session and get the unused part back")
        .inService(Service.BILLING)
        .addEntity("wallets", "cents bigint default 5000")
        .onCommand(
            "hold",
            c ->
                c.require(
                    c.update(
                            "update @wallets set cents = cents - 2000 where id = :id and cents >= 2000")
                        == 1,
                    402,
                    "insufficient_funds"))
        .onSql("release", "update @wallets set cents = cents + :amount where id = :id")
        .inService(Service.INVENTORY)
        .addChildTable("sessions", "active boolean default true")
        .onPost(
            "start",
            c -> {
              sendAmount(c, "hold", 2000);
              return Reply.created(
                  "id", c.queryLong("insert into @sessions (parent_id) values (:id) returning id"));
            })
        .onCommand(
            "stop",
            c -> {
              c.require(
                  c.update("update @sessions set active = false where id = :amount and active")
                      == 1,
                  "stopped");
              sendAmount(c, "release", 700);
              sendPayout(c, 1300);
            })
        .addClientWorkflow(
            "charge",
            c -> {
              long sessionId = c.fetchDocument("start").getLong("id");
              c.simulateWork();
              sendAmount(c, "stop", sessionId);
            })
        .verifyWith(
            "charge | charge",
            t -> t.selectLong("wallets", "cents") == 2400 && t.sumGateway("payouts") == 2600);
  }

  private static void addVideoUpload(Catalog catalog) {
    catalog
        .addFlow(
            "videoupload",
            "Clients upload separate parts and both request an idempotent completion")
        .inService(Service.STOREFRONT)
        .onCommand("part", c -> c.redis.setbit(c.toKey("parts"), c.amount, true))
        .onGet("progress", c -> Reply.ok("partCount", c.redis.bitcount(c.toKey("parts"))))
        .inService(Service.ORDERS)
        .showKeys("status")
        .onCommand(
            "complete",
            c -> {
              c.require(c.fetchDocument("progress").getLong("partCount") == 2, "incomplete");
              c.simulateWork();
              callGatewayOnce(c, "charges", 199);
              c.setValue("status", "ready");
            })
        .addClientWorkflow(
            "upload",
            c -> {
              c.callService("part");
              c.callService("complete");
            })
        .verifyWith("upload:0 | upload:1", t -> t.sumGateway("charges") == 199);
  }

  private static void addSkiRental(Catalog catalog) {
    catalog
        .addFlow(
            "skirental",
            "A saga claims skis and boots in two services and returns the skis if no boots remain")
        .inService(Service.INVENTORY)
        .addEntity("skis", "available bigint default 2")
        .onCommand(
            "takeskis",
            c ->
                c.require(
                    c.update(
                            "update @skis set available = available - 1 where id = :id and available > 0")
                        == 1,
                    "no_skis"))
        .onSql("returnskis", "update @skis set available = available + 1 where id = :id")
        .inService(Service.ORDERS)
        .showKeys("boots")
        .onCommand(
            "takeboots", c -> c.require(c.redis.setnx(c.toKey("boots"), c.user) == 1, "no_boots"))
        .inService(Service.STOREFRONT)
        .onCommand(
            "rent",
            c -> {
              sendAmount(c, "takeskis", 1);
              c.simulateWork();
              boolean complete = c.callService("takeboots");
              if (!complete) {
                c.callService("returnskis");
              }
              c.require(complete, "no_boots");
              chargeCard(c, 4100);
            })
        .verifyWith(
            "rent | rent",
            t -> t.selectLong("skis", "available") == 1 && t.sumGateway("charges") == 4100);
  }

  private static void addFreightNumbers(Catalog catalog) {
    catalog
        .addFlow(
            "freightnumbers",
            "Import and export draw waybill and container numbers in opposite orders")
        .addChildTable("shipments", "waybill bigint, container bigint")
        .showRows(
            "select waybill, container from @shipments where parent_id = :id order by waybill")
        .onPost(
            "export",
            c -> {
              long waybill = c.incrementBy("waybill", 1);
              c.simulateWork();
              return insertShipment(c, waybill, c.incrementBy("container", 1));
            })
        .inService(Service.INVENTORY)
        .onPost(
            "import",
            c -> {
              long container = c.incrementBy("container", 1);
              c.simulateWork();
              return insertShipment(c, c.incrementBy("waybill", 1), container);
            })
        .verifyWith(
            "export | import",
            t ->
                t.queryLong(
                        "select count(distinct waybill) + count(distinct container) from @shipments where parent_id = :id")
                    == 4);
  }

  private static Reply insertShipment(Context context, long waybill, long container)
      throws Exception {
    context.update(
        "insert into @shipments (parent_id, waybill, container) values (:id, ?, ?)",
        waybill,
        container);
    return Reply.created("waybill", waybill, "container", container);
  }

  private static void addPetRegistration(Catalog catalog) {
    catalog
        .addFlow(
            "petregistration",
            "The same create is sent twice, and both requests write one document and one keyed charge")
        .inService(Service.STOREFRONT)
        .showDocument("pet")
        .onPost(
            "register",
            c -> {
              Document pet = c.loadDocument("pet");
              if (!pet.isEmpty()) {
                return Reply.ok(pet);
              }
              c.simulateWork();
              c.callService("enroll");
              return Reply.created(
                  c.saveDocument("pet", Document.of("chip", c.amount, "status", "insured")));
            })
        .inService(Service.BILLING)
        .onCommand("enroll", c -> callGatewayOnce(c, "charges", 1700))
        .onCommand(
            "claim",
            c -> {
              c.require(c.fetchDocument("pet").hasStatus("insured"), "not_insured");
              callGatewayOnce(c, "payouts", c.amount);
            })
        .verifyWith(
            "register:276098 | register:276098; claim:5400",
            t -> t.sumGateway("charges") == 1700 && t.sumGateway("payouts") == 5400);
  }
}
