package shop.set4;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;

import java.util.List;
import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct caches, copies and diagnostic writes. */
final class CacheFlows {
  private CacheFlows() {}

  static void registerFlows(Catalog catalog) {
    addFreightRate(catalog);
    addMapTiles(catalog);
    addVatLookup(catalog);
    addCinemaSeats(catalog);
    addDealerDiscount(catalog);
    addApiKeyTombstone(catalog);
    addReorderShortcut(catalog);
    addDriverPresence(catalog);
    addCarrierToken(catalog);
    addProfileMigration(catalog);
    addEnergySnapshot(catalog);
  }

  private static void addFreightRate(Catalog catalog) {
    catalog
        .addFlow(
            "freightrate",
            "Writers leave an older Redis copy, and every reader compares versions and repairs it")
        .addEntity("rates", "cents bigint default 100, version bigint default 0")
        .onCommand("import", c -> storeRate(c, 140))
        .onCommand("edit", c -> storeRate(c, 0))
        .inService(Service.STOREFRONT)
        .onGet(
            "rate",
            c -> {
              Document rate = c.loadDocument("copy");
              if (rate.isEmpty() || rate.getLong("version") != c.selectLong("rates", "version")) {
                rate =
                    c.saveDocument(
                        "copy",
                        c.queryDocument("select cents, version from @rates where id = :id"));
              }
              return Reply.ok("cents", rate.getLong("cents"));
            })
        .inService(Service.BILLING)
        .onCommand("ship", c -> chargeCard(c, c.fetchDocument("rate").getLong("cents") * c.amount))
        .verifyWith(
            "import:120 | edit:135+40; ship:10",
            t -> t.sumGateway("charges") == 10 * t.selectLong("rates", "cents"));
  }

  private static void storeRate(Context context, long delayMillis) throws Exception {
    Document rate =
        context.queryDocument(
            "update @rates set cents = :amount, version = version + 1 where id = :id returning cents, version");
    Thread.sleep(delayMillis);
    context.saveDocument("copy", rate);
  }

  private static void addMapTiles(Catalog catalog) {
    catalog
        .addFlow("maptiles", "Each cache miss adds the bytes that it fetched to a per-map metric")
        .inService(Service.INVENTORY)
        .addEntity("tiles", "content text default 'contours and footpaths'")
        .inService(Service.STOREFRONT)
        .onGet(
            "tile",
            c ->
                c.getCached(
                    "tile",
                    3600,
                    () -> {
                      String content = c.fetchDocument("tiles").getString("content");
                      c.redis.hincrBy(c.toKey("origin"), "amount", content.length());
                      return content;
                    }))
        .showHash("origin")
        .verifyWith("tile | tile | tile", t -> t.countDistinct("tile") == 1);
  }

  private static void addVatLookup(Catalog catalog) {
    catalog
        .addFlow(
            "vatlookup",
            "Each cache miss sends a read-only POST and logs a row with its status and response size")
        .inService(Service.BILLING)
        .addEntity("traders", "name text default 'Northern Timber'")
        .onPost("validate", c -> Reply.ok("name", c.selectRow("traders").getString("name")))
        .inService(Service.ORDERS)
        .addChildTable("calls", "http_status bigint, total numeric(8,2)")
        .showRows("select * from @calls where parent_id = :id order by id")
        .onPost(
            "lookup",
            c ->
                Reply.ok(
                    "name",
                    c.getCached(
                        "name",
                        86400,
                        () -> {
                          String name = c.fetchDocument("validate").getString("name");
                          c.update(
                              "insert into @calls (parent_id, http_status, total) values (:id, 200, ?)",
                              name.length() / 10.0);
                          return name;
                        })))
        .verifyWith(
            "lookup | lookup; lookup",
            t -> t.countOk("lookup") == 3 && t.countDistinct("lookup", "name") == 1);
  }

