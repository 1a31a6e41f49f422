package shop.set2;

import java.sql.Connection;
import java.time.Instant;
import java.util.UUID;
import redis.clients.jedis.params.SetParams;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct payments, ledgers and reconcilers. */
final class TreasuryFlows {
  private TreasuryFlows() {}

  static void registerFlows(Catalog catalog) {
    addCapture(catalog);
    addRunningBalance(catalog);
    addPartialRefund(catalog);
    addWebhookInbox(catalog);
    addGaplessInvoice(catalog);
    addRenewal(catalog);
    addPayoutBatch(catalog);
    addDoubleEntry(catalog);
    addStoreCredit(catalog);
    addPaymentPoller(catalog);
    addGiftBalance(catalog);
    addExchangeRate(catalog);
    addLateFee(catalog);
    addLoyaltyTier(catalog);
    addCreditExposure(catalog);
    addUsageBilling(catalog);
    addDonations(catalog);
    addCardRetry(catalog);
    addEscrow(catalog);
    addFencedStatement(catalog);
  }

  private static void addCapture(Catalog catalog) {
    catalog
        .addFlow("capture", "Both requests may call the gateway, under the same idempotency key")
        .addEntity("payment", "status text default 'authorized'")
        .addRecordTable("attempts")
        .onPost(
            "capture",
            c -> {
              if (c.selectRow("payment").hasStatus("authorized")) {
                c.simulateWork();
                c.callGateway("charges", 1200, "capture-" + c.id);
                c.insertRecord("attempts", "gateway_called", 0);
                c.update(
                    "update @payment set status = 'captured', updated_at = now() where id = :id");
              }
              return Reply.ok(c.selectRow("payment"));
            })
        .verifyWith(
            "capture|capture",
            t -> t.sumGateway("charges") == 1200 && t.selectRow("payment").hasStatus("captured"));
  }

  private static void addRunningBalance(Catalog catalog) {
    catalog
        .addFlow("runningbalance", "A locked wallet writes ledger entries with running balances")
        .addEntity("wallet", "balance bigint default 1000")
        .addRecordTable("ledger", "balance_after bigint")
        .onTransaction(
            "spend",
            c -> {
              long balance = c.lockRow("wallet").getLong("balance") - c.amount;
              c.require(balance >= 0, 402, "insufficient_funds");
              c.simulateWork();
              c.update(
                  "update @wallet set balance = ?, updated_at = now() where id = :id", balance);
              return Reply.created(
                  c.queryDocument(
                      "insert into @ledger (parent_id, amount, balance_after) values (:id, :amount, ?) returning *",
                      balance));
            })
        .verifyWith(
            "spend:600|spend:300|spend:500",
            t ->
                t.selectRow("wallet").getLong("balance") + t.sumRecords("ledger") == 1000
                    && t.sumRecords("ledger") <= 1000);
  }

  private static void addPartialRefund(Catalog catalog) {
    catalog
        .addFlow("partialrefund", "The refundable amount is reserved before the gateway call")
        .addEntity("payment", "refundable bigint default 1000")
        .addRecordTable("refunds")
        .onPost(
            "refund",
            c -> {
              c.require(
                  c.update(
                          "update @payment set refundable = refundable - :amount, updated_at = now() where id = :id and refundable >= :amount")
                      == 1,
                  422,
                  "exceeds_capture");
              var refundId = c.insertRecord("refunds", "partial", c.amount);
              c.simulateWork();
              c.callGateway("refunds", c.amount, refundId);
              return Reply.created("refundId", refundId, "payment", c.selectRow("payment"));
            })
        .verifyWith("refund:400|refund:400|refund:400", t -> t.sumGateway("refunds") == 800);
  }

  private static void addWebhookInbox(Catalog catalog) {
    catalog
        .addFlow("webhookinbox", "Every delivery is logged, and one credits the account")
        .addEntity("account", "balance bigint default 0")
        .addTable("events", "received_at timestamptz default now()")
        .addRecordTable("deliveries")
        .onTransaction(
            "receive",
            c -> {
              boolean first =
                  c.update("insert into @events (id) values (:id) on conflict do nothing") == 1;
              if (first) {
                c.simulateWork();
                c.update(
                    "update @account set balance = balance + :amount, updated_at = now() where id = :id");
              }
              return Reply.ok(
                  "deliveryId",
                  c.insertRecord("deliveries", first ? "processed" : "duplicate", c.amount),
                  "duplicate",
                  !first);
            })
        .verifyWith(
            "receive:500|receive:500",
            t ->
                t.selectRow("account").getLong("balance") == 500 && t.countRows("deliveries") == 2);
  }

