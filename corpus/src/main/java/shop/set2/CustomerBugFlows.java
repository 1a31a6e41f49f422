package shop.set2;

import java.sql.Connection;
import java.time.Instant;
import java.util.UUID;
import shop.Catalog;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs in customer flows. Every serial order satisfies the invariant. */
final class CustomerBugFlows {
  private CustomerBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addBasket(catalog);
    addExpressPay(catalog);
    addSessionTouch(catalog);
    addVoucher(catalog);
    addEntitySave(catalog);
    addLateCancel(catalog);
    addPriceCache(catalog);
    addPurchaseLimit(catalog);
    addLastOwner(catalog);
    addContractEdit(catalog);
    addReferral(catalog);
    addFrozenOrder(catalog);
    addWalletSetup(catalog);
    addRewardShop(catalog);
    addDefaultCard(catalog);
  }

  private static void addBasket(Catalog catalog) {
    catalog
        .addFlow("basket", "Rewriting a JSON cart loses an acknowledged line")
        .addDocument("cart", "total", 0)
        .onPost(
            "add",
            c -> {
              var cart = c.loadDocument("cart");
              c.simulateWork();
              return Reply.created(
                  c.saveDocument(
                      "cart",
                      cart.appendElement(
                              "lines",
                              Document.of(
                                  "lineId", UUID.randomUUID().toString(), "price", c.amount))
                          .incrementField("total", c.amount)));
            })
        .onPost(
            "checkout",
            c -> {
              long total = c.loadDocument("cart").getLong("total");
              c.callGateway("charges", total, "cart-" + c.id);
              return Reply.created("charged", total);
            })
        .verifyWith("add:300|add:450;checkout", t -> t.sumGateway("charges") == 750);
  }

  private static void addExpressPay(Catalog catalog) {
    catalog
        .addFlow("expresspay", "The idempotency response is stored only after the charge")
        .showDocument("response")
        .onPost(
            "pay",
            c -> {
              var previous = c.loadDocument("response");
              if (!previous.isEmpty()) {
                return Reply.ok(previous);
              }
              var payment = c.fetchDocument("charge");
              c.redis.setex(c.toKey("response"), 86400, payment.toJson());
              return Reply.created(payment);
            })
        .inService(Service.BILLING)
        .onPost(
            "charge",
            c -> {
              c.simulateWork();
              c.callGateway("charges", c.amount, UUID.randomUUID().toString());
              return Reply.created(
                  "paymentId",
                  UUID.randomUUID().toString(),
                  "amount",
                  c.amount,
                  "paidAt",
                  Instant.now().toString());
            })
        .verifyWith("pay:1500|pay:1500", t -> t.sumGateway("charges") == 1500);
  }

  private static void addSessionTouch(Catalog catalog) {
    catalog
        .addFlow("sessiontouch", "Saving the activity timestamp restores a revoked session")
        .addDocument("session", "role", "customer")
        .onPost(
            "browse",
            c -> {
              var session = c.loadDocument("session");
              c.require(!session.isEmpty(), 401, "signed_out");
              c.simulateWork();
              c.redis.setex(
                  c.toKey("session"),
                  86400,
                  session.set("lastSeenAt", Instant.now().toString()).toJson());
              return Reply.ok("page", "home");
            })
        .onPost(
            "logout",
            c -> {
              c.redis.del(c.toKey("session"));
              return Reply.ok("signedOut", true);
            })
        .onGet(
            "account",
            c -> {
              c.require(!c.loadDocument("session").isEmpty(), 401, "signed_out");
              return Reply.ok("customerId", c.id);
            })
        .verifyWith("browse|logout+25", t -> t.countOk("account") == 0);
  }

  private static void addVoucher(Catalog catalog) {
    catalog
        .addFlow("voucher", "Two customers redeem one single-use voucher")
        .addDocument("voucher", "status", "issued", "value", 500)
        .addRecordTable("discounts")
        .onPost(
            "redeem",
            c -> {
              var voucher = c.loadDocument("voucher");
              c.require(voucher.hasStatus("issued"), 410, "voucher_used");
              c.simulateWork();
              var discountId = c.insertRecord("discounts", "voucher", voucher.getLong("value"));
              c.saveDocument(
                  "voucher", voucher.set("status", "redeemed").set("redeemedBy", c.user));
              return Reply.created("discountId", discountId);
            })
        .verifyWith("redeem|redeem", t -> t.countRows("discounts") == 1);
  }

  private static void addEntitySave(Catalog catalog) {
    catalog
        .addFlow("entitysave", "Saving all columns reverts a marketing opt-out")
        .addEntity(
            "customer", "nickname text default 'anonymous', marketing text default 'subscribed'")
        .addRecordTable("audit")
        .onTransaction(
            "rename",
            c -> {
              var customer = c.selectRow("customer");
              c.simulateWork();
              c.update(
                  "update @customer set nickname = :user, marketing = ?, updated_at = now() where id = :id",
                  customer.getString("marketing"));
              return Reply.ok("changeId", c.insertRecord("audit", "renamed", 0));
            })
        .onTransaction(
            "unsubscribe",
            c -> {
              c.update(
                  "update @customer set marketing = 'unsubscribed', updated_at = now() where id = :id");
              return Reply.ok("changeId", c.insertRecord("audit", "unsubscribed", 0));
            })
        .showQuery(
            "audience",
            "select id, nickname from @customer where id = :id and marketing = 'subscribed'")
        .verifyWith(
            "rename|unsubscribe+25",
            t -> t.selectRow("customer").getString("marketing").equals("unsubscribed"));
  }

  private static void addLateCancel(Catalog catalog) {
    catalog
        .addFlow("latecancel", "An order is both refunded and shipped")
        .addEntity("purchase", "status text default 'paid'")
        .addRecordTable("shipments")
        .onPost(
            "cancel",
            c -> {
              c.require(c.selectRow("purchase").hasStatus("paid"), 422, "not_cancellable");
              c.simulateWork();
              c.callGateway("refunds", 900, "refund-" + c.id);
              return Reply.ok(
                  c.queryDocument(
                      "update @purchase set status = 'cancelled', updated_at = now() where id = :id returning *"));
            })
        .inService(Service.INVENTORY)
        .onTransaction(
            "ship",
            c -> {
              c.require(c.selectRow("purchase").hasStatus("paid"), 422, "not_shippable");
              c.simulateWork();
              c.update(
                  "update @purchase set status = 'shipped', updated_at = now() where id = :id");
              return Reply.created("shipmentId", c.insertRecord("shipments", "express", 1));
            })
        .verifyWith(
            "cancel|ship", t -> t.countRows("shipments") + t.sumGateway("refunds") / 900 == 1);
  }

  private static void addPriceCache(Catalog catalog) {
    catalog
        .addFlow("pricecache", "A late cache fill makes checkout charge an old price for a day")
        .addEntity("product", "price bigint default 500")
        .onGet(
            "offer",
            c ->
                Reply.ok(
                    Document.parseJson(
                        c.getCached("offer", 86400, () -> c.selectRow("product").toJson()))))
        .onPost(
            "reprice",
            c -> {
              c.update("update @product set price = :amount, updated_at = now() where id = :id");
              c.redis.del(c.toKey("offer"));
              return Reply.ok("price", c.amount);
            })
        .inService(Service.BILLING)
        .onPost(
            "checkout",
            c -> {
              long price = c.fetchDocument("offer").getLong("price");
              c.callGateway("charges", price, c.user);
              return Reply.created("charged", price);
            })
        .verifyWith("offer|reprice:800+25;checkout", t -> t.sumGateway("charges") == 800);
  }

  private static void addPurchaseLimit(Catalog catalog) {
    catalog
        .addFlow("purchaselimit", "Count-then-insert exceeds a limit of two consoles per customer")
        .addRecordTable("orders")
        .onTransaction(
            "buy",
            c -> {
              c.require(c.countRows("orders") < 2, 403, "purchase_limit");
              c.simulateWork();
              return Reply.created("orderId", c.insertRecord("orders", "console", 4999));
            })
        .verifyWith("buy;buy|buy", t -> t.countRows("orders") == 2);
  }

  private static void addLastOwner(Catalog catalog) {
    catalog
        .addFlow(
            "lastowner", "Write skew under REPEATABLE READ removes both owners of an organization")
        .addRecordTable("members")
        .onPost(
            "join", c -> Reply.created("memberId", c.insertRecord("members", "owner", c.amount)))
        .onTransaction(
            "leave",
            Connection.TRANSACTION_REPEATABLE_READ,
            c -> {
              c.require(
                  c.queryLong(
                          "select count(*) from @members where parent_id = :id and kind = 'owner'")
                      > 1,
                  422,
                  "last_owner");
              c.simulateWork();
              return Reply.ok(
                  c.queryDocument(
                      "update @members set kind = 'viewer' where parent_id = :id and amount = :amount returning *"));
            })
        .verifyWith(
            "join:1;join:2;leave:1|leave:2",
            t ->
                t.queryLong(
                        "select count(*) from @members where parent_id = :id and kind = 'owner'")
                    == 1);
  }

  private static void addContractEdit(Catalog catalog) {
    catalog
        .addFlow("contractedit", "The revision is compared in Java but not in the update")
        .addEntity("contract", "revision bigint default 1, terms jsonb default '{}'")
        .onPost(
            "amend",
            c -> {
              var contract = c.selectRow("contract");
              c.require(contract.getLong("revision") == 1, 412, "stale_revision");
              c.simulateWork();
              return Reply.ok(
                  c.queryDocument(
                      "update @contract set terms = ?::jsonb, revision = ?, updated_at = now() where id = :id returning *",
                      Document.of(contract.get("terms")).set("clause" + c.amount, c.user).toJson(),
                      contract.getLong("revision") + 1));
            })
        .verifyWith(
            "amend:4|amend:7",
            t -> Document.of(t.selectRow("contract").get("terms")).size() == t.countOk("amend"));
  }

  private static void addReferral(Catalog catalog) {
    catalog
        .addFlow("referral", "A referral bonus is queued twice")
        .addEntity("referral", "status text default 'pending', credit bigint default 0")
        .onPost(
            "qualify",
            c -> {
              c.require(c.selectRow("referral").hasStatus("pending"), "already_rewarded");
              c.simulateWork();
              c.update(
                  "update @referral set status = 'rewarded', updated_at = now() where id = :id");
              c.enqueueMessage();
              return Reply.accepted("bonus", c.amount);
            })
        .inService(Service.BILLING)
        .addConsumer(c -> c.update("update @referral set credit = credit + :amount where id = :id"))
        .verifyWith(
            "qualify:250|qualify:250;referral+1500",
            t -> t.selectRow("referral").getLong("credit") <= 250);
  }

  private static void addFrozenOrder(Catalog catalog) {
    catalog
        .addFlow("frozenorder", "A line added during payment is never charged")
        .addEntity("purchase", "status text default 'open'")
        .addRecordTable("lines")
        .onTransaction(
            "add",
            c -> {
              c.require(c.lockRow("purchase").hasStatus("open"), 423, "order_closed");
              return Reply.created("lineId", c.insertRecord("lines", "item", c.amount));
            })
        .onPost(
            "pay",
            c -> {
              long total = c.sumRecords("lines");
              c.simulateWork();
              c.callGateway("charges", total, "order-" + c.id);
              c.compareAndSetStatus("purchase", "open", "paid");
              return Reply.ok("charged", total);
            })
        .verifyWith(
            "add:400;pay|add:250+25", t -> t.sumGateway("charges") == t.sumRecords("lines"));
  }

  private static void addWalletSetup(Catalog catalog) {
    catalog
        .addFlow("walletsetup", "Get-or-create makes two wallets and orphans one deposit")
        .onPost(
            "deposit",
            c -> {
              var link = c.loadDocument("link");
              if (link.isEmpty()) {
                c.simulateWork();
                link =
                    c.saveDocument("link", Document.of("walletId", UUID.randomUUID().toString()));
              }
              return Reply.created(
                  "balance",
                  c.incrementBy("balance:" + link.getString("walletId"), c.amount),
                  "walletId",
                  link.getString("walletId"));
            })
        .onGet(
            "wallet",
            c ->
                Reply.ok(
                    "balance",
                    c.getLong("balance:" + c.loadDocument("link").getString("walletId"))))
        .verifyWith(
            "deposit:200|deposit:300", t -> t.getValues("wallet", "balance").contains("500"));
  }

  private static void addRewardShop(Catalog catalog) {
    catalog
        .addFlow("rewardshop", "A balance check and a debit are separate calls to another service")
        .addRecordTable("rewards")
        .onPost(
            "redeem",
            c -> {
              c.require(
                  c.fetchDocument("account").getLong("points") >= c.amount,
                  402,
                  "insufficient_points");
              c.simulateWork();
              var account = c.fetchDocument("debit");
              return Reply.created(
                  "rewardId",
                  c.insertRecord("rewards", "headphones", c.amount),
                  "points",
                  account.getLong("points"));
            })
        .inService(Service.BILLING)
        .addEntity("account", "points bigint default 1000")
        .onPost(
            "debit",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @account set points = points - :amount, updated_at = now() where id = :id returning points")))
        .verifyWith("redeem:800|redeem:700", t -> t.selectRow("account").getLong("points") >= 0);
  }

  private static void addDefaultCard(Catalog catalog) {
    catalog
        .addFlow("defaultcard", "Two cards become the default, and renewal charges both")
        .addRecordTable("cards")
        .onTransaction(
            "add",
            c -> {
              c.update(
                  "update @cards set kind = 'backup' where parent_id = :id and kind = 'default'");
              c.simulateWork();
              return Reply.created("cardId", c.insertRecord("cards", "default", c.amount));
            })
        .onPost(
            "renew",
            c -> {
              var cards =
                  c.queryDocuments(
                      "select id from @cards where parent_id = :id and kind = 'default'");
              for (var card : cards) {
                c.callGateway("charges", 999, card.getString("id"));
              }
              return Reply.page(cards);
            })
        .verifyWith("add:4242|add:1881;renew", t -> t.sumGateway("charges") == 999);
  }
}