  private static void addCinemaSeats(Catalog catalog) {
    catalog
        .addFlow(
            "cinemaseats",
            "A seat count is cached for five seconds, and the purchase decides in SQL")
        .inService(Service.INVENTORY)
        .addEntity("shows", "seats bigint default 1")
        .onCommand(
            "take",
            c -> {
              c.require(
                  c.update("update @shows set seats = seats - 1 where id = :id and seats > 0") == 1,
                  "sold_out");
              c.redis.del(c.toKey("seats"));
            })
        .inService(Service.STOREFRONT)
        .onGet(
            "seats",
            c ->
                Reply.ok(
                    "seats",
                    c.getCached("seats", 5, () -> c.fetchDocument("shows").getLong("seats"))))
        .inService(Service.ORDERS)
        .onCommand(
            "buy",
            c -> {
              c.require(c.fetchDocument("seats").getLong("seats") > 0, "sold_out");
              sendAmount(c, "take", 1);
              chargeCard(c, 1250);
            })
        .verifyWith(
            "seats | take+25; buy",
            t -> t.selectLong("shows", "seats") == 0 && t.sumGateway("charges") == 0);
  }

  private static void addDealerDiscount(Catalog catalog) {
    catalog
        .addFlow(
            "dealerdiscount",
            "A warm cache is updated after the commit with ZADD, and readers take the highest revision")
        .addEntity("dealers", "percent bigint default 5, revision bigint default 1")
        .onCommand(
            "amend",
            c -> {
              long revision =
                  c.queryLong(
                      "update @dealers set percent = :amount, revision = revision + 1 where id = :id returning revision");
              c.simulateWork();
              c.redis.zadd(c.toKey("copies"), revision, revision + ":" + c.amount);
            })
        .inService(Service.STOREFRONT)
        .onGet(
            "discount",
            c -> {
              List<String> copies = c.redis.zrevrange(c.toKey("copies"), 0, 0);
              if (!copies.isEmpty()) {
                return Reply.ok("percent", Long.parseLong(copies.get(0).split(":")[1]));
              }
              Document dealer = c.selectRow("dealers");
              c.redis.zadd(
                  c.toKey("copies"),
                  dealer.getLong("revision"),
                  dealer.getLong("revision") + ":" + dealer.getLong("percent"));
              return Reply.ok("percent", dealer.getLong("percent"));
            })
        .inService(Service.BILLING)
        .onCommand(
            "order", c -> chargeCard(c, 5000 - 50 * c.fetchDocument("discount").getLong("percent")))
        .verifyWith(
            "discount; amend:8 | amend:12 | discount+25; order",
            t -> t.sumGateway("charges") == 5000 - 50 * t.selectLong("dealers", "percent"));
  }

  private static void addApiKeyTombstone(Catalog catalog) {
    catalog
        .addFlow(
            "apikeytombstone",
            "Revocation writes a tombstone that a late SET NX fill cannot replace")
        .addEntity("keys", "status text default 'active'")
        .onCommand(
            "revoke",
            c -> {
              updateRow(c, "keys", "status = 'revoked'");
              c.redis.setex(c.toKey("status"), 86400, "revoked");
            })
        .inService(Service.STOREFRONT)
        .onGet(
            "check",
            c -> {
              String status = c.getString("status");
              if (status == null) {
                status = c.selectStatus("keys");
                c.simulateWork();
                c.setIfAbsent("status", status, 3600);
              }
              return Reply.ok("status", status);
            })
        .inService(Service.BILLING)
        .onCommand(
            "transfer",
            c -> {
              c.require(c.fetchDocument("check").hasStatus("active"), 401, "revoked");
              sendPayout(c, c.amount);
            })
        .verifyWith("check | revoke+25; transfer:900", t -> t.sumGateway("payouts") == 0);
  }

  private static void addReorderShortcut(Catalog catalog) {
    catalog
        .addFlow(
            "reordershortcut",
            "The last order per customer and per restaurant are independent last-writer-wins hints")
        .addRecordTable("orders")
        .showKeys("customerlast", "restaurantlast")
        .onPost("delivery", c -> saveMealOrder(c, 120))
        .inService(Service.STOREFRONT)
        .onPost("takeaway", c -> saveMealOrder(c, 0))
        .verifyWith(
            "delivery:2100 | takeaway:1400+40",
            t -> t.sumRecords("orders") == 3500 && t.sumGateway("charges") == 3500);
  }

  private static Reply saveMealOrder(Context context, long delayMillis) throws Exception {
    String orderId = context.insertRecord("orders", "meal", context.amount);
    context.setValue("customerlast", orderId);
    Thread.sleep(delayMillis);
    chargeCard(context, context.amount);
    context.setValue("restaurantlast", orderId);
    return Reply.created("id", orderId);
  }

