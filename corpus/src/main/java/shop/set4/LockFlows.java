package shop.set4;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.requireStatus;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;

import java.sql.Connection;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct flows that rely on locks, scripts and constraints. */
final class LockFlows {
  private LockFlows() {}

  static void registerFlows(Catalog catalog) {
    addFrankingMeter(catalog);
    addCashDrawer(catalog);
    addRenderLicense(catalog);
    addBullionVault(catalog);
    addPayrollBatch(catalog);
    addBondCoupon(catalog);
    addArcadeCard(catalog);
    addLoanPayoff(catalog);
    addFishingQuota(catalog);
    addBakeryBags(catalog);
    addFamilyAllowance(catalog);
    addRoadVignette(catalog);
    addScooterRide(catalog);
    addVanityPlate(catalog);
    addMailboxAlias(catalog);
    addKennelCapacity(catalog);
    addMilkBlend(catalog);
    addHostingExpiry(catalog);
    addSatelliteMinutes(catalog);
    addTimesheetApproval(catalog);
    addWhiskyCask(catalog);
    addMarketStall(catalog);
  }

  private static void addFrankingMeter(Catalog catalog) {
    catalog
        .addFlow(
            "frankingmeter",
            "BLPOP and RPUSH of one token protect a postage balance in two services")
        .onCommand(
            "create",
            c -> {
              c.redis.rpush(c.toKey("mutex"), "token");
              c.setValue("cents", 1000);
            })
        .showKeys("cents")
        .onCommand("letter", LockFlows::debitPostage)
        .inService(Service.INVENTORY)
        .onCommand("parcel", LockFlows::debitPostage)
        .verifyWith(
            "letter:400 | parcel:700 | letter:95",
            t -> t.getLong("cents") >= 0 && t.getLong("cents") + t.sumGateway("payouts") == 1000);
  }

  private static void debitPostage(Context context) throws Exception {
    List<String> token = context.redis.blpop(10, context.toKey("mutex"));
    context.require(token != null, 423, "busy");
    try {
      long remaining = context.getLong("cents") - context.amount;
      context.require(remaining >= 0, 402, "insufficient_funds");
      context.simulateWork();
      context.setValue("cents", remaining);
      sendPayout(context, context.amount);
    } finally {
      context.redis.rpush(context.toKey("mutex"), token.get(1));
    }
  }

  private static void addCashDrawer(Catalog catalog) {
    catalog
        .addFlow(
            "cashdrawer",
            "RPOPLPUSH moves one token between two lists around a remote read and write")
        .inService(Service.BILLING)
        .addEntity("drawers", "cents bigint default 3000")
        .onSql("store", "update @drawers set cents = :amount where id = :id")
        .inService(Service.ORDERS)
        .onCommand("open", c -> c.redis.lpush(c.toKey("free"), "drawer"))
        .onCommand(
            "sell",
            c -> {
              for (int attempt = 0;
                  c.redis.rpoplpush(c.toKey("free"), c.toKey("held")) == null;
                  attempt++) {
                c.require(attempt < 100, 423, "busy");
                Thread.sleep(40);
              }
              try {
                long cents = c.fetchDocument("drawers").getLong("cents");
                c.simulateWork();
                sendAmount(c, "store", cents + c.amount);
              } finally {
                c.redis.rpoplpush(c.toKey("held"), c.toKey("free"));
              }
            })
        .verifyWith("open; sell:250 | sell:600", t -> t.selectLong("drawers", "cents") == 3850);
  }

