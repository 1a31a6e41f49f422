package shop.set4;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.requireStatus;
import static shop.Operations.requireTransition;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;

import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs that span several client requests or several services. */
final class WorkflowBugFlows {
  private WorkflowBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addFerryDeck(catalog);
    addLayawayCredit(catalog);
    addHeatingOil(catalog);
    addCruiseCabin(catalog);
    addVisaApplication(catalog);
    addParkingExit(catalog);
    addMinibarFolio(catalog);
    addLoungeInvitation(catalog);
    addTravelPockets(catalog);
    addBalloonPayload(catalog);
    addBarTab(catalog);
    addTuitionInstallment(catalog);
    addSignedPrint(catalog);
    addDelayCompensation(catalog);
    addHouseSwap(catalog);
    addFareUpgrade(catalog);
  }

  private static void addFerryDeck(Catalog catalog) {
    catalog
        .addFlow(
            "ferrydeck",
            "A booking checks the deck capacity, and its later payment decrements it unconditionally")
        .inService(Service.INVENTORY)
        .addEntity("decks", "spaces bigint default 1")
        .onSql("occupy", "update @decks set spaces = spaces - 1 where id = :id")
        .inService(Service.ORDERS)
        .addRecordTable("bookings")
        .onPost(
            "book",
            c -> {
              c.require(c.fetchDocument("decks").getLong("spaces") > 0, "deck_full");
              return Reply.created(
                  "bookingId",
                  c.queryLong("insert into @tickets (parent_id) values (:id) returning id"));
            })
        .addChildTable("tickets", "status text default 'unpaid'")
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.require(
                  c.update(
                          "update @tickets set status = 'paid' where id = :amount and status = 'unpaid'")
                      == 1,
                  "not_unpaid");
              c.callService("occupy");
              chargeCard(c, 6400);
              c.insertRecord("bookings", "vehicle", 6400);
            })
        .addClientWorkflow(
            "purchase",
            c -> {
              long bookingId = c.fetchDocument("book").getLong("bookingId");
              c.simulateWork();
              sendAmount(c, "pay", bookingId);
            })
        .verifyWith("purchase | purchase", t -> t.selectLong("decks", "spaces") == 0);
  }

  private static void addLayawayCredit(Catalog catalog) {
    catalog
        .addFlow(
            "layawaycredit",
            "Two financing offers pass one credit check, and the client accepts each by its id")
        .inService(Service.BILLING)
        .addEntity("lines", "available bigint default 5000")
        .onSql("draw", "update @lines set available = available - :amount where id = :id")
        .inService(Service.STOREFRONT)
        .onPost(
            "offer",
            c -> {
              c.require(
                  c.fetchDocument("lines").getLong("available") >= c.amount, 402, "credit_limit");
              long offerId = 7_000_000 + c.redis.incr(c.flow.name + ":sequence");
              c.redis.setex(c.flow.name + ":offer:" + offerId, 900, "" + c.amount);
              return Reply.created("offerId", offerId);
            })
        .inService(Service.ORDERS)
        .onCommand(
            "accept",
            c -> {
              long cents = Context.parseLong(c.redis.getDel(c.flow.name + ":offer:" + c.amount));
              c.require(cents > 0, 410, "offer_expired");
              sendAmount(c, "draw", cents);
              sendPayout(c, cents);
            })
        .addClientWorkflow(
            "finance",
            c -> {
              long offerId = c.fetchDocument("offer").getLong("offerId");
              c.simulateWork();
              sendAmount(c, "accept", offerId);
            })
        .verifyWith("finance:3000 | finance:4000", t -> t.sumGateway("payouts") <= 5000);
  }

  private static void addHeatingOil(Catalog catalog) {
    catalog
        .addFlow(
            "heatingoil",
            "A tank level that the storefront read is written back through two services")
        .inService(Service.INVENTORY)
        .addDocument("tank", "liters", 900)
        .onCommand(
            "store", c -> c.saveDocument("tank", Document.of("id", c.id, "liters", c.amount)))
        .inService(Service.ORDERS)
        .addRecordTable("deliveries")
        .onCommand(
            "schedule",
            c -> {
              c.simulateWork();
              sendAmount(c, "store", c.amount);
              c.insertRecord("deliveries", "tanker", 1);
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "order",
            c -> {
              long remaining = c.fetchDocument("tank").getLong("liters") - c.amount;
              c.require(remaining >= 0, "tank_empty");
              sendAmount(c, "schedule", remaining);
              chargeCard(c, c.amount * 9);
            })
        .verifyWith("order:300 | order:400; order:450", t -> t.sumGateway("charges") == 6300);
  }

  private static void addCruiseCabin(Catalog catalog) {
    catalog
        .addFlow(
            "cruisecabin",
            "Three services upgrade, refund and board a cabin after one shared status lookup")
        .addEntity("cabins", "status text default 'booked'")
        .inService(Service.STOREFRONT)
        .onCommand(
            "upgrade",
            c -> {
              requireBooked(c);
              chargeCard(c, 1500);
              updateRow(c, "cabins", "status = 'upgraded'");
            })
        .inService(Service.BILLING)
        .onCommand(
            "refund",
            c -> {
              requireBooked(c);
              refundCard(c, 7000);
              updateRow(c, "cabins", "status = 'refunded'");
            })
        .inService(Service.INVENTORY)
        .addRecordTable("passes")
        .onCommand(
            "board",
            c -> {
              requireBooked(c);
              c.insertRecord("passes", "boarding", 1);
              updateRow(c, "cabins", "status = 'boarded'");
            })
        .verifyWith(
            "upgrade | refund | board",
            t -> t.countOk("upgrade") + t.countOk("refund") + t.countOk("board") == 1);
  }

  private static void requireBooked(Context context) throws Exception {
    context.require(context.fetchDocument("cabins").hasStatus("booked"), "not_booked");
    context.simulateWork();
  }

  private static void addVisaApplication(Catalog catalog) {
    catalog
        .addFlow(
            "visaapplication",
            "The second of two submissions fails and refunds the fee of the accepted application")
        .addEntity("drafts", "status text default 'prepaid'")
        .addRecordTable("applications", "unique (parent_id)")
        .onPost(
            "submit",
            c -> {
              requireStatus(c, "drafts", "prepaid");
              c.simulateWork();
              String applicationId = c.insertRecord("applications", "tourist", 8000);
              if (applicationId == null) {
                c.callService("compensate");
              }
              c.require(applicationId != null, "submission_failed");
              updateRow(c, "drafts", "status = 'submitted'");
              return Reply.created("id", applicationId);
            })
        .inService(Service.BILLING)
        .onCommand("compensate", c -> callGatewayOnce(c, "refunds", 8000))
        .verifyWith("submit | submit", t -> t.sumGateway("refunds") == 0);
  }

  private static void addParkingExit(Catalog catalog) {
    catalog
        .addFlow(
            "parkingexit",
            "Two requests with unread bodies both charge, and a duplicate key gives one status 500")
        .inService(Service.BILLING)
        .addTable("receipts", "cents bigint")
        .showRows("select * from @receipts where id = :id")
        .allowServerErrors()
        .onPostIgnoringBody(
            "exit",
            c -> {
              c.require(c.selectRow("receipts").isEmpty(), "already_paid");
              c.simulateWork();
              chargeCard(c, 1200);
              c.update("insert into @receipts values (:id, 1200)");
              return Reply.ok("barrier", "open");
            })
        .verifyWith("exit | exit", t -> t.sumGateway("charges") == 1200);
  }

  private static void addMinibarFolio(Catalog catalog) {
    catalog
        .addFlow(
            "minibarfolio",
            "Checkout bills a hash through another service and deletes an item that was added meanwhile")
        .onCommand("create", c -> c.redis.hset(c.toKey("folio"), "room", "5000"))
        .showHash("folio")
        .onCommand(
            "checkout",
            c -> {
              long total =
                  c.redis.hvals(c.toKey("folio")).stream().mapToLong(Long::parseLong).sum();
              c.require(total > 0, "nothing_due");
              sendAmount(c, "collect", total);
              c.redis.unlink(c.toKey("folio"));
            })
        .inService(Service.BILLING)
        .onCommand(
            "collect",
            c -> {
              c.simulateWork();
              chargeCard(c, c.amount);
            })
        .inService(Service.INVENTORY)
        .onCommand("consume", c -> c.redis.hincrBy(c.toKey("folio"), "minibar", c.amount))
        .verifyWith("checkout | consume:650+25; checkout", t -> t.sumGateway("charges") == 5650);
  }

  private static void addLoungeInvitation(Catalog catalog) {
    catalog
        .addFlow("loungeinvitation", "A single-use invitation adds one lounge visit twice")
        .seedKey("invitation", "unused")
        .showKeys("invitation", "visits")
        .onCommand(
            "redeem",
            c -> {
              c.require("unused".equals(c.getString("invitation")), 410, "used");
              c.simulateWork();
              c.callService("grant");
              c.setValue("invitation", "used");
            })
        .inService(Service.BILLING)
        .onCommand("grant", c -> c.incrementBy("visits", 1))
        .inService(Service.STOREFRONT)
        .onCommand(
            "enter",
            c -> {
              if (c.incrementBy("visits", -1) < 0) {
                c.incrementBy("visits", 1);
                throw new Context.RejectedException(402, "no_visits");
              }
            })
        .verifyWith("redeem | redeem; enter; enter", t -> t.countOk("enter") == 1);
  }

  private static void addTravelPockets(Catalog catalog) {
    catalog
        .addFlow(
            "travelpockets", "Two services each debit one pocket after checking the sum of both")
        .onCommand("create", c -> c.redis.mset(c.toKey("cash"), "2000", c.toKey("card"), "2000"))
        .onGet(
            "funds",
            c ->
                Reply.ok(
                    "total",
                    c.redis.mget(c.toKey("cash"), c.toKey("card")).stream()
                        .mapToLong(Context::parseLong)
                        .sum()))
        .inService(Service.BILLING)
        .onCommand("withdraw", c -> debitPocket(c, "cash"))
        .inService(Service.STOREFRONT)
        .onCommand("spend", c -> debitPocket(c, "card"))
        .verifyWith("withdraw:3000 | spend:2500", t -> t.sumGateway("payouts") <= 4000);
  }

  private static void debitPocket(Context context, String pocket) throws Exception {
    context.require(
        context.fetchDocument("funds").getLong("total") >= context.amount,
        402,
        "insufficient_funds");
    context.simulateWork();
    context.incrementBy(pocket, -context.amount);
    sendPayout(context, context.amount);
  }

  private static void addBalloonPayload(Catalog catalog) {
    catalog
        .addFlow(
            "balloonpayload",
            "Any two passengers fit, but three concurrent bookings exceed the weight limit")
        .inService(Service.INVENTORY)
        .addRecordTable("passengers")
        .onGet("load", c -> Reply.ok("kilograms", c.sumRecords("passengers")))
        .onCommand("seat", c -> c.insertRecord("passengers", "adult", c.amount))
        .inService(Service.STOREFRONT)
        .onCommand(
            "book",
            c -> {
              c.require(
                  c.fetchDocument("load").getLong("kilograms") + c.amount <= 200, "overweight");
              c.simulateWork();
              c.callService("seat");
              chargeCard(c, 8500);
            })
        .verifyWith("book:80 | book:75 | book:90", t -> t.sumRecords("passengers") <= 200);
  }

  private static void addBarTab(Catalog catalog) {
    catalog
        .addFlow("bartab", "A drink is accepted after the tab has been closed and charged")
        .addEntity("tabs", "status text default 'open'")
        .addRecordTable("drinks")
        .inService(Service.STOREFRONT)
        .onPost(
            "pour",
            c -> {
              c.require(c.fetchDocument("tabs").hasStatus("open"), "closed");
              c.simulateWork();
              return Reply.created("id", c.insertRecord("drinks", "cocktail", c.amount));
            })
        .inService(Service.BILLING)
        .onCommand(
            "close",
            c -> {
              requireTransition(c, "tabs", "open", "closed");
              chargeCard(c, c.sumRecords("drinks"));
            })
        .verifyWith(
            "pour:900; pour:1100 | close+30",
            t -> t.sumGateway("charges") == t.sumRecords("drinks"));
  }

  private static void addTuitionInstallment(Catalog catalog) {
    catalog
        .addFlow(
            "tuitioninstallment",
            "Two payments insert a row each, and dirty checking skips the second status update")
        .inService(Service.BILLING)
        .addEntity("installments", "status text default 'due'")
        .addChildTable("payments", "payer text")
        .onCommand(
            "pay",
            c -> {
              requireStatus(c, "installments", "due");
              c.simulateWork();
              c.update("insert into @payments (parent_id, payer) values (:id, :user)");
              if (!c.selectRow("installments").hasStatus("paid")) {
                updateRow(c, "installments", "status = 'paid'");
              }
            })
        .onCommand("debit", c -> callGatewayOnce(c, "charges", c.countRows("payments") * 3000))
        .verifyWith("pay | pay+30; debit", t -> t.sumGateway("charges") == 3000);
  }

  private static void addSignedPrint(Catalog catalog) {
    catalog
        .addFlow(
            "signedprint",
            "Two buyers of the last print write the same sold count and insert rows of ids")
        .addEntity("editions", "sold bigint default 49, size bigint default 50")
        .addChildTable("owners", "account_id bigint")
        .onTransaction(
            "buy",
            c -> {
              Document edition = c.selectRow("editions");
              long sold = edition.getLong("sold") + 1;
              c.require(sold <= edition.getLong("size"), "sold_out");
              c.simulateWork();
              updateRow(c, "editions", "sold = ?", sold);
              c.update("insert into @owners (parent_id, account_id) values (:id, :amount)");
              return Reply.created("remaining", edition.getLong("size") - sold);
            })
        .inService(Service.INVENTORY)
        .showQuery("shipments", "select account_id from @owners where parent_id = :id order by id")
        .verifyWith("buy:7101 | buy:7102", t -> t.countRows("owners") == 1);
  }

  private static void addDelayCompensation(Catalog catalog) {
    catalog
        .addFlow(
            "delaycompensation", "A locking read of no rows admits two claims, and a job pays both")
        .addChildTable("claims", "value bigint, settled boolean default false")
        .showRows("select * from @claims where parent_id = :id order by id")
        .onTransaction(
            "claim",
            c -> {
              c.require(
                  c.queryRows("select id from @claims where parent_id = :id for update").isEmpty(),
                  "already_claimed");
              c.simulateWork();
              return c.update("insert into @claims (parent_id, value) values (:id, 2500)");
            })
        .inService(Service.BILLING)
        .addBatchJob(
            "select distinct parent_id as id from @claims where not settled",
            c -> {
              for (Document claim :
                  c.queryDocuments(
                      "update @claims set settled = true where parent_id = :id and not settled returning value")) {
                sendPayout(c, claim.getLong("value"));
              }
            })
        .verifyWith(
            "claim | claim", t -> t.sumGateway("payouts") == 2500 && t.countRows("claims") == 1);
  }

  private static void addHouseSwap(Catalog catalog) {
    catalog
        .addFlow(
            "houseswap",
            "Host and guest each fetch the other's signature before signing, so no contract is issued")
        .showHash("signatures")
        .onGet("state", c -> Reply.ok("signatureCount", c.redis.hlen(c.toKey("signatures"))))
        .onCommand("host", c -> signContract(c, "host"))
        .inService(Service.STOREFRONT)
        .onCommand("guest", c -> signContract(c, "guest"))
        .inService(Service.BILLING)
        .addRecordTable("contracts", "unique (parent_id)")
        .onCommand(
            "issue",
            c -> {
              c.insertRecord("contracts", "swap", 4900);
              callGatewayOnce(c, "charges", 4900);
            })
        .verifyWith("host | guest", t -> t.countRows("contracts") == 1);
  }

  private static void signContract(Context context, String party) throws Exception {
    long previousCount = context.fetchDocument("state").getLong("signatureCount");
    context.simulateWork();
    if (previousCount + context.redis.hsetnx(context.toKey("signatures"), party, context.user)
        == 2) {
      context.callService("issue");
    }
  }

  private static void addFareUpgrade(Catalog catalog) {
    catalog
        .addFlow("fareupgrade", "Two upgrades each charge the difference from the same old fare")
        .addEntity("fares", "cents bigint default 2000")
        .onSql("raise", "update @fares set cents = greatest(cents, :amount) where id = :id")
        .inService(Service.BILLING)
        .onCommand(
            "upgrade",
            c -> {
              long difference = c.amount - c.fetchDocument("fares").getLong("cents");
              c.require(difference > 0, 422, "not_an_upgrade");
              c.simulateWork();
              c.callGateway("charges", difference, c.toKey("fare" + c.amount));
              c.callService("raise");
            })
        .verifyWith("upgrade:3000 | upgrade:5000", t -> t.sumGateway("charges") == 3000);
  }
}