  private static void addDriverPresence(Catalog catalog) {
    catalog
        .addFlow(
            "driverpresence",
            "Two devices write a last-seen time to two stores, and dispatch needs only a live key")
        .inService(Service.STOREFRONT)
        .addEntity("drivers", "seen_at bigint default 0")
        .onCommand(
            "ping",
            c -> {
              long now = System.currentTimeMillis();
              c.redis.setex(c.toKey("seen"), 300, "" + now);
              c.simulateWork();
              updateRow(c, "drivers", "seen_at = ?", now);
            })
        .showKeys("seen")
        .inService(Service.ORDERS)
        .addRecordTable("trips")
        .onCommand(
            "dispatch",
            c -> {
              c.require(c.redis.exists(c.toKey("seen")), "offline");
              c.insertRecord("trips", "delivery", 1);
            })
        .verifyWith("ping | ping+5; dispatch", t -> t.countRows("trips") == 1);
  }

  private static void addCarrierToken(Catalog catalog) {
    catalog
        .addFlow(
            "carriertoken",
            "Concurrent misses obtain different access tokens, all of which remain valid")
        .inService(Service.INVENTORY)
        .onPost(
            "authorize",
            c -> {
              String handle = UUID.randomUUID().toString();
              c.redis.setex(c.toKey("grant" + handle), 3600, "labels");
              return Reply.created("handle", handle);
            })
        .inService(Service.ORDERS)
        .addRecordTable("labels")
        .onCommand(
            "label",
            c -> {
              String handle =
                  c.getCached(
                      "handle", 3000, () -> c.fetchDocument("authorize").getString("handle"));
              c.require(c.redis.exists(c.toKey("grant" + handle)), 401, "unauthorized");
              c.insertRecord("labels", "parcel", c.amount);
              sendPayout(c, c.amount);
            })
        .verifyWith("label:490 | label:690; label:390", t -> t.sumGateway("payouts") == 1570);
  }

  private static void addProfileMigration(Catalog catalog) {
    catalog
        .addFlow(
            "profilemigration",
            "Readers migrate a legacy row with HSETNX while a writer sets the new field")
        .addEntity("legacy", "daily_limit bigint default 5000")
        .onGet(
            "limit",
            c -> {
              if (!c.redis.hexists(c.toKey("profile"), "limit")) {
                long limit = c.selectLong("legacy", "daily_limit");
                c.simulateWork();
                c.redis.hsetnx(c.toKey("profile"), "limit", "" + limit);
              }
              return Reply.ok("limit", c.getField("profile", "limit"));
            })
        .inService(Service.STOREFRONT)
        .onCommand("lower", c -> c.redis.hset(c.toKey("profile"), "limit", "" + c.amount))
        .inService(Service.BILLING)
        .onCommand(
            "spend",
            c -> {
              c.require(c.amount <= c.fetchDocument("limit").getLong("limit"), 403, "over_limit");
              chargeCard(c, c.amount);
            })
        .verifyWith(
            "limit | lower:1000+25; spend:3000; spend:800", t -> t.sumGateway("charges") == 800);
  }

  private static void addEnergySnapshot(Catalog catalog) {
    catalog
        .addFlow(
            "energysnapshot",
            "An older snapshot may replace a newer one, and readers add the entries after its offset")
        .onCommand("record", c -> c.redis.rpush(c.toKey("entries"), "" + c.amount))
        .onCommand(
            "snapshot",
            c -> {
              Document snapshot = computeUsage(c);
              Thread.sleep(150);
              c.saveDocument("snapshot", snapshot);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "checkpoint",
            c -> {
              c.callService("record");
              c.saveDocument("snapshot", computeUsage(c));
            })
        .onGet("usage", c -> Reply.ok(computeUsage(c)))
        .inService(Service.BILLING)
        .onCommand(
            "bill",
            c -> callGatewayOnce(c, "charges", c.fetchDocument("usage").getLong("total") * 30))
        .verifyWith(
            "record:40; snapshot | checkpoint:25+40; bill", t -> t.sumGateway("charges") == 1950);
  }

  private static Document computeUsage(Context context) {
    Document snapshot = context.loadDocument("snapshot");
    List<String> entries =
        context.redis.lrange(context.toKey("entries"), snapshot.getLong("offset"), -1);
    return Document.of(
        "offset",
        snapshot.getLong("offset") + entries.size(),
        "total",
        snapshot.getLong("total") + entries.stream().mapToLong(Long::parseLong).sum());
  }
}