  private static void addRenderLicense(Catalog catalog) {
    catalog
        .addFlow("renderlicense", "A list of two tokens is a counting semaphore for three renders")
        .onCommand("create", c -> c.redis.rpush(c.toKey("free"), "seat1", "seat2"))
        .showHash("minutes")
        .onPost(
            "render",
            c -> {
              List<String> token = c.redis.brpop(10, c.toKey("free"));
              c.require(token != null, 429, "busy");
              String seat = token.get(1);
              try {
                long minutes = c.getField("minutes", seat);
                c.simulateWork();
                c.redis.hset(c.toKey("minutes"), seat, "" + (minutes + c.amount));
                return Reply.ok("seat", seat);
              } finally {
                c.redis.lpush(c.toKey("free"), seat);
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "bill",
            c ->
                callGatewayOnce(
                    c,
                    "charges",
                    10 * (c.getField("minutes", "seat1") + c.getField("minutes", "seat2"))))
        .verifyWith("render:10 | render:20 | render:40; bill", t -> t.sumGateway("charges") == 700);
  }

  private static void addBullionVault(Catalog catalog) {
    catalog
        .addFlow(
            "bullionvault", "A lock that a third service holds protects a balance in two others")
        .inService(Service.INVENTORY)
        .addTable("locks", "holder text")
        .onCommand(
            "acquire",
            c ->
                c.require(
                    c.update("insert into @locks values (:id, :user) on conflict do nothing") == 1,
                    423,
                    "busy"))
        .onSql("release", "delete from @locks where id = :id and holder = :user")
        .inService(Service.ORDERS)
        .seedKey("grams", 100)
        .showKeys("grams")
        .onCommand("sell", LockFlows::sellBullion)
        .inService(Service.BILLING)
        .onCommand("liquidate", LockFlows::sellBullion)
        .verifyWith("sell:30 | liquidate:45", t -> t.getLong("grams") == 25);
  }

  private static void sellBullion(Context context) throws Exception {
    for (int attempt = 0; !context.callService("acquire"); attempt++) {
      context.require(attempt < 100, 423, "busy");
      Thread.sleep(50);
    }
    try {
      long remaining = context.getLong("grams") - context.amount;
      context.require(remaining >= 0, "insufficient_holding");
      context.simulateWork();
      context.setValue("grams", remaining);
      sendPayout(context, context.amount * 70);
    } finally {
      context.callService("release");
    }
  }

  private static void addPayrollBatch(Catalog catalog) {
    catalog
        .addFlow(
            "payrollbatch",
            "Clients hold a lock outside the fleet around an unguarded read-modify-write")
        .inService(Service.BILLING)
        .addEntity("payslips", "cents bigint default 4000")
        .onCommand(
            "adjust",
            c -> {
              long cents = c.selectLong("payslips", "cents");
              c.simulateWork();
              updateRow(c, "payslips", "cents = ?", cents + c.amount);
            })
        .onCommand("pay", c -> callGatewayOnce(c, "payouts", c.selectLong("payslips", "cents")))
        .addClientWorkflow("import", c -> c.runLocked(200, () -> c.callService("adjust")))
        .verifyWith("import:300 | import:450; pay", t -> t.sumGateway("payouts") == 4750);
  }

  private static void addBondCoupon(Catalog catalog) {
    catalog
        .addFlow(
            "bondcoupon",
            "A lease expires during a slow run, and a fencing token rejects its former holder")
        .inService(Service.BILLING)
        .addEntity("coupons", "status text default 'due', fence bigint default 0")
        .onCommand(
            "pay",
            c -> {
              c.require(
                  c.redis.set(c.toKey("lease"), c.user, SetParams.setParams().nx().px(100)) != null,
                  423,
                  "busy");
              long fence =
                  c.queryLong(
                      "update @coupons set fence = fence + 1 where id = :id returning fence");
              requireStatus(c, "coupons", "due");
              Thread.sleep(350);
              c.require(
                  c.update(
                          "update @coupons set status = 'paid' where id = :id and fence = ?", fence)
                      == 1,
                  "fenced");
              sendPayout(c, 2125);
            })
        .verifyWith("pay | pay+190", t -> t.sumGateway("payouts") == 2125);
  }

  private static void addArcadeCard(Catalog catalog) {
    catalog
        .addFlow(
            "arcadecard",
            "Two callers reach one process whose synchronized method protects a balance")
        .inService(Service.BILLING)
        .addDocument("card", "credits", 10)
        .onCommand("debit", LockFlows::debitCredits)
        .inService(Service.STOREFRONT)
        .addRecordTable("plays")
        .onCommand(
            "play",
            c -> {
              sendAmount(c, "debit", c.amount);
              c.insertRecord("plays", "pinball", c.amount);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "prize",
            c -> {
              sendAmount(c, "debit", c.amount);
              c.insertRecord("plays", "prize", c.amount);
            })
        .verifyWith(
            "play:6 | prize:7",
            t ->
                t.countRows("plays") == 1
                    && t.loadDocument("card").getLong("credits") + t.sumRecords("plays") == 10);
  }

  private static synchronized void debitCredits(Context context) throws Exception {
    Document card = context.loadDocument("card");
    context.require(card.getLong("credits") >= context.amount, 402, "no_credits");
    context.simulateWork();
    context.saveDocument("card", card.incrementField("credits", -context.amount));
  }

  private static void addLoanPayoff(Catalog catalog) {
    catalog
        .addFlow(
            "loanpayoff",
            "SKIP LOCKED is a try-lock that refuses an overlapping payoff with status 200")
        .inService(Service.BILLING)
        .addEntity("loans", "owed bigint default 7300")
        .onTransaction(
            "payoff",
            c -> {
              Document loan =
                  c.queryDocument("select owed from @loans where id = :id for update skip locked");
              if (loan.isEmpty()) {
                return Reply.ok("outcome", "try_again");
              }
              if (loan.getLong("owed") > 0) {
                c.simulateWork();
                chargeCard(c, loan.getLong("owed"));
                updateRow(c, "loans", "owed = 0");
              }
              return Reply.ok("outcome", "settled");
            })
        .verifyWith("payoff | payoff+20", t -> t.sumGateway("charges") == 7300);
  }

  private static void addFishingQuota(Catalog catalog) {
    catalog
        .addFlow(
            "fishingquota", "WATCH retries a deduction and counts its retries in the same hash")
        .onCommand("create", c -> c.redis.hset(c.toKey("quota"), "kilograms", "900"))
        .showHash("quota")
        .onPost(
            "land",
            c -> {
              try (Jedis jedis = c.openJedis()) {
                for (int retryCount = 0; retryCount < 20; retryCount++) {
                  jedis.watch(c.toKey("quota"));
                  long remaining =
                      Long.parseLong(jedis.hget(c.toKey("quota"), "kilograms")) - c.amount;
                  c.require(remaining >= 0, "quota_exhausted");
                  c.simulateWork();
                  var multi = jedis.multi();
                  multi.hset(c.toKey("quota"), "kilograms", "" + remaining);
                  multi.hincrBy(c.toKey("quota"), "conflicts", retryCount);
                  if (multi.exec() != null) {
                    sendPayout(c, c.amount * 6);
                    return Reply.ok("remaining", remaining, "retryCount", retryCount);
                  }
                }
              }
              throw new Context.RejectedException(409, "too_many_conflicts");
            })
        .verifyWith("land:200 | land:350", t -> t.getField("quota", "kilograms") == 350);
  }

  private static void addBakeryBags(Catalog catalog) {
    catalog
        .addFlow(
            "bakerybags",
            "A WATCH conflict is reported in a response with status 200 and is not charged")
        .inService(Service.STOREFRONT)
        .seedKey("bags", 5)
        .showKeys("bags")
        .onPost(
            "reserve",
            c -> {
              try (Jedis jedis = c.openJedis()) {
                jedis.watch(c.toKey("bags"));
                long bagCount = Long.parseLong(jedis.get(c.toKey("bags")));
                c.require(bagCount > 0, "sold_out");
                c.simulateWork();
                var multi = jedis.multi();
                multi.set(c.toKey("bags"), "" + (bagCount - 1));
                return Reply.ok("reserved", multi.exec() != null && c.callService("collect"));
              }
            })
        .inService(Service.BILLING)
        .onCommand("collect", c -> chargeCard(c, 399))
        .verifyWith(
            "reserve | reserve", t -> t.sumGateway("charges") == 399 * (5 - t.getLong("bags")));
  }

  private static void addFamilyAllowance(Catalog catalog) {
    catalog
        .addFlow(
            "familyallowance", "One script checks the sum of two balances and debits one of them")
        .onCommand(
            "create",
            c -> c.redis.hset(c.toKey("funds"), Map.of("parent", "2000", "child", "2000")))
        .showHash("funds")
        .onCommand("parent", c -> debitAllowance(c, "parent"))
        .inService(Service.STOREFRONT)
        .onCommand("child", c -> debitAllowance(c, "child"))
        .verifyWith("parent:3000 | child:3000", t -> t.sumGateway("payouts") == 3000);
  }

  private static void debitAllowance(Context context, String member) throws Exception {
    context.require(
        context.getField("funds", "parent") + context.getField("funds", "child") >= context.amount,
        402,
        "insufficient_funds");
    context.simulateWork();
    context.require(
        context.evalScript(
                "local funds = redis.call('hmget', KEYS[1], 'parent', 'child') if funds[1] + funds[2] < tonumber(ARGV[2]) then return 0 end redis.call('hincrby', KEYS[1], ARGV[1], -ARGV[2]) return 1",
                "funds",
                member,
                context.amount)
            == 1,
        402,
        "insufficient_funds");
    sendPayout(context, context.amount);
  }

  private static void addRoadVignette(Catalog catalog) {
    catalog
        .addFlow(
            "roadvignette", "A unique index on one range partition guards an insert and its charge")
        .addSchema(
            "create table @permits (parent_id bigint, valid_year bigint, holder text) partition by range (valid_year)",
            "create table @permits_current partition of @permits for values from (2027) to (2030)",
            "create unique index on @permits_current (parent_id)")
        .onCommand(
            "buy",
            c -> {
              c.require(c.countRows("permits") == 0, "exists");
              c.simulateWork();
              c.require(
                  c.update("insert into @permits values (:id, 2027, :user) on conflict do nothing")
                      == 1,
                  "exists");
              chargeCard(c, 4000);
            })
        .showRows("select * from @permits where parent_id = :id")
        .verifyWith("buy | buy", t -> t.sumGateway("charges") == 4000);
  }

  private static void addScooterRide(Catalog catalog) {
    catalog
        .addFlow("scooterride", "A partial unique index allows one active ride")
        .inService(Service.INVENTORY)
        .addRecordTable("rides")
        .addSchema("create unique index on @rides (parent_id) where kind = 'active'")
        .onCommand(
            "unlock",
            c -> {
              c.require(
                  c.queryLong(
                          "select count(*) from @rides where parent_id = :id and kind = 'active'")
                      == 0,
                  "in_use");
              c.simulateWork();
              c.require(c.insertRecord("rides", "active", 100) != null, "in_use");
              chargeCard(c, 100);
            })
        .onSql("park", "update @rides set kind = 'ended' where parent_id = :id")
        .verifyWith("unlock; park; unlock | unlock", t -> t.sumGateway("charges") == 200);
  }

  private static void addVanityPlate(Catalog catalog) {
    catalog
        .addFlow(
            "vanityplate", "A unique index on an upper-case expression rejects another spelling")
        .addChildTable("plates", "plate text")
        .addSchema("create unique index on @plates (upper(plate))")
        .onCommand(
            "order",
            c -> {
              String plate = (c.amount == 1 ? "zoom" : "Zoom") + c.id;
              c.require(
                  c.queryRows("select id from @plates where upper(plate) = upper(?)", plate)
                      .isEmpty(),
                  "taken");
              c.simulateWork();
              c.require(
                  c.update(
                          "insert into @plates (parent_id, plate) values (:id, ?) on conflict do nothing",
                          plate)
                      == 1,
                  "taken");
              chargeCard(c, 7500);
            })
        .showRows("select plate from @plates where parent_id = :id")
        .verifyWith("order:1 | order:2", t -> t.sumGateway("charges") == 7500);
  }

  private static void addMailboxAlias(Catalog catalog) {
    catalog
        .addFlow(
            "mailboxalias",
            "A unique column with a case-insensitive collation rejects another spelling")
        .addSchema(
            "create collation @nocase (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
            "create table @aliases (id bigserial primary key, parent_id bigint, alias text collate @nocase unique)")
        .onCommand(
            "add",
            c -> {
              String alias = (c.amount == 1 ? "sales" : "Sales") + c.id;
              c.require(
                  c.queryRows("select id from @aliases where alias = ?", alias).isEmpty(), "taken");
              c.simulateWork();
              c.require(
                  c.update(
                          "insert into @aliases (parent_id, alias) values (:id, ?) on conflict do nothing",
                          alias)
                      == 1,
                  "taken");
            })
        .showRows("select alias from @aliases where parent_id = :id")
        .verifyWith("add:1 | add:2", t -> t.countRows("aliases") == 1);
  }

  private static void addKennelCapacity(Catalog catalog) {
    catalog
        .addFlow(
            "kennelcapacity",
            "A trigger decrements the capacity and suppresses an insert when none remains")
        .addEntity("kennels", "vacancies bigint default 1")
        .addRecordTable("stays")
        .addSchema(
            "create function @claim_vacancy() returns trigger language plpgsql as $$ begin update @kennels set vacancies = vacancies - 1 where id = new.parent_id and vacancies > 0; if found then return new; end if; return null; end $$",
            "create trigger claim_vacancy before insert on @stays for each row execute function @claim_vacancy()")
        .onCommand(
            "book",
            c -> {
              c.require(c.selectLong("kennels", "vacancies") > 0, "full");
              c.simulateWork();
              c.require(
                  c.update(
                          "insert into @stays (parent_id, actor, amount) values (:id, :user, :amount)")
                      == 1,
                  "full");
              chargeCard(c, c.amount);
            })
        .verifyWith(
            "book:3600 | book:3600",
            t -> t.countRows("stays") == 1 && t.sumGateway("charges") == 3600);
  }

  private static void addMilkBlend(Catalog catalog) {
    catalog
        .addFlow(
            "milkblend",
            "Serializable isolation protects a limit on the average of a bigint column")
        .inService(Service.INVENTORY)
        .addRecordTable("batches")
        .onTransaction(
            "pour",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              String batchId = c.insertRecord("batches", "raw", c.amount);
              c.require(
                  Double.parseDouble(
                          c.queryString("select avg(amount) from @batches where parent_id = :id"))
                      <= 14,
                  422,
                  "cell_count_limit");
              c.simulateWork();
              return Reply.created("id", batchId);
            })
        .verifyWith("pour:11; pour:12; pour:18 | pour:17", t -> t.countRows("batches") == 3);
  }

  private static void addHostingExpiry(Catalog catalog) {
    catalog
        .addFlow(
            "hostingexpiry",
            "Compare-and-set extends an expiry timestamp once for each paid renewal")
        .addEntity("sites", "expires_at bigint default 1801000000")
        .onPost(
            "renew",
            c -> {
              c.callService("collect");
              long expiresAt;
              do {
                expiresAt = c.selectLong("sites", "expires_at");
                c.simulateWork();
              } while (c.update(
                      "update @sites set expires_at = ? where id = :id and expires_at = ?",
                      expiresAt + 2_592_000,
                      expiresAt)
                  == 0);
              return Reply.ok("expiresAt", expiresAt + 2_592_000);
            })
        .inService(Service.BILLING)
        .onCommand("collect", c -> chargeCard(c, 899))
        .verifyWith("renew | renew", t -> t.selectLong("sites", "expires_at") == 1_806_184_000L);
  }

  private static void addSatelliteMinutes(Catalog catalog) {
    catalog
        .addFlow(
            "satelliteminutes",
            "A replica serves the early check, and a script on the primary decides")
        .seedKey("minutes", 100)
        .showKeys("minutes")
        .onCommand(
            "call",
            c -> {
              try (Jedis replica = c.openReplica()) {
                String minutes = replica.get(c.toKey("minutes"));
                c.require(minutes == null || Long.parseLong(minutes) >= c.amount, 402, "exhausted");
              }
              c.simulateWork();
              c.require(
                  c.evalScript(
                          "local remaining = redis.call('get', KEYS[1]) - ARGV[1] if remaining >= 0 then redis.call('set', KEYS[1], remaining) end return remaining",
                          "minutes",
                          c.amount)
                      >= 0,
                  402,
                  "exhausted");
              sendPayout(c, c.amount * 50);
            })
        .verifyWith(
            "call:60+100 | call:60+100",
            t -> t.getLong("minutes") == 40 && t.sumGateway("payouts") == 3000);
  }

  private static void addTimesheetApproval(Catalog catalog) {
    catalog
        .addFlow(
            "timesheetapproval",
            "An advisory lock covers a check for no rows and the insert that a job pays")
        .addChildTable("approvals", "value bigint, settled boolean default false")
        .showRows("select * from @approvals where parent_id = :id")
        .onTransaction(
            "approve",
            c -> {
              c.queryString("select pg_advisory_xact_lock(:id)");
              c.require(c.countRows("approvals") == 0, "approved");
              c.simulateWork();
              return c.update("insert into @approvals (parent_id, value) values (:id, 6400)");
            })
        .inService(Service.BILLING)
        .addBatchJob(
            "select parent_id as id from @approvals where not settled",
            c ->
                sendPayout(
                    c,
                    c.queryLong(
                        "update @approvals set settled = true where parent_id = :id and not settled returning value")))
        .verifyWith("approve | approve", t -> t.sumGateway("payouts") == 6400);
  }

  private static void addWhiskyCask(Catalog catalog) {
    catalog
        .addFlow(
            "whiskycask",
            "A version conflict rolls back the owner row of the second buyer of the last share")
        .addEntity("casks", "sold bigint default 19, version bigint default 19")
        .addChildTable("owners", "account_id bigint")
        .onTransaction(
            "buy",
            c -> {
              Document cask = c.selectRow("casks");
              c.require(cask.getLong("sold") < 20, "sold_out");
              c.update("insert into @owners (parent_id, account_id) values (:id, :amount)");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @casks set sold = ?, version = ? where id = :id and version = ?",
                          cask.getLong("sold") + 1,
                          cask.getLong("version") + 1,
                          cask.getLong("version"))
                      == 1,
                  "conflict");
              return Reply.created("share", cask.getLong("sold") + 1);
            })
        .inService(Service.INVENTORY)
        .showQuery("certificates", "select account_id from @owners where parent_id = :id")
        .verifyWith("buy:8801 | buy:8802", t -> t.countRows("owners") == 1);
  }

  private static void addMarketStall(Catalog catalog) {
    catalog
        .addFlow("marketstall", "A row lock spans the check and another service's insert")
        .inService(Service.INVENTORY)
        .addRecordTable("permits")
        .onCommand("issue", c -> c.insertRecord("permits", "weekend", c.amount))
        .inService(Service.ORDERS)
        .addEntity("stalls", "capacity bigint default 1")
        .onTransaction(
            "apply",
            c -> {
              long capacity = c.lockRow("stalls").getLong("capacity");
              c.require(c.fetchDocument("permits").getLong("total") < capacity, "taken");
              c.simulateWork();
              c.callService("issue");
              chargeCard(c, c.amount);
              return Reply.created("holder", c.user);
            })
        .verifyWith("apply:2600 | apply:2600", t -> t.countRows("permits") == 1);
  }
}