  private static void addGaplessInvoice(Catalog catalog) {
    catalog
        .addFlow("gaplessinvoice", "A counter row assigns consecutive invoice numbers")
        .addEntity("series", "last_number bigint default 1000")
        .addRecordTable("invoices")
        .onTransaction(
            "issue",
            c -> {
              var number =
                  "INV-"
                      + c.queryLong(
                          "update @series set last_number = last_number + 1 where id = :id returning last_number");
              c.simulateWork();
              return Reply.created(
                  "invoiceId", c.insertRecord("invoices", number, c.amount), "number", number);
            })
        .verifyWith(
            "issue:100|issue:200|issue:300",
            t ->
                t.countDistinct("issue", "number") == 3
                    && t.selectRow("series").getLong("last_number") == 1003);
  }

  private static void addRenewal(Catalog catalog) {
    catalog
        .addFlow("renewal", "Double-checked locking renews a subscription once")
        .addDocument("subscription", "status", "due", "period", 4)
        .onPost(
            "renew",
            c -> {
              if (c.loadDocument("subscription").hasStatus("due")) {
                c.runLocked(
                    50,
                    () -> {
                      var subscription = c.loadDocument("subscription");
                      if (subscription.hasStatus("due")) {
                        c.callGateway("charges", 999, UUID.randomUUID().toString());
                        c.simulateWork();
                        c.saveDocument(
                            "subscription",
                            subscription.set("status", "active").incrementField("period", 1));
                      }
                    });
              }
              return Reply.ok(c.loadDocument("subscription"));
            })
        .verifyWith(
            "renew|renew",
            t ->
                t.sumGateway("charges") == 999
                    && t.loadDocument("subscription").getLong("period") == 5);
  }

  private static void addPayoutBatch(Catalog catalog) {
    catalog
        .addFlow("payoutbatch", "A payout tags earnings with its batch id and pays only those")
        .addRecordTable("earnings", "batch uuid")
        .onPost(
            "earn", c -> Reply.created("earningId", c.insertRecord("earnings", "sale", c.amount)))
        .onPost(
            "settle",
            c -> {
              var batchId = UUID.randomUUID();
              c.update(
                  "update @earnings set batch = ? where parent_id = :id and batch is null",
                  batchId);
              c.simulateWork();
              long total =
                  c.queryLong(
                      "select sum(amount) from @earnings where parent_id = :id and batch = ?",
                      batchId);
              if (total > 0) {
                c.callGateway("payouts", total, batchId.toString());
              }
              return Reply.ok("batchId", batchId, "total", total);
            })
        .verifyWith(
            "earn:300;settle|earn:200+10|settle+30;settle", t -> t.sumGateway("payouts") == 500);
  }

  private static void addDoubleEntry(Catalog catalog) {
    catalog
        .addFlow("doubleentry", "Balanced postings commit together while a trial balance is read")
        .addRecordTable("postings")
        .onTransaction(
            "post",
            c -> {
              var debitId = c.insertRecord("postings", "receivable", c.amount);
              c.simulateWork();
              return Reply.created(
                  "debitId", debitId, "creditId", c.insertRecord("postings", "revenue", -c.amount));
            })
        .onGet("balance", c -> Reply.ok("difference", c.sumRecords("postings")))
        .verifyWith(
            "post:120|post:80|balance+30",
            t ->
                t.countRows("postings") == 4
                    && t.getValues("balance", "difference").stream().allMatch("0"::equals));
  }

  private static void addStoreCredit(Catalog catalog) {
    catalog
        .addFlow("storecredit", "REPEATABLE READ retries a conflicting read-modify-write")
        .addEntity("credit", "balance bigint default 100")
        .onTransaction(
            "grant",
            Connection.TRANSACTION_REPEATABLE_READ,
            c -> {
              long balance = c.selectRow("credit").getLong("balance") + c.amount;
              c.simulateWork();
              c.update(
                  "update @credit set balance = ?, updated_at = now() where id = :id", balance);
              return Reply.ok("balance", balance, "currency", "EUR");
            })
        .verifyWith("grant:20|grant:35", t -> t.selectRow("credit").getLong("balance") == 155);
  }

  private static void addPaymentPoller(Catalog catalog) {
    catalog
        .addFlow("paymentpoller", "A webhook and a reconciler settle the same payment once")
        .addEntity("payment", "status text default 'pending'")
        .addRecordTable("receipts")
        .onTransaction(
            "webhook",
            c -> {
              boolean settled = c.compareAndSetStatus("payment", "pending", "settled");
              if (settled) {
                c.insertRecord("receipts", "webhook", 700);
              }
              return Reply.ok("applied", settled);
            })
        .addBatchJob(
            "select id from @payment where status = 'pending'",
            c -> {
              c.simulateWork();
              c.runTransaction(
                  () -> {
                    if (c.compareAndSetStatus("payment", "pending", "settled")) {
                      c.insertRecord("receipts", "poller", 700);
                    }
                  });
            })
        .verifyWith("webhook+250|webhook+280", t -> t.sumRecords("receipts") == 700);
  }

