package shop.set4;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.requireStatus;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;

import java.sql.Connection;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Bugs in locks, caches, replicas and SQL predicates. */
final class StorageBugFlows {
  private StorageBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addRupiahFloat(catalog);
    addDomainExpiry(catalog);
    addRoamingBundle(catalog);
    addCommissionRate(catalog);
    addSanctionScreen(catalog);
    addHarvestGrant(catalog);
    addBerthPermit(catalog);
    addGamerTag(catalog);
    addGrainMoisture(catalog);
    addFuelCard(catalog);
    addDividendLease(catalog);
    addCanteenSubsidy(catalog);
    addChargerTariff(catalog);
    addAllergyList(catalog);
    addBallotPartition(catalog);
  }

  private static void addRupiahFloat(Catalog catalog) {
    catalog
        .addFlow("rupiahfloat", "A balance of the same magnitude as a Unix time loses a deposit")
        .inService(Service.BILLING)
        .seedKey("float", 1_799_400_000L)
        .showKeys("float")
        .onCommand(
            "deposit",
            c -> {
              long balance = c.getLong("float");
              chargeCard(c, c.amount);
              c.simulateWork();
              c.setValue("float", balance + c.amount);
            })
        .inService(Service.ORDERS)
        .addRecordTable("guarantees")
        .onCommand(
            "guarantee",
            c -> {
              c.require(c.getLong("float") >= c.amount, 402, "insufficient_float");
              c.insertRecord("guarantees", "import", c.amount);
            })
        .verifyWith(
            "deposit:4000 | deposit:5000; guarantee:1799409000", t -> t.countOk("guarantee") == 1);
  }

  private static void addDomainExpiry(Catalog catalog) {
    catalog
        .addFlow(
            "domainexpiry",
            "Two paid renewals extend the same expiry timestamp, so one year is lost")
        .onCommand("create", c -> c.redis.hset(c.toKey("domain"), "expiresAt", "1801000000000"))
        .showHash("domain")
        .onPost(
            "renew",
            c -> {
              long expiresAt = c.getField("domain", "expiresAt") + 31_536_000_000L;
              c.callService("collect");
              c.redis.hset(c.toKey("domain"), "expiresAt", "" + expiresAt);
              return Reply.ok("expiresAt", expiresAt);
            })
        .inService(Service.BILLING)
        .onCommand(
            "collect",
            c -> {
              c.simulateWork();
              chargeCard(c, 1400);
            })
        .verifyWith("renew | renew", t -> t.getField("domain", "expiresAt") == 1_864_072_000_000L);
  }

  private static void addRoamingBundle(Catalog catalog) {
    catalog
        .addFlow(
            "roamingbundle", "A data allowance is read from a replica and written to the primary")
        .seedKey("megabytes", 1000)
        .showKeys("megabytes")
        .addRecordTable("sessions")
        .onCommand(
            "allocate",
            c -> {
              long remaining;
              try (Jedis replica = c.openReplica()) {
                remaining = Context.parseLong(replica.get(c.toKey("megabytes"))) - c.amount;
              }
              c.require(remaining >= 0, 402, "bundle_exhausted");
              c.simulateWork();
              c.setValue("megabytes", remaining);
              c.insertRecord("sessions", "data", c.amount);
            })
        .verifyWith("allocate:600+100 | allocate:700+100", t -> t.sumRecords("sessions") <= 1000);
  }

  private static void addCommissionRate(Catalog catalog) {
    catalog
        .addFlow(
            "commissionrate",
            "A warm cache is evicted before the commit and refilled with the old rate for a day")
        .addEntity("contracts", "percent bigint default 20")
        .onGet(
            "rate",
            c ->
                Reply.ok(
                    "percent",
                    c.getCached("rate", 86400, () -> c.selectLong("contracts", "percent"))))
        .inService(Service.STOREFRONT)
        .onTransaction(
            "amend",
            c -> {
              updateRow(c, "contracts", "percent = :amount");
              c.redis.del(c.toKey("rate"));
              Thread.sleep(180);
              return Reply.ok("percent", c.amount);
            })
        .inService(Service.BILLING)
        .onCommand("settle", c -> sendPayout(c, c.fetchDocument("rate").getLong("percent") * 100))
        .verifyWith("rate; amend:12 | rate+50; settle", t -> t.sumGateway("payouts") == 1200);
  }

  private static void addSanctionScreen(Catalog catalog) {
    catalog
        .addFlow(
            "sanctionscreen",
            "A negative lookup from another service is cached after the invalidation that listed the payee")
        .addRecordTable("listings")
        .onCommand(
            "list",
            c -> {
              c.insertRecord("listings", "embargo", 1);
              c.callService("invalidate");
            })
        .inService(Service.BILLING)
        .onCommand("invalidate", c -> c.redis.del(c.toKey("matches")))
        .onGet(
            "screen",
            c ->
                Reply.ok(
                    "matches",
                    c.getCached(
                        "matches", 43200, () -> c.fetchDocument("listings").getLong("total"))))
        .inService(Service.STOREFRONT)
        .onCommand(
            "remit",
            c -> {
              c.require(c.fetchDocument("screen").getLong("matches") == 0, 403, "sanctioned");
              sendPayout(c, c.amount);
            })
        .verifyWith("screen | list+25; remit:7000", t -> t.sumGateway("payouts") == 0);
  }

  private static void addHarvestGrant(Catalog catalog) {
    catalog
        .addFlow(
            "harvestgrant",
            "A Redis credit inside a SQL transaction is spent before the rollback removes it")
        .addRecordTable("purchases")
        .seedKey("credit", 0)
        .showKeys("credit")
        .onTransaction(
            "buy",
            c -> {
              c.insertRecord("purchases", "seed_credit", c.amount);
              c.incrementBy("credit", c.amount);
              Thread.sleep(120);
              boolean paid = chargeCard(c, c.amount);
              if (!paid) {
                c.incrementBy("credit", -c.amount);
              }
              c.require(paid, 402, "declined");
              return "credited";
            })
        .inService(Service.BILLING)
        .onCommand(
            "spend",
            c -> {
              c.require(
                  c.evalScript(
                          "if tonumber(redis.call('get', KEYS[1])) < tonumber(ARGV[1]) then return -1 end return redis.call('decrby', KEYS[1], ARGV[1])",
                          "credit",
                          c.amount)
                      >= 0,
                  402,
                  "no_credit");
              sendPayout(c, c.amount);
            })
        .verifyWith("buy:9500 | spend:4000+50", t -> t.sumGateway("payouts") == 0);
  }

  private static void addBerthPermit(Catalog catalog) {
    catalog
        .addFlow(
            "berthpermit",
            "A serializable transaction checks a berth, but another service inserts outside that transaction")
        .inService(Service.INVENTORY)
        .addRecordTable("permits")
        .onCommand("issue", c -> c.insertRecord("permits", "season", c.amount))
        .inService(Service.ORDERS)
        .onTransaction(
            "apply",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              c.require(c.countRows("permits") == 0, "berth_taken");
              c.simulateWork();
              c.callService("issue");
              c.simulateWork();
              return Reply.created("holder", c.user);
            })
        .verifyWith("apply:7200 | apply:7200", t -> t.countRows("permits") == 1);
  }

  private static void addGamerTag(Catalog catalog) {
    catalog
        .addFlow(
            "gamertag", "Two spellings of one tag pass a check under a case-insensitive collation")
        .addSchema(
            "create collation @nocase (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
            "create table @tags (id bigserial primary key, tag text collate @nocase, owner text)")
        .onPost(
            "register",
            c -> {
              String tag = (c.amount == 1 ? "falcon" : "FALCON") + c.id;
              c.require(
                  c.queryRows("select id from @tags where tag = ?", tag).isEmpty(), "tag_taken");
              c.simulateWork();
              c.update("insert into @tags (tag, owner) values (?, :user)", tag);
              return Reply.created("tag", tag);
            })
        .inService(Service.STOREFRONT)
        .onGet(
            "profile",
            c ->
                Reply.page(
                    c.queryDocuments(
                        "select tag, owner from @tags where tag = ? order by id", "Falcon" + c.id)))
        .verifyWith("register:1 | register:2", t -> t.countOk("register") == 1);
  }

  private static void addGrainMoisture(Catalog catalog) {
    catalog
        .addFlow(
            "grainmoisture",
            "Two loads each pass a limit on the average of a bigint column and together exceed it")
        .inService(Service.INVENTORY)
        .addRecordTable("loads")
        .onTransaction(
            "unload",
            c -> {
              Document silo =
                  c.queryDocument(
                      "select coalesce(avg(amount), 0) as mean, count(*) as load_count from @loads where parent_id = :id");
              long loadCount = silo.getLong("load_count");
              c.require(
                  (Double.parseDouble(silo.getString("mean")) * loadCount + c.amount)
                          / (loadCount + 1)
                      <= 14,
                  422,
                  "moisture_limit");
              c.simulateWork();
              return c.insertRecord("loads", "wheat", c.amount);
            })
        .inService(Service.BILLING)
        .onCommand(
            "sell",
            c -> {
              c.require(
                  Double.parseDouble(
                          c.queryString(
                              "select coalesce(avg(amount), 0) from @loads where parent_id = :id"))
                      <= 14,
                  422,
                  "below_grade");
              callGatewayOnce(c, "charges", 8800);
            })
        .verifyWith(
            "unload:11; unload:12; unload:18 | unload:17; sell", t -> t.countOk("sell") == 1);
  }

  private static void addFuelCard(Catalog catalog) {
    catalog
        .addFlow("fuelcard", "Two services lock one balance under different lock names")
        .addEntity("cards", "balance bigint default 5000")
        .onCommand("pump", c -> debitFuelCard(c, "pumplock"))
        .inService(Service.STOREFRONT)
        .onCommand("shop", c -> debitFuelCard(c, "shoplock"))
        .verifyWith("pump:4000 | shop:1800", t -> t.sumGateway("payouts") <= 5000);
  }

  private static void debitFuelCard(Context context, String lockName) throws Exception {
    context.require(context.setIfAbsent(lockName, context.user, 120), 423, "busy");
    try {
      long balance = context.selectLong("cards", "balance");
      context.require(balance >= context.amount, 402, "insufficient_funds");
      context.simulateWork();
      sendPayout(context, context.amount);
      updateRow(context, "cards", "balance = ?", balance - context.amount);
    } finally {
      context.redis.del(context.toKey(lockName));
    }
  }

  private static void addDividendLease(Catalog catalog) {
    catalog
        .addFlow(
            "dividendlease",
            "A lease expires during a slow dividend run, and the next holder pays again")
        .inService(Service.BILLING)
        .addEntity("dividends", "status text default 'declared'")
        .onCommand(
            "distribute",
            c -> {
              c.require(
                  c.redis.set(c.toKey("lease"), c.user, SetParams.setParams().nx().px(100)) != null,
                  423,
                  "busy");
              requireStatus(c, "dividends", "declared");
              Thread.sleep(350);
              sendPayout(c, 4400);
              updateRow(c, "dividends", "status = 'paid'");
            })
        .verifyWith("distribute | distribute+190", t -> t.sumGateway("payouts") == 4400);
  }

  private static void addCanteenSubsidy(Catalog catalog) {
    catalog
        .addFlow(
            "canteensubsidy",
            "A synchronized method runs in two processes, so a daily subsidy is exceeded")
        .showHash("usage")
        .onCommand("register", StorageBugFlows::claimSubsidy)
        .inService(Service.STOREFRONT)
        .onCommand("kiosk", StorageBugFlows::claimSubsidy)
        .verifyWith("register:400 | kiosk:350", t -> t.sumGateway("payouts") <= 500);
  }

  private static synchronized void claimSubsidy(Context context) throws Exception {
    context.require(
        context.getField("usage", "today") + context.amount <= 500, 402, "subsidy_exhausted");
    context.simulateWork();
    context.redis.hincrBy(context.toKey("usage"), "today", context.amount);
    sendPayout(context, context.amount);
  }

  private static void addChargerTariff(Catalog catalog) {
    catalog
        .addFlow(
            "chargertariff",
            "Two services hold different tariffs after overlapping updates, so the charge differs from the display")
        .inService(Service.STOREFRONT)
        .addEntity("displays", "cents bigint default 40")
        .onSql("display", "update @displays set cents = :amount where id = :id")
        .inService(Service.BILLING)
        .onCommand("meter", c -> c.setValue("tariff", c.amount))
        .onCommand("bill", c -> chargeCard(c, c.amount * c.getLong("tariff")))
        .inService(Service.ORDERS)
        .onCommand(
            "schedule",
            c -> {
              c.callService("display");
              Thread.sleep(150);
              c.callService("meter");
            })
        .onCommand(
            "override",
            c -> {
              c.callService("display");
              c.callService("meter");
            })
        .verifyWith(
            "schedule:55 | override:35+50; bill:20",
            t -> t.sumGateway("charges") == 20 * t.selectLong("displays", "cents"));
  }

  private static void addAllergyList(Catalog catalog) {
    catalog
        .addFlow(
            "allergylist",
            "A list mutex is released before the write, so an allergen is lost and a dish is accepted")
        .onCommand(
            "create",
            c -> {
              c.redis.rpush(c.toKey("mutex"), "token");
              c.setValue("allergens", "0");
            })
        .showKeys("allergens")
        .onCommand(
            "declare",
            c -> {
              c.require(c.redis.blpop(5, c.toKey("mutex")) != null, 423, "busy");
              String allergens = c.getString("allergens");
              c.redis.rpush(c.toKey("mutex"), "token");
              c.simulateWork();
              c.setValue("allergens", allergens + "," + c.amount);
            })
        .inService(Service.INVENTORY)
        .addRecordTable("dishes")
        .onCommand(
            "cook",
            c -> {
              c.require(
                  !List.of(c.getString("allergens").split(",")).contains("" + c.amount),
                  422,
                  "allergen");
              c.insertRecord("dishes", "ingredient", c.amount);
            })
        .verifyWith(
            "declare:5 | declare:8; cook:5; cook:8; cook:3", t -> t.countRows("dishes") == 1);
  }

  private static void addBallotPartition(Catalog catalog) {
    catalog
        .addFlow(
            "ballotpartition",
            "Only an old partition has the unique index, so a member votes twice")
        .addSchema(
            "create table @votes (parent_id bigint, season bigint, choice bigint) partition by list (season)",
            "create table @votes_old partition of @votes for values in (1)",
            "create table @votes_new partition of @votes for values in (2)",
            "create unique index on @votes_old (parent_id)")
        .onTransaction(
            "vote",
            c -> {
              c.require(
                  c.queryLong("select count(*) from @votes where parent_id = :id and season = 2")
                      == 0,
                  "already_voted");
              c.simulateWork();
              c.require(
                  c.update("insert into @votes values (:id, 2, :amount) on conflict do nothing")
                      == 1,
                  "already_voted");
              return Reply.created("choice", c.amount);
            })
        .showRows("select choice from @votes where parent_id = :id order by choice")
        .verifyWith("vote:3 | vote:4", t -> t.countRows("votes") == 1);
  }
}
