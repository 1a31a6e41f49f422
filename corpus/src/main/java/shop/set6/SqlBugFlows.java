package shop.set6;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.requireStatus;
import static shop.Operations.requireTransition;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.set6.RedisCommands.deductIfAvailable;
import static shop.set6.RedisCommands.deleteKey;

import java.sql.Connection;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs on PostgreSQL, alone or with Redis. */
final class SqlBugFlows {
  private SqlBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addShippingRefund(catalog);
    addTaxPeriod(catalog);
    addAccountMerge(catalog);
    addAmendedApproval(catalog);
    addFinalSettlement(catalog);
    addMixedIsolation(catalog);
    addSnapshotBeforeLock(catalog);
    addSharedParentLock(catalog);
    addAbsoluteUpsert(catalog);
    addAttemptKey(catalog);
    addErasedContact(catalog);
    addWriteBehind(catalog);
    addLatestOrderId(catalog);
    addRefundAndReplace(catalog);
    addGateResync(catalog);
    addEffectivePlan(catalog);
    addUnverifiedPayee(catalog);
    addSubqueryClaim(catalog);
    addSubqueryTotal(catalog);
    addPartialImport(catalog);
    addRepeatedMarkdown(catalog);
    addPublishOrder(catalog);
  }

  private static void addShippingRefund(Catalog catalog) {
    catalog
        .addFlow(
            "shippingrefund",
            "Returns lock their own lines, so each refunds the order's shipping fee")
        .addRecordTable("lines")
        .addRecordTable("refunds")
        .onSql(
            "create",
            "insert into @lines (parent_id, kind, amount) values (:id, 'sold', 1200), (:id, 'sold', 1800)")
        .onTransaction(
            "return",
            c -> {
              c.require(
                  c.update(
                          "update @lines set kind = 'returned' where parent_id = :id and amount = :amount and kind = 'sold'")
                      == 1,
                  "already_returned");
              long total = c.amount + (c.countRows("refunds") == 0 ? 590 : 0);
              c.simulateWork();
              c.insertRecord("refunds", "return", total);
              refundCard(c, total);
              return Reply.ok("refunded", total);
            })
        .verifyWith("return:1200 | return:1800", t -> t.sumGateway("refunds") == 3590);
  }

  private static void addTaxPeriod(Catalog catalog) {
    catalog
        .addFlow(
            "taxperiod",
            "A sale is posted to a period after its tax has been totalled, so the tax is never remitted")
        .inService(Service.BILLING)
        .addEntity("books", "period bigint default 1")
        .addRecordTable("postings")
        .onTransaction(
            "close",
            c -> {
              long period =
                  c.queryLong(
                      "update @books set period = period + 1 where id = :id returning period - 1");
              long tax =
                  c.queryLong(
                      "select coalesce(sum(amount), 0) from @postings where parent_id = :id and kind = ?",
                      "period" + period);
              if (tax > 0) {
                sendPayout(c, tax);
              }
              return Reply.ok("tax", tax);
            })
        .inService(Service.ORDERS)
        .onTransaction(
            "post",
            c -> {
              long period = c.selectLong("books", "period");
              c.simulateWork();
              return Reply.created("id", c.insertRecord("postings", "period" + period, c.amount));
            })
        .verifyWith("post:300; post:450 | close+20; close", t -> t.sumGateway("payouts") == 750);
  }

  private static void addAccountMerge(Catalog catalog) {
    catalog
        .addFlow(
            "accountmerge",
            "A credit goes to a guest account that has just been merged, and cannot be spent")
        .addEntity("customers", "active_account text default 'guest'")
        .addRecordTable("credits")
        .onSql(
            "merge",
            "update @customers set active_account = 'member' where id = :id",
            "update @credits set kind = 'member' where parent_id = :id and kind = 'guest'")
        .inService(Service.BILLING)
        .onCommand(
            "credit",
            c -> {
              String account = c.fetchDocument("customers").getString("active_account");
              c.simulateWork();
              c.insertRecord("credits", account, c.amount);
            })
        .onCommand(
            "cashout",
            c ->
                callGatewayOnce(
                    c,
                    "payouts",
                    c.queryLong(
                        "select coalesce(sum(amount), 0) from @credits where parent_id = :id and kind = 'member'")))
        .verifyWith(
            "credit:400; credit:900 | merge+35; cashout", t -> t.sumGateway("payouts") == 1300);
  }

  private static void addAmendedApproval(Catalog catalog) {
    catalog
        .addFlow(
            "amendedapproval",
            "An approval compares only the status, so it approves an amount raised above its limit")
        .addEntity("requests", "status text default 'pending', total bigint default 400")
        .onCommand(
            "amend",
            c ->
                c.require(
                    c.update(
                            "update @requests set total = :amount where id = :id and status = 'pending'")
                        == 1,
                    "not_pending"))
        .inService(Service.BILLING)
        .onCommand(
            "approve",
            c -> {
              c.require(c.selectLong("requests", "total") <= 500, 403, "above_limit");
              c.simulateWork();
              requireTransition(c, "requests", "pending", "approved");
            })
        .onCommand(
            "pay",
            c -> {
              requireTransition(c, "requests", "approved", "paid");
              sendPayout(c, c.selectLong("requests", "total"));
            })
        .verifyWith("approve | amend:8000+20; pay", t -> t.sumGateway("payouts") <= 500);
  }

  private static void addFinalSettlement(Catalog catalog) {
    catalog
        .addFlow(
            "finalsettlement",
            "A settlement reads two balances around a transfer and pays the same funds twice")
        .inService(Service.BILLING)
        .addEntity(
            "sellers",
            "held bigint default 3000, available bigint default 1000, status text default 'open'")
        .onSql(
            "release", "update @sellers set available = available + held, held = 0 where id = :id")
        .onTransaction(
            "settle",
            c -> {
              long held = c.selectLong("sellers", "held");
              c.simulateWork();
              long total = held + c.selectLong("sellers", "available");
              requireTransition(c, "sellers", "open", "settled");
              updateRow(c, "sellers", "held = 0, available = 0");
              sendPayout(c, total);
              return Reply.ok("paid", total);
            })
        .verifyWith("settle | release+25", t -> t.sumGateway("payouts") == 4000);
  }

  private static void addMixedIsolation(Catalog catalog) {
    catalog
        .addFlow(
            "mixedisolation",
            "Only one of two booking services is serializable, so an installer is overbooked")
        .addRecordTable("visits")
        .onTransaction(
            "web", Connection.TRANSACTION_SERIALIZABLE, c -> insertWithinLimit(c, "visits", 8))
        .inService(Service.STOREFRONT)
        .onTransaction("phone", c -> insertWithinLimit(c, "visits", 8))
        .verifyWith("web:5 | phone:6", t -> t.sumRecords("visits") <= 8);
  }

  private static void addSnapshotBeforeLock(Catalog catalog) {
    catalog
        .addFlow(
            "snapshotbeforelock",
            "A repeatable read snapshot predates the advisory lock's grant, so goodwill payments exceed their limit")
        .addRecordTable("grants")
        .onTransaction(
            "grant",
            Connection.TRANSACTION_REPEATABLE_READ,
            c -> {
              c.queryString("select pg_advisory_xact_lock(:id)");
              Reply reply = insertWithinLimit(c, "grants", 5000);
              sendPayout(c, c.amount);
              return reply;
            })
        .verifyWith("grant:3000 | grant:3500+15", t -> t.sumGateway("payouts") <= 5000);
  }

  private static void addSharedParentLock(Catalog catalog) {
    catalog
        .addFlow(
            "sharedparentlock",
            "FOR SHARE on a container does not exclude another loader, so its weight limit is exceeded")
        .inService(Service.INVENTORY)
        .addEntity("containers", "capacity bigint default 900")
        .addRecordTable("crates")
        .onTransaction(
            "load",
            c ->
                insertWithinLimit(
                    c,
                    "crates",
                    c.queryLong("select capacity from @containers where id = :id for share")))
        .verifyWith("load:500 | load:600", t -> t.sumRecords("crates") <= 900);
  }

  private static void addAbsoluteUpsert(Catalog catalog) {
    catalog
        .addFlow(
            "absoluteupsert",
            "An upsert prevents the duplicate key but stores a total computed from a stale read")
        .addTable("rebates", "earned bigint")
        .showRows("select * from @rebates where id = :id")
        .onCommand(
            "accrue",
            c -> {
              long earned = c.selectLong("rebates", "earned");
              c.simulateWork();
              c.update(
                  "insert into @rebates values (:id, ?) on conflict (id) do update set earned = excluded.earned",
                  earned + c.amount / 20);
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> sendPayout(c, c.queryLong("delete from @rebates where id = :id returning earned")))
        .verifyWith("accrue:8000 | accrue:6000; pay", t -> t.sumGateway("payouts") == 700);
  }

  private static void addAttemptKey(Catalog catalog) {
    catalog
        .addFlow(
            "attemptkey",
            "The idempotency key contains the attempt number, so overlapping attempts both charge")
        .inService(Service.BILLING)
        .addEntity("invoices", "status text default 'open', attempts bigint default 0")
        .onCommand(
            "collect",
            c -> {
              long attempt =
                  c.queryLong(
                      "update @invoices set attempts = attempts + 1 where id = :id and status = 'open' returning attempts");
              c.require(attempt > 0, "not_open");
              c.simulateWork();
              c.require(
                  c.callGateway("charges", 4200, c.toKey("attempt" + attempt)), 402, "declined");
              updateRow(c, "invoices", "status = 'paid'");
            })
        .verifyWith("collect | collect", t -> t.sumGateway("charges") == 4200);
  }

  private static void addErasedContact(Catalog catalog) {
    catalog
        .addFlow(
            "erasedcontact",
            "A synchronization recreates a marketing contact after the customer's erasure")
        .addEntity("customers", "email text default 'customer.example'")
        .addTable("contacts", "email text")
        .addRecordTable("mailings")
        .onSql(
            "erase",
            "delete from @customers where id = :id",
            "delete from @contacts where id = :id")
        .inService(Service.STOREFRONT)
        .onCommand(
            "sync",
            c -> {
              Document customer = c.fetchDocument("customers");
              c.require(!customer.isEmpty(), 404, "erased");
              c.simulateWork();
              c.update(
                  "insert into @contacts values (:id, ?) on conflict (id) do update set email = excluded.email",
                  customer.getString("email"));
            })
        .onCommand(
            "mail",
            c -> {
              c.require(!c.selectRow("contacts").isEmpty(), 404, "no_contact");
              c.insertRecord("mailings", "campaign", 1);
            })
        .verifyWith("sync; sync | erase+35; mail", t -> t.countRows("mailings") == 0);
  }

  private static void addWriteBehind(Catalog catalog) {
    catalog
        .addFlow(
            "writebehind",
            "A write-behind flush evicts a balance that was debited after the flush read it")
        .addTable("wallets", "balance bigint")
        .onCommand(
            "create",
            c -> {
              c.update("insert into @wallets values (:id, 3000)");
              c.setValue("balance", 3000);
            })
        .showKeys("balance")
        .showRows("select * from @wallets where id = :id")
        .onCommand(
            "spend",
            c ->
                c.runLocked(
                    30,
                    () -> {
                      c.redis.setnx(c.toKey("balance"), "" + c.selectLong("wallets", "balance"));
                      c.require(deductIfAvailable(c, "balance", c.amount), "insufficient_funds");
                      sendPayout(c, c.amount);
                    }))
        .inService(Service.BILLING)
        .onCommand(
            "flush",
            c -> {
              String balance = c.getString("balance");
              if (balance != null) {
                c.simulateWork();
                updateRow(c, "wallets", "balance = ?", Long.parseLong(balance));
                deleteKey(c, "balance");
              }
            })
        .verifyWith("flush | spend:2000+15; spend:2500", t -> t.sumGateway("payouts") <= 3000);
  }

  private static void addLatestOrderId(Catalog catalog) {
    catalog
        .addFlow(
            "latestorderid",
            "MAX returns another request's order id, so a paid order stays open and is collected again")
        .addChildTable("orders", "total bigint, status text default 'open'")
        .showRows("select * from @orders where parent_id = :id order by id")
        .onCommand(
            "order",
            c -> {
              c.update("insert into @orders (parent_id, total) values (:id, :amount)");
              chargeCard(c, c.amount);
              c.simulateWork();
              c.update(
                  "update @orders set status = 'paid' where id = ?",
                  c.queryLong("select max(id) from @orders where parent_id = :id"));
            })
        .inService(Service.BILLING)
        .onCommand(
            "collect",
            c -> {
              for (Document order :
                  c.queryDocuments(
                      "update @orders set status = 'paid' where parent_id = :id and status = 'open' returning total")) {
                chargeCard(c, order.getLong("total"));
              }
            })
        .verifyWith("order:1400 | order:2300; collect", t -> t.sumGateway("charges") == 3700);
  }

  private static void addRefundAndReplace(Catalog catalog) {
    catalog
        .addFlow(
            "refundandreplace",
            "Two services keep separate remedy tables, so a lost parcel is both refunded and replaced")
        .inService(Service.BILLING)
        .addRecordTable("refunds", "unique (parent_id)")
        .onCommand(
            "refund",
            c -> {
              c.require(c.fetchDocument("replacements").getLong("total") == 0, "already_replaced");
              c.simulateWork();
              c.require(c.insertRecord("refunds", "lost", 5400) != null, "duplicate");
              callGatewayOnce(c, "refunds", 5400);
            })
        .inService(Service.INVENTORY)
        .addRecordTable("replacements", "unique (parent_id)")
        .onCommand(
            "replace",
            c -> {
              c.require(c.fetchDocument("refunds").getLong("total") == 0, "already_refunded");
              c.simulateWork();
              c.require(c.insertRecord("replacements", "lost", 1) != null, "duplicate");
            })
        .verifyWith(
            "refund | replace", t -> t.countRows("refunds") + t.countRows("replacements") == 1);
  }

  private static void addGateResync(Catalog catalog) {
    catalog
        .addFlow(
            "gateresync",
            "A resynchronization restores a Redis stock counter while a sale has not reached SQL")
        .seedKey("stock", 5)
        .showKeys("stock")
        .addRecordTable("sales")
        .onCommand(
            "buy",
            c -> {
              c.require(deductIfAvailable(c, "stock", c.amount), "sold_out");
              c.simulateWork();
              c.insertRecord("sales", "web", c.amount);
            })
        .inService(Service.INVENTORY)
        .onCommand("resync", c -> c.setValue("stock", 5 - c.sumRecords("sales")))
        .verifyWith("buy:4 | resync+20; buy:3", t -> t.sumRecords("sales") <= 5);
  }

  private static void addEffectivePlan(Catalog catalog) {
    catalog
        .addFlow(
            "effectiveplan",
            "Two plan changes each close the old interval and open one, so renewal bills both")
        .inService(Service.BILLING)
        .addChildTable("plans", "fee bigint, ended_at timestamptz")
        .showRows("select * from @plans where parent_id = :id order by id")
        .onSql("create", "insert into @plans (parent_id, fee) values (:id, 900)")
        .onTransaction(
            "change",
            c -> {
              c.update(
                  "update @plans set ended_at = now() where parent_id = :id and ended_at is null");
              c.simulateWork();
              c.update("insert into @plans (parent_id, fee) values (:id, :amount)");
              return Reply.ok("fee", c.amount);
            })
        .onCommand(
            "renew",
            c ->
                callGatewayOnce(
                    c,
                    "charges",
                    c.queryLong(
                        "select sum(fee) from @plans where parent_id = :id and ended_at is null")))
        .verifyWith("change:1900 | change:2900+15; renew", t -> t.sumGateway("charges") <= 2900);
  }

  private static void addUnverifiedPayee(Catalog catalog) {
    catalog
        .addFlow(
            "unverifiedpayee",
            "A verification of the old bank account marks its replacement as verified")
        .addEntity("payees", "account bigint default 11110000, status text default 'unverified'")
        .onSql(
            "change", "update @payees set account = :amount, status = 'unverified' where id = :id")
        .inService(Service.BILLING)
        .addRecordTable("transfers")
        .onCommand(
            "verify",
            c -> {
              c.require(c.selectLong("payees", "account") == c.amount, 422, "account_mismatch");
              c.simulateWork();
              requireTransition(c, "payees", "unverified", "verified");
            })
        .onTransaction(
            "pay",
            c -> {
              Document payee = c.lockRow("payees");
              c.require(payee.hasStatus("verified"), 403, "unverified");
              c.insertRecord("transfers", payee.getString("account"), 7300);
              return callGatewayOnce(c, "payouts", 7300);
            })
        .verifyWith("verify:11110000 | change:99990000+20; pay", t -> t.sumGateway("payouts") == 0);
  }

  private static void addSubqueryClaim(Catalog catalog) {
    catalog
        .addFlow(
            "subqueryclaim",
            "An UPDATE selects a free voucher in an unlocked subquery, so two buyers get one code")
        .addChildTable("vouchers", "code text, buyer text")
        .showRows("select code, buyer from @vouchers where parent_id = :id order by id")
        .onSql(
            "create", "insert into @vouchers (parent_id, code) values (:id, 'QX41'), (:id, 'ZM87')")
        .onTransaction(
            "buy",
            c -> {
              String code =
                  c.queryString(
                      "update @vouchers set buyer = :user where id = (select min(id) from @vouchers where parent_id = :id and buyer is null) returning code");
              c.require(code != null, "sold_out");
              c.simulateWork();
              chargeCard(c, 2500);
              return Reply.created("code", code);
            })
        .verifyWith("buy | buy+15", t -> t.countDistinct("buy", "code") == 2);
  }

  private static void addSubqueryTotal(Catalog catalog) {
    catalog
        .addFlow(
            "subquerytotal",
            "A single-statement recount misses an uncommitted line, so the supplier is underpaid")
        .addEntity("bills", "total bigint default 0")
        .addRecordTable("lines")
        .onTransaction(
            "add",
            c -> {
              String lineId = c.insertRecord("lines", "goods", c.amount);
              updateRow(
                  c, "bills", "total = (select sum(amount) from @lines where parent_id = :id)");
              c.simulateWork();
              return Reply.created("id", lineId);
            })
        .inService(Service.BILLING)
        .onCommand("pay", c -> callGatewayOnce(c, "payouts", c.selectLong("bills", "total")))
        .verifyWith("add:2100 | add:3300+15; pay", t -> t.sumGateway("payouts") == 5400);
  }

  private static void addPartialImport(Catalog catalog) {
    catalog
        .addFlow(
            "partialimport",
            "An order is ready before all its lines are stored, and the warehouse closes it with one missing")
        .addEntity("orders", "status text default 'new', shipped_units bigint default 0")
        .addRecordTable("lines")
        .onCommand(
            "import",
            c -> {
              requireTransition(c, "orders", "new", "ready");
              c.insertRecord("lines", "table", 1);
              c.simulateWork();
              c.insertRecord("lines", "chair", 4);
              chargeCard(c, 8800);
            })
        .inService(Service.INVENTORY)
        .onTransaction(
            "ship",
            c -> {
              requireTransition(c, "orders", "ready", "shipped");
              long units = c.sumRecords("lines");
              updateRow(c, "orders", "shipped_units = ?", units);
              return Reply.ok("units", units);
            })
        .verifyWith(
            "import | ship+25",
            t -> t.countOk("ship") == 0 || t.selectLong("orders", "shipped_units") == 5);
  }

  private static void addRepeatedMarkdown(Catalog catalog) {
    catalog
        .addFlow(
            "repeatedmarkdown", "A repeated sale start saves the sale price as the regular price")
        .addEntity(
            "products",
            "status text default 'regular', price bigint default 5000, regular_price bigint")
        .onCommand(
            "start",
            c -> {
              requireStatus(c, "products", "regular");
              c.simulateWork();
              updateRow(c, "products", "status = 'sale', regular_price = price, price = :amount");
            })
        .onSql(
            "end",
            "update @products set status = 'regular', price = regular_price where id = :id and status = 'sale'")
        .inService(Service.BILLING)
        .onCommand("buy", c -> chargeCard(c, c.fetchDocument("products").getLong("price")))
        .verifyWith("start:3000 | start:3000; end; buy", t -> t.sumGateway("charges") == 5000);
  }

  private static void addPublishOrder(Catalog catalog) {
    catalog
        .addFlow(
            "publishorder",
            "Two limit changes publish in the reverse of their commit order, so billing keeps the higher limit")
        .addEntity("accounts", "credit_limit bigint default 0")
        .onCommand(
            "raise",
            c -> {
              updateRow(c, "accounts", "credit_limit = :amount");
              Thread.sleep(120);
              c.enqueueMessage();
            })
        .onCommand(
            "lower",
            c -> {
              updateRow(c, "accounts", "credit_limit = :amount");
              c.enqueueMessage();
            })
        .inService(Service.BILLING)
        .showKeys("limit")
        .addConsumer(c -> c.setValue("limit", c.amount))
        .onCommand(
            "borrow",
            c -> {
              c.require(c.amount <= c.getLong("limit"), 403, "above_limit");
              callGatewayOnce(c, "payouts", c.amount);
            })
        .verifyWith(
            "raise:8000 | lower:500+40; borrow:6000+1200",
            t -> t.sumGateway("payouts") <= t.selectLong("accounts", "credit_limit"));
  }

  private static Reply insertWithinLimit(Context c, String table, long limit) throws Exception {
    c.require(c.sumRecords(table) + c.amount <= limit, "limit_exceeded");
    c.simulateWork();
    return Reply.created("id", c.insertRecord(table, "confirmed", c.amount));
  }
}