  private static void addGiftBalance(Catalog catalog) {
    catalog
        .addFlow("giftbalance", "WATCH protects a gift card and its embedded history")
        .addDocument("card", "balance", 100)
        .onPost(
            "debit",
            c ->
                Reply.ok(
                    c.updateDocument(
                        "card",
                        card -> {
                          c.require(card.getLong("balance") >= c.amount, 402, "insufficient_funds");
                          card.incrementField("balance", -c.amount)
                              .appendElement(
                                  "history",
                                  Document.of(
                                      "id",
                                      UUID.randomUUID().toString(),
                                      "amount",
                                      c.amount,
                                      "at",
                                      Instant.now().toString()));
                        })))
        .inService(Service.ORDERS)
        .addRecordTable("orders")
        .onPost(
            "checkout",
            c -> {
              var card = c.fetchDocument("debit");
              return Reply.created(
                  "orderId",
                  c.insertRecord("orders", "gift_card", c.amount),
                  "remaining",
                  card.getLong("balance"));
            })
        .verifyWith(
            "checkout:60|checkout:30|checkout:50",
            t ->
                t.loadDocument("card").getLong("balance") + t.sumRecords("orders") == 100
                    && t.sumRecords("orders") <= 100);
  }

  private static void addExchangeRate(Catalog catalog) {
    catalog
        .addFlow("exchangerate", "A script keeps the quote with the newest sequence")
        .onGet("rate", c -> Reply.ok(c.redis.hgetAll(c.toKey("rate"))))
        .onPost(
            "publish",
            c ->
                Reply.ok(
                    "applied",
                    c.evalScript(
                        "if tonumber(redis.call('hget', KEYS[1], 'sequence') or 0) >= tonumber(ARGV[1]) then return 0 end redis.call('hset', KEYS[1], 'sequence', ARGV[1], 'basisPoints', ARGV[2], 'receivedAt', ARGV[3]) return 1",
                        "rate",
                        c.amount,
                        10800 + c.amount,
                        Instant.now().toString())))
        .onGet("convert", c -> Reply.ok("cents", c.getField("rate", "basisPoints") * 5))
        .verifyWith(
            "publish:1;publish:3|publish:2|convert",
            t -> t.getField("rate", "basisPoints") == 10803);
  }

  private static void addLateFee(Catalog catalog) {
    catalog
        .addFlow("latefee", "A unique billing period prevents a second late fee")
        .addEntity("invoice", "due bigint default 2000")
        .addRecordTable("fees", "unique (parent_id, kind)")
        .onTransaction(
            "assess",
            c -> {
              c.require(c.countRows("fees") == 0, "already_assessed");
              c.simulateWork();
              var feeId = c.insertRecord("fees", "period-1", 150);
              c.require(feeId != null, "already_assessed");
              return Reply.created(
                  c.queryDocument(
                          "update @invoice set due = due + 150, updated_at = now() where id = :id returning due")
                      .set("feeId", feeId));
            })
        .verifyWith("assess|assess|invoice", t -> t.selectRow("invoice").getLong("due") == 2150);
  }

  private static void addLoyaltyTier(Catalog catalog) {
    catalog
        .addFlow("loyaltytier", "Points accumulate atomically, and the tier only rises")
        .addEntity("member", "points bigint default 0, tier bigint default 0")
        .onPost(
            "earn",
            c -> {
              long points =
                  c.queryLong(
                      "update @member set points = points + :amount where id = :id returning points");
              c.simulateWork();
              return Reply.ok(
                  c.queryDocument(
                      "update @member set tier = greatest(tier, ?), updated_at = now() where id = :id returning *",
                      points / 100));
            })
        .onGet("discount", c -> Reply.ok("percent", c.selectRow("member").getLong("tier") * 5))
        .verifyWith("earn:120|earn:110|discount", t -> t.selectRow("member").getLong("tier") == 2);
  }

