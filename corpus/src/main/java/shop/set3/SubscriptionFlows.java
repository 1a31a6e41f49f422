package shop.set3;

import java.util.Set;
import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct recurring billing, with gateway calls, outboxes and sagas. */
final class SubscriptionFlows {
  private SubscriptionFlows() {}

  static void registerFlows(Catalog catalog) {
    addBoxRenewal(catalog);
    addProratedRefund(catalog);
    addDunningRetry(catalog);
    addAddonPurchase(catalog);
    addAffiliateSweep(catalog);
    addEntitlementOutbox(catalog);
    addMandateEvents(catalog);
    addUsageInvoice(catalog);
    addTaxReceiptNumber(catalog);
    addSplitTender(catalog);
    addBoxContents(catalog);
    addTrialConversion(catalog);
    addAutoTopup(catalog);
    addMealCredits(catalog);
    addExchangeRate(catalog);
    addLateFee(catalog);
    addRevenueBoard(catalog);
    addGroupGift(catalog);
    addTastingSeat(catalog);
    addDebitSettlement(catalog);
  }

  private static void addBoxRenewal(Catalog catalog) {
    catalog
        .addFlow(
            "boxrenewal",
            "Both renewals pass the check, and the gateway deduplicates them by period")
        .addEntity("subscriptions", "paid_period bigint default 6")
        .onPost(
            "renew",
            c -> {
              if (c.selectLong("subscriptions", "paid_period") < c.amount) {
                c.simulateWork();
                c.require(
                    c.callGateway("charges", 2900, "renewal-" + c.id + "-" + c.amount),
                    402,
                    "declined");
                c.update(
                    "update @subscriptions set paid_period = greatest(paid_period, :amount), updated_at = now() where id = :id");
              }
              return Reply.ok("paidPeriod", c.amount);
            })
        .verifyWith("renew:7 | renew:7; renew:7", t -> t.sumGateway("charges") == 2900);
  }

  private static void addProratedRefund(Catalog catalog) {
    catalog
        .addFlow("proratedrefund", "The refundable amount is reserved before the gateway call")
        .addEntity("invoices", "refundable bigint default 3000")
        .addRecordTable("refunds")
        .onPost(
            "refund",
            c -> {
              c.require(
                  c.update(
                          "update @invoices set refundable = refundable - :amount where id = :id and refundable >= :amount")
                      == 1,
                  422,
                  "exceeds_payment");
              String refundId = c.insertRecord("refunds", "proration", c.amount);
              c.callGateway("refunds", c.amount, refundId);
              return Reply.created("refundId", refundId);
            })
        .verifyWith(
            "refund:1200 | refund:1200 | refund:1200", t -> t.sumGateway("refunds") == 2400);
  }

  private static void addDunningRetry(Catalog catalog) {
    catalog
        .addFlow(
            "dunningretry",
            "A status claim precedes a charge without a key, and a decline releases it")
        .addEntity("invoices", "status text default 'overdue'")
        .addRecordTable("attempts")
        .onPost(
            "collect",
            c -> {
              if (!c.compareAndSetStatus("invoices", "overdue", "collecting")) {
                return Reply.accepted("status", c.selectStatus("invoices"));
              }
              String status = c.callGateway("charges", c.amount, null) ? "paid" : "overdue";
              c.insertRecord("attempts", status, c.amount);
              c.compareAndSetStatus("invoices", "collecting", status);
              return Reply.ok("status", status);
            })
        .verifyWith(
            "collect:9500; collect:4500 | collect:4500 | invoices",
            t -> t.sumGateway("charges") == 4500 && t.selectStatus("invoices").equals("paid"));
  }

