package shop.set9;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.requireStatus;
import static shop.Operations.requireTransition;
import static shop.Operations.updateRow;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Requests.generateToken;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Statements.insertOnce;
import static shop.set9.Statements.requireUpdate;

import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Tasks;

/** Takes payments. Requests arrive through the storefront and the order service. */
final class TenderFlows {
  private TenderFlows() {}

  static void registerFlows(Team team) {
    registerCharges(team);
    registerAuthorizations(team);
    registerBalances(team);
  }

  private static void registerCharges(Team team) {
    team.addFlow(
            "acquirerfailover",
            "A payment whose first attempt has not finished is sent to the backup acquirer")
        .onPost(
            "collect",
            c -> {
              boolean isFirst = c.setIfAbsent("attempt", "processing", 86400);
              if (isFirst || c.getString("attempt").equals("processing")) {
                c.simulateWork();
                c.callGateway("charges", c.amount, c.toKey(isFirst ? "primary" : "backup"));
                c.setValue("attempt", "paid");
              }
              return Reply.ok("status", "paid");
            })
        .showKeys("attempt")
        .inService(ORDERS)
        .onCommand("place", forwardTo("collect"))
        .inService(STOREFRONT)
        .onCommand("pay", forwardTo("place"))
        .verifyWith("pay:2400 | pay:2400+15", t -> getNetCharge(t) == 2400);

    team.addFlow(
            "paylink",
            "A payment link's lock holds its deadline, and a request that finds it past replaces the lock")
        .addEntity("link", "status text default 'open', price bigint default 1850")
        .onCommand("abandon", c -> c.setValue("lock", 1))
        .onPost(
            "pay",
            c -> {
              String deadline = c.getString("lock");
              if (deadline != null && Long.parseLong(deadline) < System.currentTimeMillis()) {
                c.callService("logTakeover");
                c.redis.del(c.toKey("lock"));
              }
              c.require(
                  c.redis.setnx(c.toKey("lock"), Long.toString(System.currentTimeMillis() + 60_000))
                      == 1,
                  423,
                  "payment_in_progress");
              try {
                requireStatus(c, "link", "open");
                c.callService("authenticate");
                chargeCard(c, c.selectLong("link", "price"));
                updateRow(c, "link", "status = 'paid'");
                return Reply.ok("status", "paid");
              } finally {
                c.redis.del(c.toKey("lock"));
              }
            })
        .inService(STOREFRONT)
        .onCommand("logTakeover", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("authenticate", c -> Thread.sleep(150))
        .verifyWith("abandon; pay | pay+30", t -> getNetCharge(t) == 1850);

    team.addFlow(
            "paymentintent",
            "Every submission charges under the random key that the first one stored")
        .addTable("intent", "gateway_key text, status text default 'created'")
        .onPost(
            "confirm",
            c -> {
              if (c.selectRow("intent").isEmpty()) {
                c.simulateWork();
                c.update(
                    "insert into @intent (id, gateway_key) values (:id, ?) on conflict do nothing",
                    generateToken());
              }
              String key = c.selectRow("intent").getString("gateway_key");
              c.callGateway("charges", c.amount, key);
              updateRow(c, "intent", "status = 'succeeded'");
              return Reply.ok("intent", key);
            })
        .showQuery("intent", "select * from @intent where id = :id")
        .inService(ORDERS)
        .onPost("submit", c -> Reply.created(c.fetchDocument("confirm")))
        .verifyWith(
            "submit:3100 | submit:3100 | submit:3100+30",
            t -> getNetCharge(t) == 3100 && t.countDistinct("submit", "intent") == 1);

    team.addFlow(
            "doorstepcash",
            "An online payment is refunded if the driver has collected cash meanwhile")
        .addEntity("bill", "method text, cash bigint default 0")
        .onPost(
            "online",
            c -> {
              c.require(matchesRow(c, "bill", "method is null"), "already_paid");
              c.simulateWork();
              chargeCard(c, c.amount);
              if (!updateWhere(c, "bill", "method = 'card'", "method is null")) {
                refundCard(c, c.amount);
              }
              return Reply.ok(c.selectRow("bill"));
            })
        .onCommand(
            "bookCash",
            c -> requireUpdate(c, "bill", "method = 'cash', cash = :amount", "method is null"))
        .inService(ORDERS)
        .onCommand("handOver", forwardTo("bookCash"))
        .verifyWith(
            "online:1700 | handOver:1700+20",
            t -> getNetCharge(t) + t.selectLong("bill", "cash") == 1700);

    team.addFlow(
            "challengeresume",
            "The browser and a status poll both resume a challenged payment, and one gets its parked state")
        .seedKey("challenge", Document.of("amount", 4200, "eci", "05").toJson())
        .addRecordTable("receipts")
        .onPost(
            "resume",
            c -> {
              if (c.getString("challenge") != null) {
                c.simulateWork();
                Document challenge = Document.parseJson(c.redis.getDel(c.toKey("challenge")));
                if (!challenge.isEmpty()) {
                  chargeCard(c, challenge.getLong("amount"));
                  c.insertRecord(
                      "receipts", challenge.getString("eci"), challenge.getLong("amount"));
                }
              }
              return Reply.accepted("receiptCount", c.countRows("receipts"));
            })
        .inService(STOREFRONT)
        .onCommand("redirect", forwardTo("resume"))
        .inService(ORDERS)
        .onCommand("poll", forwardTo("resume"))
        .verifyWith(
            "redirect | poll", t -> getNetCharge(t) == 4200 && t.sumRecords("receipts") == 4200);

    team.addFlow(
            "payseveral",
            "A payment of neighboring invoices claims all of them with MSETNX, or none")
        .onPost(
            "pay",
            c -> {
              String first = c.toKey("invoice" + c.amount);
              String second = c.toKey("invoice" + (c.amount + 1));
              c.require(c.redis.exists(first, second) == 0, "already_paid");
              c.callService("confirmInvoices");
              c.require(c.redis.msetnx(first, c.user, second, c.user) == 1, "already_paid");
              chargeCard(c, 1800);
              return Reply.created("invoiceCount", 2);
            })
        .showKeys("invoice1", "invoice2", "invoice3")
        .inService(ORDERS)
        .onCommand("confirmInvoices", Context::simulateWork)
        .verifyWith("pay:1 | pay:2", t -> getNetCharge(t) == 1800 && t.countOk("pay") == 1);
  }

  private static void registerAuthorizations(Team team) {
    team.addFlow(
            "capturevoid",
            "A cancellation refunds what has been captured, and shipping captures an order that is not cancelled")
        .addEntity("payment", "status text default 'authorized', captured bigint default 0")
        .onCommand(
            "capture",
            c -> {
              requireStatus(c, "payment", "authorized");
              c.simulateWork();
              callGatewayOnce(c, "charges", c.amount);
              updateRow(c, "payment", "captured = :amount");
            })
        .onCommand(
            "reverse",
            c -> {
              requireTransition(c, "payment", "authorized", "cancelled");
              long captured = c.selectLong("payment", "captured");
              if (captured > 0) {
                callGatewayOnce(c, "refunds", captured);
              }
            })
        .inService(INVENTORY)
        .onCommand("pack", forwardTo("capture"))
        .inService(ORDERS)
        .onCommand("cancel", forwardTo("reverse"))
        .verifyWith("pack:5600 | cancel+25", t -> getNetCharge(t) == 0);

    team.addFlow(
            "incrementalauth",
            "Order edits raise the authorized amount, and each charges the step that it stored")
        .addEntity("authorization", "authorized bigint default 0")
        .onCommand(
            "raise",
            c ->
                retryUntil(
                    c,
                    () -> {
                      long previous = c.selectLong("authorization", "authorized");
                      if (previous >= c.amount) {
                        return true;
                      }
                      c.simulateWork();
                      return updateWhere(
                              c,
                              "authorization",
                              "authorized = :amount",
                              "authorized = ?",
                              previous)
                          && chargeCard(c, c.amount - previous);
                    }))
        .inService(ORDERS)
        .onCommand("amend", forwardTo("raise"))
        .verifyWith("amend:2000 | amend:2600+10 | amend:2300+20", t -> getNetCharge(t) == 2600);

    team.addFlow(
            "hedgedcapture",
            "A capture is sent through two services at once, with one gateway key and one journal row")
        .addRecordTable("journal", "unique (parent_id, kind)")
        .onCommand(
            "capture",
            c -> {
              callGatewayOnce(c, "charges", c.amount);
              c.simulateWork();
              insertOnce(c, "journal", "capture", c.amount);
            })
        .inService(INVENTORY)
        .onCommand("relay", forwardTo("capture"))
        .inService(ORDERS)
        .onCommand("complete", c -> Tasks.callInParallel(c, "capture", "relay"))
        .verifyWith("complete:780", t -> getNetCharge(t) == 780 && t.sumRecords("journal") == 780);

    team.addFlow(
            "parkedrefund",
            "A refund that precedes its capture is parked, and both requests release parked refunds after their write")
        .addEntity("payment", "status text default 'authorized'")
        .addRecordTable("parked")
        .onCommand(
            "capture",
            c -> {
              callGatewayOnce(c, "charges", c.amount);
              c.simulateWork();
              updateRow(c, "payment", "status = 'captured'");
              releaseRefunds(c);
            })
        .onCommand(
            "refund",
            c -> {
              c.insertRecord("parked", "refund", c.amount);
              releaseRefunds(c);
            })
        .inService(ORDERS)
        .onCommand("removeLine", forwardTo("refund"))
        .verifyWith(
            "capture:5000 | removeLine:800+20 | removeLine:450+55",
            t -> getNetCharge(t) == 3750 && t.countRows("parked") == 0);

    team.addFlow(
            "mandaterevoke",
            "Direct debits share a lock on their mandate, and revoking it states the final total")
        .addEntity("mandate", "status text default 'active', final_total bigint")
        .addRecordTable("debits")
        .onTransaction(
            "debit",
            c -> {
              c.require(
                  c.queryString("select status from @mandate where id = :id for share")
                      .equals("active"),
                  410,
                  "revoked");
              c.simulateWork();
              c.callGateway("charges", c.amount, c.insertRecord("debits", "debit", c.amount));
              return Reply.created("amount", c.amount);
            })
        .inService(STOREFRONT)
        .onTransaction(
            "revoke",
            c -> {
              updateRow(c, "mandate", "status = 'revoked'");
              updateRow(c, "mandate", "final_total = ?", c.sumRecords("debits"));
              return Reply.ok(c.selectRow("mandate"));
            })
        .verifyWith(
            "debit:300 | debit:520 | revoke+25",
            t -> t.selectLong("mandate", "final_total") == getNetCharge(t));
  }

  private static void registerBalances(Team team) {
    team.addFlow(
            "printcredit", "A top-up of print credit numbers its gateway key by the top-ups so far")
        .addRecordTable("topups")
        .onPost(
            "topUp",
            c -> {
              String key = c.toKey("topup") + "-" + (c.countRows("topups") + 1);
              c.simulateWork();
              c.require(c.callGateway("charges", c.amount, key), 402, "declined");
              c.insertRecord("topups", "card", c.amount);
              return Reply.created("credit", c.sumRecords("topups"));
            })
        .inService(STOREFRONT)
        .onPost("buy", c -> Reply.ok(c.fetchDocument("topUp")))
        .verifyWith("buy:1000 | buy:2500", t -> t.sumRecords("topups") == getNetCharge(t));

    team.addFlow(
            "smallchargetab",
            "Small purchases run up a tab, and one that passes the threshold charges whatever it swaps out")
        .seedKey("tab", 350)
        .onPost(
            "addToTab",
            c -> {
              long charged = 0;
              if (c.incrementBy("tab", c.amount) >= 500) {
                c.simulateWork();
                charged = Long.parseLong(c.redis.setGet(c.toKey("tab"), "0"));
              }
              if (charged > 0) {
                chargeCard(c, charged);
              }
              return Reply.ok("charged", charged);
            })
        .showKeys("tab")
        .inService(STOREFRONT)
        .onPost("buy", c -> Reply.ok(c.fetchDocument("addToTab")))
        .verifyWith(
            "buy:199 | buy:99+15 | buy:129+30", t -> getNetCharge(t) + t.getLong("tab") == 777);

    team.addFlow(
            "bonusfirst",
            "A purchase spends bonus funds before cash, in one statement that splits it")
        .addEntity("wallet", "bonus bigint default 300, cash bigint default 700")
        .onPost(
            "spend",
            c -> {
              c.require(
                  c.selectLong("wallet", "bonus + cash") >= c.amount, 402, "insufficient_funds");
              c.callService("score");
              requireUpdate(
                  c,
                  "wallet",
                  "bonus = greatest(bonus - :amount, 0), cash = cash - greatest(:amount - bonus, 0)",
                  "bonus + cash >= :amount");
              return Reply.ok(c.selectRow("wallet"));
            })
        .inService(ORDERS)
        .onCommand("score", Context::simulateWork)
        .verifyWith(
            "spend:400 | spend:400 | spend:400",
            t -> t.countOk("spend") == 2 && matchesRow(t, "wallet", "bonus = 0 and cash = 200"));
  }

  private static void releaseRefunds(Context c) throws Exception {
    if (c.selectStatus("payment").equals("captured")) {
      for (Document refund :
          c.queryDocuments("delete from @parked where parent_id = :id returning id, amount")) {
        c.callGateway("refunds", refund.getLong("amount"), refund.getString("id"));
      }
    }
  }
}
