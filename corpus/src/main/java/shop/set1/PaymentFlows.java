package shop.set1;

import java.util.UUID;
import redis.clients.jedis.Jedis;
import shop.Catalog;
import shop.Context;
import shop.Service;

/** Correct payments, refunds and balances. */
final class PaymentFlows {
  private PaymentFlows() {}

  static void registerFlows(Catalog catalog) {
    addStableKey(catalog);
    addClaimFirst(catalog);
    addStoredResponse(catalog);
    addDoubleCheck(catalog);
    addPartialRefund(catalog);
    addTopUp(catalog);
    addWebhookInbox(catalog);
    addGiftScript(catalog);
    addLedger(catalog);
    addRenewal(catalog);
    addSellerPayout(catalog);
    addGapless(catalog);
    addReturnUrl(catalog);
    addRefundQueue(catalog);
    addPointsWatch(catalog);
    addCapture(catalog);
    addAttempts(catalog);
    addLateCancel(catalog);
    addTier(catalog);
    addDelegated(catalog);
  }

  private static void addStableKey(Catalog catalog) {
    catalog
        .addFlow("stablekey", "Duplicate charges share an idempotency key")
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "pay",
            c -> {
              if ("new".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.require(c.callGateway("charges", 500, "order-" + c.id), "declined");
                c.update("update @orders set status = 'paid' where id = :id");
              }
            })
        .verifyWith("pay|pay", t -> t.sumGateway("charges") == 500);
  }

  private static void addClaimFirst(Catalog catalog) {
    catalog
        .addFlow("claimfirst", "A conditional transition precedes the charge")
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "pay",
            c -> {
              c.require(c.compareAndSetStatus("orders", "new", "charging"), "in progress");
              c.compareAndSetStatus(
                  "orders", "charging", c.callGateway("charges", 500, null) ? "paid" : "new");
            })
        .verifyWith("pay|pay|page", t -> t.sumGateway("charges") == 500);
  }

  private static void addStoredResponse(Catalog catalog) {
    catalog
        .addFlow("storedresponse", "An idempotency record stores the first response")
        .onPost(
            "pay",
            c -> {
              if (!c.setIfAbsent("request", "pending", 86400)) {
                String stored = c.getString("request");
                c.require(!stored.equals("pending"), "in progress");
                return stored;
              }
              c.require(c.callGateway("charges", 500, null), "declined");
              String receipt = UUID.randomUUID().toString();
              c.redis.setex(c.toKey("request"), 86400, receipt);
              return receipt;
            })
        .showKeys("request")
        .verifyWith(
            "pay|pay;pay", t -> t.sumGateway("charges") == 500 && t.countDistinct("pay") == 1);
  }

  private static void addDoubleCheck(Catalog catalog) {
    catalog
        .addFlow("doublecheck", "The status is checked again under a lock")
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "pay",
            c -> {
              if ("new".equals(c.selectStatus("orders"))) {
                c.runLocked(
                    50,
                    () -> {
                      if ("new".equals(c.selectStatus("orders"))) {
                        c.require(
                            c.callGateway("charges", 500, UUID.randomUUID().toString()),
                            "declined");
                        c.update("update @orders set status = 'paid' where id = :id");
                      }
                    });
              }
            })
        .verifyWith("pay|pay", t -> t.sumGateway("charges") == 500);
  }

  private static void addPartialRefund(Catalog catalog) {
    catalog
        .addFlow("partialrefund", "A conditional UPDATE reserves the refundable amount")
        .seedTable("payments", "refunded bigint default 0")
        .onCommand(
            "refund",
            c -> {
              c.require(
                  c.update(
                          "update @payments set refunded = refunded + :amount where id = :id and refunded + :amount <= 100")
                      == 1,
                  "exceeds payment");
              c.require(
                  c.callGateway("refunds", c.amount, UUID.randomUUID().toString()), "declined");
            })
        .showRows("select refunded from @payments where id = :id")
        .verifyWith("refund:40|refund:40|refund:40", t -> t.sumGateway("refunds") == 80);
  }

  private static void addTopUp(Catalog catalog) {
    catalog
        .addFlow("topup", "Two intentional top-ups of equal amounts are both charged and credited")
        .onPost(
            "add",
            c -> {
              c.require(
                  c.callGateway("charges", c.amount, UUID.randomUUID().toString()), "declined");
              return c.incrementBy("balance", c.amount);
            })
        .showKeys("balance")
        .verifyWith(
            "add:50|add:50", t -> t.sumGateway("charges") == 100 && t.getLong("balance") == 100);
  }

  private static void addWebhookInbox(Catalog catalog) {
    catalog
        .addFlow("webhookinbox", "An event table deduplicates webhooks")
        .seedTable("accounts", "balance bigint default 0")
        .addChildTable("events", "number bigint, unique (parent_id, number)")
        .onCommand(
            "notify",
            c ->
                c.runTransaction(
                    () -> {
                      if (c.update(
                              "insert into @events (parent_id, number) values (:id, :amount) on conflict do nothing")
                          == 1) {
                        c.simulateWork();
                        c.update("update @accounts set balance = balance + 25 where id = :id");
                      }
                    }))
        .showRows("select balance from @accounts where id = :id")
        .verifyWith("notify:1|notify:1|notify:2", t -> t.selectLong("accounts", "balance") == 50);
  }

  private static void addGiftScript(Catalog catalog) {
    catalog
        .addFlow("giftscript", "A script debits a gift card")
        .seedKey("balance", 100)
        .onCommand(
            "spend",
            c -> {
              c.require(c.getLong("balance") >= c.amount, "insufficient funds");
              c.simulateWork();
              c.require(
                  c.evalScript(
                          "if tonumber(redis.call('get', KEYS[1])) < tonumber(ARGV[1]) then return -1 end return redis.call('decrby', KEYS[1], ARGV[1])",
                          "balance",
                          c.amount)
                      >= 0,
                  "insufficient funds");
            })
        .showKeys("balance")
        .verifyWith(
            "spend:70|spend:70", t -> t.getLong("balance") == 30 && t.countOk("spend") == 1);
  }

  private static void addLedger(Catalog catalog) {
    catalog
        .addFlow("ledger", "A row lock protects a balance derived from ledger entries")
        .seedTable("accounts", "credit_limit int default 100")
        .addChildTable("entries", "cents bigint")
        .onCommand(
            "debit",
            c ->
                c.runTransaction(
                    () -> {
                      long limit =
                          c.queryLong(
                              "select credit_limit from @accounts where id = :id for update");
                      c.require(
                          c.queryLong("select sum(cents) from @entries where parent_id = :id")
                                  + c.amount
                              <= limit,
                          "over limit");
                      c.simulateWork();
                      c.update("insert into @entries (parent_id, cents) values (:id, :amount)");
                    }))
        .showRows("select cents from @entries where parent_id = :id")
        .verifyWith("debit:60|debit:60", t -> t.countRows("entries") == 1);
  }

  private static void addRenewal(Catalog catalog) {
    catalog
        .addFlow("renewal", "A job and a manual renewal claim the same subscription")
        .seedTable("orders", "status text default 'due'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "renew",
            c -> {
              if (c.compareAndSetStatus("orders", "due", "renewed")) {
                c.require(c.callGateway("charges", 900, null), "declined");
              }
            })
        .addJob(
            c -> {
              for (var row : c.queryRows("select id from @orders where status = 'due'")) {
                Context subscription =
                    new Context(c.flow, new Context.Input((long) row.get("id"), c.user, 0));
                c.simulateWork();
                if (subscription.compareAndSetStatus("orders", "due", "renewed")) {
                  subscription.callGateway("charges", 900, null);
                }
              }
            })
        .verifyWith("renew+280|renew+280", t -> t.sumGateway("charges") == 900);
  }

  private static void addSellerPayout(Catalog catalog) {
    catalog
        .addFlow("sellerpayout", "GETSET takes the accrued balance for a payout")
        .seedKey("accrued", 100)
        .onCommand("accrue", c -> c.incrementBy("accrued", c.amount))
        .onCommand(
            "payout",
            c -> {
              long cents = Context.parseLong(c.redis.getSet(c.toKey("accrued"), "0"));
              if (cents > 0) {
                c.simulateWork();
                c.require(
                    c.callGateway("payouts", cents, UUID.randomUUID().toString()), "declined");
              }
            })
        .showKeys("accrued")
        .verifyWith(
            "payout|accrue:30+10|payout+20",
            t -> t.sumGateway("payouts") + t.getLong("accrued") == 130);
  }

  private static void addGapless(Catalog catalog) {
    catalog
        .addFlow("gapless", "UPDATE RETURNING allocates invoice numbers")
        .seedTable("series", "last_number int default 0")
        .addChildTable("invoices", "number bigint")
        .onCommand(
            "issue",
            c ->
                c.runTransaction(
                    () -> {
                      long number =
                          c.queryLong(
                              "update @series set last_number = last_number + 1 where id = :id returning last_number");
                      c.update("insert into @invoices (parent_id, number) values (:id, ?)", number);
                    }))
        .showRows("select number from @invoices where parent_id = :id order by number")
        .verifyWith(
            "issue|issue",
            t -> t.queryLong("select sum(number) from @invoices where parent_id = :id") == 3);
  }

  private static void addReturnUrl(Catalog catalog) {
    catalog
        .addFlow("returnurl", "A webhook and a browser redirect both mark an order paid")
        .seedTable("orders", "status text default 'pending'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "webhook",
            c -> {
              if ("pending".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.update("update @orders set status = 'paid' where id = :id");
              }
              c.redis.hincrBy(c.toKey("metrics"), "webhook", 1);
            })
        .showHash("metrics")
        .inService(Service.ORDERS)
        .onPost(
            "redirect",
            c -> {
              if ("pending".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.update("update @orders set status = 'paid' where id = :id");
              }
              return c.selectStatus("orders");
            })
        .verifyWith("webhook|redirect", t -> t.selectStatus("orders").equals("paid"));
  }

  private static void addRefundQueue(Catalog catalog) {
    catalog
        .addFlow("refundqueue", "A consumer refunds duplicate messages under one idempotency key")
        .seedTable("orders", "status text default 'returned'")
        .showRows("select status from @orders where id = :id")
        .addConsumer(
            c -> {
              c.require(c.callGateway("refunds", 300, "refund-" + c.id), "declined");
              c.update("update @orders set status = 'refunded' where id = :id");
            })
        .inService(Service.ORDERS)
        .onCommand(
            "request",
            c -> {
              if ("returned".equals(c.selectStatus("orders"))) {
                c.simulateWork();
                c.compareAndSetStatus("orders", "returned", "refunding");
                c.enqueueMessage();
              }
            })
        .verifyWith(
            "request|request",
            t -> t.sumGateway("refunds") == 300 && t.selectStatus("orders").equals("refunded"));
  }

  private static void addPointsWatch(Catalog catalog) {
    catalog
        .addFlow("pointswatch", "WATCH rejects a conflicting redemption without retrying")
        .seedKey("points", 100)
        .onCommand(
            "redeem",
            c -> {
              try (Jedis jedis = c.openJedis()) {
                jedis.watch(c.toKey("points"));
                long points = Long.parseLong(jedis.get(c.toKey("points")));
                c.require(points >= c.amount, "insufficient points");
                c.simulateWork();
                var multi = jedis.multi();
                multi.set(c.toKey("points"), "" + (points - c.amount));
                multi.rpush(c.toKey("rewards"), c.user);
                c.require(multi.exec() != null, "try again");
              }
            })
        .showKeys("points")
        .verifyWith(
            "redeem:30|redeem:30",
            t -> t.getLong("points") + 30 * t.redis.llen(t.toKey("rewards")) == 100);
  }

  private static void addCapture(Catalog catalog) {
    catalog
        .addFlow("capture", "A row lock spans the capture, so a void waits for it")
        .seedTable("orders", "status text default 'authorized'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "capture",
            c ->
                c.runTransaction(
                    () -> {
                      c.require(
                          "authorized"
                              .equals(
                                  c.queryString(
                                      "select status from @orders where id = :id for update")),
                          "not authorized");
                      c.require(c.callGateway("charges", 400, null), "declined");
                      c.update("update @orders set status = 'captured' where id = :id");
                    }))
        .onCommand(
            "cancel",
            c -> c.require(c.compareAndSetStatus("orders", "authorized", "voided"), "captured"))
        .verifyWith(
            "capture|capture|cancel+5",
            t -> t.sumGateway("charges") == 400 * (1 - t.countOk("cancel")));
  }

  private static void addAttempts(Catalog catalog) {
    catalog
        .addFlow(
            "attempts",
            "Every gateway attempt is logged, and an idempotency key deduplicates the charge")
        .seedTable("orders", "status text default 'failed'")
        .showRows("select status from @orders where id = :id")
        .addChildTable("log", "attempted_at bigint")
        .onCommand(
            "retry",
            c -> {
              c.require("failed".equals(c.selectStatus("orders")), "already paid");
              c.update(
                  "insert into @log (parent_id, attempted_at) values (:id, ?)",
                  System.currentTimeMillis());
              c.simulateWork();
              c.require(c.callGateway("charges", 250, "invoice-" + c.id), "declined");
              c.update("update @orders set status = 'paid' where id = :id");
            })
        .onGet("attempts", c -> c.countRows("log"))
        .verifyWith(
            "retry|retry",
            t -> t.sumGateway("charges") == 250 && t.countRows("log") == t.countOk("retry"));
  }

  private static void addLateCancel(Catalog catalog) {
    catalog
        .addFlow("latecancel", "A charge that loses to a cancellation is refunded")
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "pay",
            c -> {
              c.require(c.compareAndSetStatus("orders", "new", "charging"), "not payable");
              c.require(c.callGateway("charges", 600, "pay-" + c.id), "declined");
              c.simulateWork();
              boolean paid = c.compareAndSetStatus("orders", "charging", "paid");
              if (!paid) {
                c.require(c.callGateway("refunds", 600, "refund-" + c.id), "declined");
              }
              c.require(paid, "cancelled");
            })
        .inService(Service.ORDERS)
        .onCommand(
            "cancel",
            c ->
                c.require(
                    c.update(
                            "update @orders set status = 'cancelled' where id = :id and status in ('new', 'charging')")
                        == 1,
                    "already paid"))
        .verifyWith(
            "pay|cancel+25",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds")
                    == 600 * (1 - t.countOk("cancel")));
  }

  private static void addTier(Catalog catalog) {
    catalog
        .addFlow("tier", "Spending is atomic, and the tier upgrade is monotonic")
        .seedTable("members", "spent bigint default 80, status text default 'basic'")
        .onCommand(
            "spend",
            c -> {
              c.update("update @members set spent = spent + :amount where id = :id");
              c.simulateWork();
              if (c.selectLong("members", "spent") >= 100) {
                c.update("update @members set status = 'gold' where id = :id");
              }
            })
        .showRows("select * from @members where id = :id")
        .verifyWith(
            "spend:10|spend:15",
            t ->
                t.selectStatus("members").equals("gold")
                    && t.selectLong("members", "spent") == 105);
  }

  private static void addDelegated(Catalog catalog) {
    catalog
        .addFlow("delegated", "The billing service deduplicates an unguarded caller")
        .onCommand(
            "collect",
            c ->
                c.runLocked(
                    50,
                    () -> {
                      if (c.getString("collected") == null) {
                        c.require(c.callGateway("charges", 350, null), "declined");
                        c.setValue("collected", 350);
                      }
                    }))
        .inService(Service.ORDERS)
        .seedTable("orders", "status text default 'new'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "confirm",
            c -> {
              c.require("new".equals(c.selectStatus("orders")), "already confirmed");
              c.simulateWork();
              c.require(c.callService("collect"), "payment failed");
              c.update("update @orders set status = 'confirmed' where id = :id");
            })
        .verifyWith("confirm|confirm", t -> t.sumGateway("charges") == 350);
  }
}