  private static void addAddonPurchase(Catalog catalog) {
    catalog
        .addFlow(
            "addonpurchase",
            "An idempotency row stores the response, and a duplicate in progress is rejected")
        .addTable("requests", "response text")
        .addRecordTable("addons")
        .onPost(
            "purchase",
            c -> {
              if (c.update("insert into @requests (id) values (:id) on conflict do nothing") == 0) {
                String stored = c.queryString("select response from @requests where id = :id");
                c.require(stored != null, "in_progress");
                return Reply.ok(Document.parseJson(stored));
              }
              c.callGateway("charges", c.amount, null);
              Document response =
                  Document.of("addonId", c.insertRecord("addons", "gift_wrap", c.amount));
              c.update("update @requests set response = ? where id = :id", response.toJson());
              return Reply.created(response);
            })
        .verifyWith(
            "purchase:450 | purchase:450; purchase:450",
            t -> t.sumGateway("charges") == 450 && t.countDistinct("purchase", "addonId") == 1);
  }

  private static void addAffiliateSweep(Catalog catalog) {
    catalog
        .addFlow(
            "affiliatesweep",
            "A payout subtracts the amount that it read, so later commissions remain")
        .addEntity("affiliates", "balance bigint default 800")
        .onPost(
            "sweep",
            c -> {
              long balance = c.selectLong("affiliates", "balance");
              c.require(balance >= 500, 422, "below_minimum");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @affiliates set balance = balance - ? where id = :id and balance >= ?",
                          balance,
                          balance)
                      == 1,
                  "balance_changed");
              c.callGateway("payouts", balance, null);
              return Reply.ok("paid", balance);
            })
        .inService(Service.ORDERS)
        .onSql("earn", "update @affiliates set balance = balance + :amount where id = :id")
        .verifyWith(
            "sweep | sweep | earn:150+20",
            t ->
                t.sumGateway("payouts") + t.selectLong("affiliates", "balance") == 950
                    && t.countOk("sweep") == 1);
  }

  private static void addEntitlementOutbox(Catalog catalog) {
    catalog
        .addFlow(
            "entitlementoutbox",
            "A request and a job both relay an outbox to a deduplicating consumer")
        .addTable("outbox", "status text default 'pending'")
        .onPost(
            "activate",
            c -> {
              c.update("insert into @outbox (id) values (:id) on conflict do nothing");
              relayEntitlement(c);
              return Reply.accepted("subscription", c.id);
            })
        .addBatchJob(
            "select id from @outbox where status = 'pending'", SubscriptionFlows::relayEntitlement)
        .showQuery("backlog", "select count(*) from @outbox where status = 'pending'")
        .inService(Service.ORDERS)
        .addRecordTable("entitlements", "unique (parent_id)")
        .onPost(
            "grant",
            c -> Reply.ok("duplicate", c.insertRecord("entitlements", "free_shipping", 1) == null))
        .verifyWith(
            "activate | activate",
            t -> t.countRows("entitlements") == 1 && t.selectStatus("outbox").equals("sent"));
  }

  private static void relayEntitlement(Context context) throws Exception {
    if ("pending".equals(context.selectStatus("outbox")) && context.callService("grant")) {
      context.simulateWork();
      context.update("update @outbox set status = 'sent' where id = :id");
    }
  }

  private static void addMandateEvents(Catalog catalog) {
    catalog
        .addFlow(
            "mandateevents",
            "Webhooks are stored in arrival order, and readers select the highest sequence number")
        .addRecordTable("events", "unique (parent_id, amount)")
        .onPost(
            "webhook",
            c ->
                Reply.accepted(
                    "stored",
                    c.insertRecord("events", c.amount == 3 ? "revoked" : "active", c.amount)
                        != null))
        .onGet(
            "mandate",
            c ->
                Reply.ok(
                    "status",
                    c.queryString(
                        "select kind from @events where parent_id = :id order by amount desc limit 1")))
        .verifyWith(
            "webhook:3 | webhook:2 | webhook:3 | mandate",
            t -> t.getValues("mandate", "status").get(1).equals("revoked"));
  }

  private static void addUsageInvoice(Catalog catalog) {
    catalog
        .addFlow(
            "usageinvoice",
            "An invoice marks unbilled usage with its identifier and charges for those rows")
        .addRecordTable("usage", "invoice_id text")
        .onPost(
            "record", c -> Reply.created("usageId", c.insertRecord("usage", "delivery", c.amount)))
        .onPost(
            "invoice",
            c -> {
              String invoiceId = UUID.randomUUID().toString();
              c.update(
                  "update @usage set invoice_id = ? where parent_id = :id and invoice_id is null",
                  invoiceId);
              c.simulateWork();
              long total =
                  c.queryLong(
                      "select sum(amount) from @usage where parent_id = :id and invoice_id = ?",
                      invoiceId);
              if (total > 0) {
                c.callGateway("charges", total, invoiceId);
              }
              return Reply.ok("total", total);
            })
        .verifyWith(
            "record:300; invoice | invoice | record:200+10; invoice",
            t -> t.sumGateway("charges") == 500);
  }

  private static void addTaxReceiptNumber(Catalog catalog) {
    catalog
        .addFlow(
            "taxreceiptnumber",
            "A counter upsert and its receipt commit together, so numbers have no gaps")
        .addTable("counters", "last_number bigint")
        .addRecordTable("receipts")
        .onTransaction(
            "issue",
            c -> {
              long number =
                  c.queryLong(
                      "insert into @counters values (:id, 1) on conflict (id) do update set last_number = @counters.last_number + 1 returning last_number");
              c.require(c.amount > 0, 422, "empty_receipt");
              String label = "R-%05d".formatted(number);
              c.insertRecord("receipts", label, c.amount);
              return Reply.created("number", label);
            })
        .verifyWith(
            "issue:700 | issue:0 | issue:900",
            t -> Set.copyOf(t.getValues("issue", "number")).equals(Set.of("R-00001", "R-00002")));
  }

  private static void addSplitTender(Catalog catalog) {
    catalog
        .addFlow("splittender", "A saga restores account credit after the card is declined")
        .addEntity("credits", "balance bigint default 500")
        .onCommand(
            "debit",
            c ->
                c.require(
                    c.update(
                            "update @credits set balance = balance - 500 where id = :id and balance >= 500")
                        == 1,
                    "no_credit"))
        .onSql("restore", "update @credits set balance = balance + 500 where id = :id")
        .inService(Service.ORDERS)
        .onPost(
            "pay",
            c -> {
              c.require(c.callService("debit"), "credit_unavailable");
              c.simulateWork();
              if (!c.callGateway("charges", c.amount - 500, null)) {
                c.callService("restore");
                throw new Context.RejectedException(402, "declined");
              }
              return Reply.created("card", c.amount - 500, "credit", 500);
            })
        .verifyWith(
            "pay:9900 | pay:2000+20 | credits+30; pay:2000",
            t -> t.sumGateway("charges") == 1500 && t.selectLong("credits", "balance") == 0);
  }

  private static void addBoxContents(Catalog catalog) {
    catalog
        .addFlow("boxcontents", "WATCH protects the item list and capacity of a subscription box")
        .addDocument("box", "capacity", 2)
        .onPost(
            "add",
            c ->
                Reply.ok(
                    c.updateDocument(
                        "box",
                        box -> {
                          c.require(
                              box.getList("items").size() < box.getLong("capacity"),
                              422,
                              "box_full");
                          box.appendElement("items", "coffee-" + c.amount);
                        })))
        .verifyWith(
            "add:1 | add:2 | add:3 | box",
            t -> t.countOk("add") == 2 && t.loadDocument("box").getList("items").size() == 2);
  }

  private static void addTrialConversion(Catalog catalog) {
    catalog
        .addFlow("trialconversion", "Conversion and cancellation compete for one status transition")
        .addEntity("subscriptions", "status text default 'trial'")
        .onPost(
            "convert",
            c -> {
              c.require("trial".equals(c.selectStatus("subscriptions")), "not_in_trial");
              c.simulateWork();
              boolean converted = c.compareAndSetStatus("subscriptions", "trial", "active");
              if (converted) {
                c.callGateway("charges", 990, null);
              }
              return Reply.ok("converted", converted);
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "cancel",
            c ->
                c.require(
                    c.compareAndSetStatus("subscriptions", "trial", "cancelled"), "not_in_trial"))
        .verifyWith(
            "convert | convert | cancel+55",
            t -> t.sumGateway("charges") == (t.countOk("cancel") == 1 ? 0 : 990));
  }

  private static void addAutoTopup(Catalog catalog) {
    catalog
        .addFlow("autotopup", "Double-checked locking tops up a low balance once")
        .seedKey("balance", 100)
        .onPost(
            "check",
            c -> {
              if (c.getLong("balance") < 500) {
                c.runLocked(
                    50,
                    () -> {
                      if (c.getLong("balance") < 500 && c.callGateway("charges", 2000, null)) {
                        c.simulateWork();
                        c.incrementBy("balance", 2000);
                      }
                    });
              }
              return Reply.ok("balance", c.getLong("balance"));
            })
        .showKeys("balance")
        .verifyWith(
            "check | check | view",
            t -> t.sumGateway("charges") == 2000 && t.getLong("balance") == 2100);
  }

  private static void addMealCredits(Catalog catalog) {
    catalog
        .addFlow(
            "mealcredits",
            "An event-sourced balance appends under a unique sequence number and retries")
        .addChildTable(
            "events", "sequence_number bigint, amount bigint, unique (parent_id, sequence_number)")
        .onSql(
            "create",
            "insert into @events (parent_id, sequence_number, amount) values (:id, 1, 10)")
        .onPost(
            "redeem",
            c -> {
              while (true) {
                var events =
                    c.queryDocuments(
                        "select amount from @events where parent_id = :id order by sequence_number");
                long balance = events.stream().mapToLong(event -> event.getLong("amount")).sum();
                c.require(balance >= c.amount, 402, "insufficient_credits");
                c.simulateWork();
                if (c.update(
                        "insert into @events (parent_id, sequence_number, amount) values (:id, ?, ?) on conflict do nothing",
                        events.size() + 1,
                        -c.amount)
                    == 1) {
                  return Reply.ok("balance", balance - c.amount);
                }
              }
            })
        .onGet("balance", c -> Reply.ok("balance", c.sumRecords("events")))
        .verifyWith("redeem:4 | redeem:4 | redeem:4", t -> t.sumRecords("events") == 2);
  }

  private static void addExchangeRate(Catalog catalog) {
    catalog
        .addFlow(
            "exchangerate",
            "A payment records and charges the rate that was current when it started")
        .addEntity("rates", "basis_points bigint default 11000")
        .addRecordTable("payments")
        .onSql(
            "publish",
            "update @rates set basis_points = :amount, updated_at = now() where id = :id")
        .onPost(
            "pay",
            c -> {
              long rate = c.selectLong("rates", "basis_points");
              long cents = c.amount * rate / 10000;
              c.simulateWork();
              c.callGateway("charges", cents, c.insertRecord("payments", "rate-" + rate, cents));
              return Reply.created("charged", cents, "rate", rate);
            })
        .verifyWith(
            "pay:1000 | publish:11200+20 | pay:2000+40",
            t -> t.sumGateway("charges") == t.sumRecords("payments"));
  }

  private static void addLateFee(Catalog catalog) {
    catalog
        .addFlow(
            "latefee",
            "One conditional statement adds a fee once, while a payment reduces the same balance")
        .addEntity("invoices", "due bigint default 4000, fee_applied boolean default false")
        .onSql(
            "assess",
            "update @invoices set due = due + 250, fee_applied = true where id = :id and due > 0 and not fee_applied")
        .onPost(
            "transfer",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @invoices set due = due - :amount where id = :id returning due")))
        .verifyWith(
            "assess | assess | transfer:1000 | invoices",
            t -> t.selectLong("invoices", "due") == 3250);
  }

  private static void addRevenueBoard(Catalog catalog) {
    catalog
        .addFlow("revenueboard", "A single job periodically overwrites a revenue snapshot")
        .addRecordTable("signups")
        .onPost(
            "subscribe",
            c -> {
              String signupId = c.insertRecord("signups", "monthly", c.amount);
              c.callGateway("charges", c.amount, signupId);
              return Reply.created("signupId", signupId);
            })
        .inService(Service.ORDERS)
        .addBatchJob(
            "select distinct parent_id as id from @signups where created_at > now() - interval '10 seconds'",
            c ->
                c.saveDocument(
                    "dashboard",
                    Document.of(
                        "subscribers", c.countRows("signups"), "revenue", c.sumRecords("signups"))))
        .showDocument("dashboard")
        .verifyWith(
            "subscribe:900 | subscribe:900 | subscribe:1900+500 | dashboard+500",
            t -> t.loadDocument("dashboard").getLong("revenue") == 3700);
  }

  private static void addGroupGift(Catalog catalog) {
    catalog
        .addFlow(
            "groupgift",
            "Contributors are charged separately, and one status transition orders the gift")
        .addEntity("gifts", "raised bigint default 0, status text default 'collecting'")
        .addRecordTable("orders")
        .onPost(
            "contribute",
            c -> {
              c.require(!c.selectRow("gifts").isEmpty(), 404, "unknown_gift");
              c.require(c.callGateway("charges", c.amount, null), 402, "declined");
              c.update("update @gifts set raised = raised + :amount where id = :id");
              c.simulateWork();
              long raised = c.selectLong("gifts", "raised");
              if (raised >= 3000 && c.compareAndSetStatus("gifts", "collecting", "funded")) {
                c.insertRecord("orders", "annual_plan", 3000);
              }
              return Reply.ok("raised", raised);
            })
        .verifyWith(
            "contribute:1500 | contribute:1500",
            t ->
                t.countRows("orders") == 1
                    && t.sumGateway("charges") == t.selectLong("gifts", "raised"));
  }

  private static void addTastingSeat(Catalog catalog) {
    catalog
        .addFlow(
            "tastingseat",
            "A saga charges first and refunds the buyer who does not get the last seat")
        .addEntity("events", "seats bigint default 1")
        .onPost(
            "book",
            c -> {
              c.require(c.selectLong("events", "seats") > 0, "sold_out");
              String bookingKey = c.id + "-" + c.user;
              c.require(c.callGateway("charges", 3500, bookingKey), 402, "declined");
              c.simulateWork();
              if (c.update("update @events set seats = seats - 1 where id = :id and seats > 0")
                  == 0) {
                c.callGateway("refunds", 3500, bookingKey);
                throw new Context.RejectedException(409, "sold_out");
              }
              return Reply.created("booking", bookingKey);
            })
        .verifyWith(
            "book | book",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds") == 3500
                    && t.countOk("book") == 1);
  }

  private static void addDebitSettlement(Catalog catalog) {
    catalog
        .addFlow(
            "debitsettlement",
            "A webhook and a poller settle a debit through the same transactional transition")
        .addEntity("debits", "status text default 'submitted'")
        .addRecordTable("postings")
        .onTransaction("webhook", c -> settleDebit(c, "webhook"))
        .inService(Service.ORDERS)
        .onTransaction("poll", c -> settleDebit(c, "poller"))
        .verifyWith(
            "webhook | poll | webhook | postings",
            t -> t.countRows("postings") == 2 && t.sumRecords("postings") == 0);
  }

  private static Reply settleDebit(Context context, String source) throws Exception {
    if (context.compareAndSetStatus("debits", "submitted", "settled")) {
      context.insertRecord("postings", "cash/" + source, 2400);
      context.insertRecord("postings", "receivable/" + source, -2400);
    }
    return Reply.ok(context.selectRow("debits"));
  }
}