  private static void addCreditExposure(Catalog catalog) {
    catalog
        .addFlow("creditexposure", "SERIALIZABLE protects a limit that spans two tables")
        .addRecordTable("loans")
        .addRecordTable("guarantees")
        .onTransaction(
            "borrow",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              c.require(
                  c.sumRecords("loans") + c.sumRecords("guarantees") + c.amount <= 1000,
                  402,
                  "credit_limit");
              c.simulateWork();
              return Reply.created("loanId", c.insertRecord("loans", "net30", c.amount));
            })
        .inService(Service.ORDERS)
        .onTransaction(
            "guarantee",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              c.require(
                  c.sumRecords("loans") + c.sumRecords("guarantees") + c.amount <= 1000,
                  402,
                  "credit_limit");
              c.simulateWork();
              return Reply.created("guaranteeId", c.insertRecord("guarantees", "order", c.amount));
            })
        .verifyWith(
            "borrow:700|guarantee:600", t -> t.countRows("loans") + t.countRows("guarantees") == 1);
  }

  private static void addUsageBilling(Catalog catalog) {
    catalog
        .addFlow("usagebilling", "GETSET drains metered usage into invoice lines")
        .addRecordTable("lines")
        .onPost("meter", c -> Reply.accepted("unbilled", c.incrementBy("usage", c.amount)))
        .onPost(
            "bill",
            c -> {
              long usage =
                  Context.parseLong(c.redis.setGet(c.toKey("usage"), "0", SetParams.setParams()));
              c.simulateWork();
              return usage == 0
                  ? Reply.ok("billed", 0)
                  : Reply.created(
                      "lineId", c.insertRecord("lines", "usage", usage), "billed", usage);
            })
        .onGet(
            "estimate",
            c -> Reply.ok("billed", c.sumRecords("lines"), "unbilled", c.getLong("usage")))
        .verifyWith(
            "meter:10;bill|meter:5+20|bill+30",
            t -> t.sumRecords("lines") + t.getLong("usage") == 15);
  }

  private static void addDonations(Catalog catalog) {
    catalog
        .addFlow("donations", "Equal donations from different customers are separate charges")
        .onGet("campaign", c -> Reply.ok(c.redis.hgetAll(c.toKey("campaign"))))
        .addRecordTable("donations")
        .onPost(
            "donate",
            c -> {
              c.require(c.getField("campaign", "closed") == 0, 410, "campaign_closed");
              c.callGateway("charges", c.amount, null);
              c.simulateWork();
              var donationId = c.insertRecord("donations", "checkout", c.amount);
              c.redis.hset(c.toKey("campaign"), "latestDonor", c.user);
              return Reply.created(
                  "donationId",
                  donationId,
                  "raised",
                  c.redis.hincrBy(c.toKey("campaign"), "raised", c.amount));
            })
        .verifyWith(
            "donate:500|donate:500|campaign",
            t -> t.sumGateway("charges") == 1000 && t.getField("campaign", "raised") == 1000);
  }

  private static void addCardRetry(Catalog catalog) {
    catalog
        .addFlow("cardretry", "A declined attempt releases its claim on the invoice")
        .addEntity("invoice", "status text default 'open'")
        .addRecordTable("attempts")
        .onPost(
            "pay",
            c -> {
              c.require(
                  c.compareAndSetStatus("invoice", "open", "paying"), 423, "payment_in_progress");
              c.simulateWork();
              boolean paid = c.callGateway("charges", c.amount, UUID.randomUUID().toString());
              c.insertRecord("attempts", paid ? "succeeded" : "declined", c.amount);
              c.compareAndSetStatus("invoice", "paying", paid ? "paid" : "open");
              c.require(paid, 402, "card_declined");
              return Reply.ok(c.selectRow("invoice"));
            })
        .verifyWith(
            "pay:9500|pay:800+20;pay:800|pay:800",
            t -> t.sumGateway("charges") == 800 && t.selectRow("invoice").hasStatus("paid"));
  }

  private static void addEscrow(Catalog catalog) {
    catalog
        .addFlow(
            "escrow", "Buyer and seller confirm separately, and one of them releases the funds")
        .addEntity("deal", "confirmations bigint default 0, status text default 'held'")
        .onPost(
            "confirm",
            c -> {
              c.update(
                  "update @deal set confirmations = confirmations | :amount, updated_at = now() where id = :id");
              c.simulateWork();
              if (c.selectRow("deal").getLong("confirmations") == 3
                  && c.compareAndSetStatus("deal", "held", "released")) {
                c.callGateway("payouts", 2500, null);
              }
              return Reply.ok(c.selectRow("deal"));
            })
        .verifyWith("confirm:1|confirm:2", t -> t.sumGateway("payouts") == 2500);
  }

  private static void addFencedStatement(Catalog catalog) {
    catalog
        .addFlow(
            "fencedstatement", "A fencing number rejects a statement computed from older entries")
        .addEntity("statement", "fence bigint default 0, total bigint default 0")
        .addRecordTable("entries")
        .onPost(
            "post",
            c -> {
              var entryId = c.insertRecord("entries", "sale", c.amount);
              long fence = c.incrementBy("fence", 1);
              long total = c.sumRecords("entries");
              c.simulateWork();
              c.update(
                  "update @statement set total = ?, fence = ?, updated_at = now() where id = :id and fence < ?",
                  total,
                  fence,
                  fence);
              return Reply.created("entryId", entryId);
            })
        .verifyWith(
            "post:70|post:40|statement", t -> t.selectRow("statement").getLong("total") == 110);
  }
}
