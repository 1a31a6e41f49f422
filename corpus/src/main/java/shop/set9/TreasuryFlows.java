package shop.set9;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Rows.countWhere;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Statements.requireUpdate;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.UUID;
import shop.Context;
import shop.Document;
import shop.Reply;

/** Keeps the books: invoices, credit notes and accounts with partners. */
final class TreasuryFlows {
  private static final long EXCLUSIVE_WEIGHT = 100;

  private TreasuryFlows() {}

  static void registerFlows(Team team) {
    registerDocuments(team);
    registerAccounts(team);
    registerSettlements(team);
  }

  private static void registerDocuments(Team team) {
    team.addFlow(
            "creditnoteupsert",
            "A credit note takes the next number of its invoice, and is upserted so that a retry is harmless")
        .addRecordTable("notes", "number bigint", "unique (parent_id, number)")
        .onPost(
            "issue",
            c -> {
              long number =
                  c.queryLong(
                      "select coalesce(max(number), 0) + 1 from @notes where parent_id = :id");
              c.callService("render");
              c.update(
                  "insert into @notes (parent_id, number, actor, amount) values (:id, ?, :user, :amount) on conflict (parent_id, number) do update set actor = excluded.actor, amount = excluded.amount",
                  number);
              refundCard(c, c.amount);
              return Reply.created("number", number);
            })
        .inService(STOREFRONT)
        .onCommand("render", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("creditLine", forwardTo("issue"))
        .verifyWith(
            "creditLine:640 | creditLine:215",
            t -> t.sumRecords("notes") == t.sumGateway("refunds"));

    team.addFlow(
            "draftrebuild",
            "Rebuilding a draft invoice deletes its lines and inserts them again in one transaction")
        .addRecordTable("lines")
        .onCommand("create", c -> c.insertRecord("lines", "goods", 1800))
        .onTransaction(
            "rebuild",
            c -> {
              c.update("delete from @lines where parent_id = :id");
              c.insertRecord("lines", "goods", 1800);
              c.insertRecord("lines", "tax", c.fetchDocument("tax").getLong("cents"));
              return Reply.ok("lineCount", 2);
            })
        .onCommand("collect", c -> callGatewayOnce(c, "charges", c.sumRecords("lines")))
        .inService(INVENTORY)
        .onGet(
            "tax",
            c -> {
              c.simulateWork();
              return Reply.ok("cents", 360);
            })
        .inService(ORDERS)
        .onCommand("changeAddress", forwardTo("rebuild"))
        .verifyWith("rebuild | changeAddress; collect", t -> getNetCharge(t) == 2160);

    team.addFlow(
            "fiscalchain",
            "Each fiscal receipt signs its predecessor, and is signed again if the chain's head has moved")
        .addEntity("head", "signature text default 'start'")
        .addRecordTable("receipts")
        .onCommand(
            "record",
            c ->
                retryUntil(
                    c,
                    () -> {
                      String previous = c.selectRow("head").getString("signature");
                      c.simulateWork();
                      String signature =
                          UUID.nameUUIDFromBytes(
                                  (previous + c.amount).getBytes(StandardCharsets.UTF_8))
                              .toString();
                      return c.update(
                              "with moved as (update @head set signature = ? where id = :id and signature = ? returning id) insert into @receipts (parent_id, actor, kind, amount) select id, ?, ?, :amount from moved",
                              signature,
                              previous,
                              previous,
                              signature)
                          == 1;
                    }))
        .inService(ORDERS)
        .onCommand("sell", forwardTo("record"))
        .verifyWith(
            "sell:450 | sell:1200 | sell:80",
            t ->
                t.queryLong("select count(distinct actor) from @receipts where parent_id = :id")
                    == 3);

    team.addFlow(
            "voidednumber",
            "An invoice number is drawn before the charge, and is booked as void after a decline")
        .addRecordTable("invoices")
        .onPost(
            "invoice",
            c -> {
              long number = c.incrementBy("series", 1);
              c.simulateWork();
              boolean isPaid = chargeCard(c, c.amount);
              c.insertRecord("invoices", isPaid ? "issued" : "void", number);
              c.require(isPaid, 402, "declined");
              return Reply.created("number", number);
            })
        .inService(ORDERS)
        .onPost("complete", c -> Reply.created(c.fetchDocument("invoice")))
        .verifyWith(
            "complete:9400 | complete:800 | complete:1300",
            t -> t.sumRecords("invoices") == 6 && t.countDistinct("complete", "number") == 2);

    team.addFlow(
            "journalreversal",
            "An entry is reversed by a row that references it, and the reference is unique")
        .addRecordTable("journal", "reverses uuid unique")
        .onCommand("create", c -> c.insertRecord("journal", "fee", 3500))
        .onTransaction(
            "reverse",
            c -> {
              c.require(c.sumRecords("journal") != 0, "already_reversed");
              c.simulateWork();
              c.require(
                  c.update(
                          "insert into @journal (parent_id, actor, kind, amount, reverses) select parent_id, :user, 'reversal', -amount, id from @journal where parent_id = :id and kind = 'fee' on conflict do nothing")
                      == 1,
                  "already_reversed");
              refundCard(c, 3500);
              return Reply.created("reversed", 3500);
            })
        .inService(STOREFRONT)
        .onCommand("waiveFee", forwardTo("reverse"))
        .verifyWith(
            "reverse | waiveFee",
            t -> t.sumRecords("journal") == 0 && t.sumGateway("refunds") == 3500);
  }

  private static void registerAccounts(Team team) {
    team.addFlow(
            "currencyswitch",
            "A deposit is converted to the account's currency, and a switch of currency converts the balance")
        .addEntity("account", "currency text default 'EUR', balance bigint default 100")
        .onCommand(
            "deposit",
            c -> {
              long rate = c.selectRow("account").getString("currency").equals("EUR") ? 1 : 11;
              c.simulateWork();
              chargeCard(c, c.amount);
              updateRow(c, "account", "balance = balance + ?", c.amount * rate);
            })
        .inService(STOREFRONT)
        .onCommand(
            "switchToKronor",
            c ->
                requireUpdate(
                    c, "account", "currency = 'SEK', balance = balance * 11", "currency = 'EUR'"))
        .verifyWith(
            "deposit:500 | switchToKronor+25", t -> t.selectLong("account", "balance") == 6600);

    team.addFlow(
            "deadlockretry",
            "Intercompany postings update two accounts in opposite orders, and a deadlock's victim starts again")
        .addRecordTable("accounts")
        .onSql(
            "create",
            "insert into @accounts (parent_id, kind, amount) values (:id, 'retail', 5000), (:id, 'wholesale', 5000)")
        .onCommand("postToWholesale", c -> postTransfer(c, "retail", "wholesale"))
        .inService(ORDERS)
        .onCommand("postToRetail", c -> postTransfer(c, "wholesale", "retail"))
        .verifyWith(
            "postToWholesale:700 | postToRetail:250",
            t ->
                t.sumRecords("accounts") == 10000
                    && countWhere(t, "accounts", "kind = 'retail' and amount = 4550") == 1);

    team.addFlow(
            "feestripes",
            "Fees go to any stripe of a hot account that is not locked, and to a new stripe if all are")
        .addRecordTable("stripes")
        .onCommand("create", c -> c.insertRecord("stripes", "fees", 0))
        .onTransaction(
            "book",
            c -> {
              Document stripe =
                  c.queryDocument(
                      "select id, amount from @stripes where parent_id = :id limit 1 for update skip locked");
              c.simulateWork();
              if (stripe.isEmpty()) {
                c.insertRecord("stripes", "fees", c.amount);
              } else {
                c.update(
                    "update @stripes set amount = ? where id = ?",
                    stripe.getLong("amount") + c.amount,
                    stripe.get("id"));
              }
              return Reply.created("booked", c.amount);
            })
        .inService(ORDERS)
        .onCommand("settle", forwardTo("book"))
        .verifyWith(
            "settle:35 | settle:60; settle:12 | settle:9", t -> t.sumRecords("stripes") == 116);

    team.addFlow(
            "fractionalcents",
            "Commissions accrue in thousandths of a cent, and each accrual pays the whole cents that it completed")
        .seedKey("millicents", 900)
        .onPost(
            "accrue",
            c -> {
              long total = c.incrementBy("millicents", c.amount);
              long cents = total / 1000 - (total - c.amount) / 1000;
              c.simulateWork();
              if (cents > 0) {
                sendPayout(c, cents);
              }
              return Reply.ok("paid", cents);
            })
        .showKeys("millicents")
        .inService(STOREFRONT)
        .onCommand("convert", forwardTo("accrue"))
        .verifyWith(
            "convert:12450 | convert:7800 | convert:950", t -> t.sumGateway("payouts") == 22);

    team.addFlow(
            "baddebt",
            "A write-off takes what is still open, and a payment beyond that counts as a recovery")
        .addEntity(
            "receivable",
            "outstanding bigint default 4000, written_off bigint default 0, recovered bigint default 0")
        .onPost(
            "writeOff",
            c -> {
              c.require(c.selectLong("receivable", "outstanding") > 0, "settled");
              c.simulateWork();
              updateRow(
                  c, "receivable", "written_off = written_off + outstanding, outstanding = 0");
              return Reply.ok(c.selectRow("receivable"));
            })
        .inService(STOREFRONT)
        .onCommand(
            "pay",
            c -> {
              chargeCard(c, c.amount);
              updateRow(
                  c,
                  "receivable",
                  "outstanding = greatest(outstanding - :amount, 0), recovered = recovered + greatest(:amount - outstanding, 0)");
            })
        .verifyWith(
            "writeOff | pay:1500+15 | pay:700+80",
            t -> t.selectLong("receivable", "written_off - recovered") + getNetCharge(t) == 4000);
  }

  private static void registerSettlements(Team team) {
    team.addFlow(
            "affiliatecashout",
            "A payout run claims the open commissions under its worker's name, and pays those that carry the name")
        .addRecordTable("commissions")
        .onSql(
            "create",
            "insert into @commissions (parent_id, kind, amount) values (:id, 'open', 2000), (:id, 'open', 750)")
        .onPost(
            "payOut",
            c -> {
              c.update(
                  "update @commissions set kind = 'claimed', actor = 'billing-0' where parent_id = :id and kind = 'open'");
              String isClaimed = "parent_id = :id and kind = 'claimed' and actor = 'billing-0'";
              long total = c.queryLong("select sum(amount) from @commissions where " + isClaimed);
              c.require(total > 0, 422, "nothing_to_pay");
              c.callService("checkSanctions");
              sendPayout(c, total);
              c.update("update @commissions set kind = 'paid' where " + isClaimed);
              return Reply.ok("paid", total);
            })
        .inService(ORDERS)
        .onCommand("checkSanctions", Context::simulateWork)
        .inService(STOREFRONT)
        .onCommand("requestPayout", forwardTo("payOut"))
        .verifyWith("payOut | requestPayout+15", t -> t.sumGateway("payouts") == 2750);

    team.addFlow(
            "revaluationlock",
            "Postings share a Redis read-write lock, which a revaluation takes alone to rewrite the balance")
        .seedKey("balance", 1000)
        .onCommand(
            "revalue",
            c ->
                runWithLockWeight(
                    c,
                    EXCLUSIVE_WEIGHT,
                    () -> {
                      long balance = c.getLong("balance");
                      c.simulateWork();
                      c.setValue("balance", balance + balance / 10);
                      c.incrementBy("gains", balance / 10);
                    }))
        .showKeys("balance", "gains")
        .inService(ORDERS)
        .onCommand("post", c -> runWithLockWeight(c, 1, () -> c.incrementBy("balance", c.amount)))
        .verifyWith(
            "revalue | post:200+20 | post:300+20",
            t -> t.getLong("balance") - t.getLong("gains") == 1500);

    team.addFlow(
            "twophasefunding",
            "A transfer freezes funds, asks the receiver, and then confirms or cancels the frozen amount")
        .addEntity("source", "available bigint default 1000, frozen bigint default 0")
        .addRecordTable("received")
        .onCommand(
            "freeze",
            c ->
                requireUpdate(
                    c,
                    "source",
                    "available = available - :amount, frozen = frozen + :amount",
                    "available >= :amount"))
        .onSql("confirm", "update @source set frozen = frozen - :amount where id = :id")
        .onSql(
            "cancel",
            "update @source set frozen = frozen - :amount, available = available + :amount where id = :id")
        .inService(INVENTORY)
        .onCommand(
            "receive",
            c -> {
              c.simulateWork();
              c.require(c.amount <= 500, 422, "above_receiver_limit");
              c.insertRecord("received", "transfer", c.amount);
            })
        .inService(ORDERS)
        .onPost(
            "transfer",
            c -> {
              sendAmount(c, "freeze", c.amount);
              String outcome = c.callService("receive") ? "confirm" : "cancel";
              sendAmount(c, outcome, c.amount);
              return Reply.ok("outcome", outcome);
            })
        .verifyWith(
            "transfer:600 | transfer:300 | transfer:450+20",
            t ->
                matchesRow(t, "source", "frozen = 0 and available >= 0")
                    && t.selectLong("source", "available") + t.sumRecords("received") == 1000);

    team.addFlow(
            "cashsweep",
            "A sweep takes the excess that it read, provided that the operating balance still covers it")
        .addEntity("account", "balance bigint default 8000")
        .onPost(
            "sweep",
            c -> {
              long excess = c.selectLong("account", "balance") - 2000;
              c.simulateWork();
              boolean isSwept =
                  excess > 0
                      && updateWhere(
                          c,
                          "account",
                          "balance = balance - ?",
                          "balance - ? >= 2000",
                          excess,
                          excess);
              if (isSwept) {
                sendPayout(c, excess);
              }
              return Reply.ok("swept", isSwept ? excess : 0);
            })
        .inService(ORDERS)
        .onSql("bookTakings", "update @account set balance = balance + :amount where id = :id")
        .verifyWith(
            "sweep | sweep | bookTakings:650+25",
            t ->
                t.selectLong("account", "balance") >= 2000
                    && t.selectLong("account", "balance") + t.sumGateway("payouts") == 8650);
  }

  /** Runs {@code block} once the holders' total leaves room for {@code weight}. */
  private static void runWithLockWeight(Context c, long weight, Context.Block block)
      throws Exception {
    String script =
        "if (redis.call('get', KEYS[1]) or 0) + ARGV[1] > tonumber(ARGV[2]) then return 0 end return redis.call('incrby', KEYS[1], ARGV[1])";
    while (c.evalScript(script, "holders", weight, EXCLUSIVE_WEIGHT) == 0) {
      Thread.sleep(40);
    }
    try {
      block.run();
    } finally {
      c.incrementBy("holders", -weight);
    }
  }

  private static void postTransfer(Context c, String source, String target) throws Exception {
    String sql = "update @accounts set amount = amount + ? where parent_id = :id and kind = ?";
    retryUntil(
        c,
        () -> {
          try {
            c.runTransaction(
                () -> {
                  c.update(sql, -c.amount, source);
                  c.simulateWork();
                  c.update(sql, c.amount, target);
                });
            return true;
          } catch (SQLException e) {
            if (!"40P01".equals(e.getSQLState())) {
              throw e;
            }
            return false;
          }
        });
  }
}
