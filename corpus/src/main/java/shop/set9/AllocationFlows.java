package shop.set9;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.sendAmount;
import static shop.Service.BILLING;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Audits.sumValues;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Statements.requireUpdate;

import java.util.List;
import java.util.Map;
import shop.Context;
import shop.Document;
import shop.Reply;

/** Allocates warehouse stock to orders. */
final class AllocationFlows {
  private AllocationFlows() {}

  static void registerFlows(Team team) {
    registerStockRows(team);
    registerStockLedgers(team);
    registerRedisStock(team);
  }

  private static void registerStockRows(Team team) {
    team.addFlow(
            "sharedreservation",
            "Payment attempts of one order share its idempotent reservation, which a decline releases unless it is paid")
        .addEntity(
            "stock",
            "level bigint default 5, reserved boolean default false, paid boolean default false")
        .onSql(
            "reserve",
            "update @stock set level = level - 1, reserved = true where id = :id and not reserved")
        .onSql(
            "release",
            "update @stock set level = level + 1, reserved = false where id = :id and reserved and not paid")
        .onSql("confirm", "update @stock set paid = true where id = :id")
        .inService(BILLING)
        .onCommand(
            "pay",
            c -> {
              Thread.sleep(c.amount > 9000 ? 60 : 120);
              c.require(callGatewayOnce(c, "charges", c.amount), 402, "declined");
            })
        .inService(ORDERS)
        .onCommand(
            "order",
            c -> {
              sendAmount(c, "reserve", 1);
              boolean isPaid = c.callService("pay");
              sendAmount(c, isPaid ? "confirm" : "release", 1);
              c.require(isPaid, 402, "declined");
            })
        .verifyWith("order:9200 | order:8700", t -> t.selectLong("stock", "level") == 4);

    team.addFlow(
            "floorzero",
            "An order checks availability, and its deduction keeps the level from turning negative")
        .addEntity("stock", "level bigint default 4")
        .addRecordTable("picks")
        .onSql("deduct", "update @stock set level = greatest(level - :amount, 0) where id = :id")
        .inService(BILLING)
        .onCommand(
            "pay",
            c -> {
              c.simulateWork();
              chargeCard(c, 650 * c.amount);
            })
        .inService(ORDERS)
        .onPost(
            "order",
            c -> {
              c.require(c.fetchDocument("stock").getLong("level") >= c.amount, "sold_out");
              sendAmount(c, "pay", c.amount);
              sendAmount(c, "deduct", c.amount);
              return Reply.created("pickId", c.insertRecord("picks", "pick", c.amount));
            })
        .inService(STOREFRONT)
        .onCommand("checkout", forwardTo("order"))
        .verifyWith("checkout:3 | checkout:2", t -> t.sumRecords("picks") <= 4);

    team.addFlow(
            "packedsizes",
            "The stock of each size is one byte of a string, and BITFIELD refuses a decrement that would underflow")
        .onCommand(
            "create",
            c -> c.redis.bitfield(c.toKey("sizes"), "set", "u8", "#0", "1", "set", "u8", "#1", "4"))
        .onPost(
            "deduct",
            c -> {
              Long level =
                  c.redis
                      .bitfield(
                          c.toKey("sizes"),
                          "overflow",
                          "fail",
                          "incrby",
                          "u8",
                          "#" + c.amount,
                          "-1")
                      .get(0);
              c.require(level != null, "sold_out");
              return Reply.ok("level", level);
            })
        .onGet(
            "sizes",
            c ->
                Reply.page(
                    c.redis.bitfield(c.toKey("sizes"), "get", "u8", "#0", "get", "u8", "#1")))
        .inService(ORDERS)
        .onCommand(
            "order",
            c -> {
              c.require(
                  !c.fetchDocument("sizes").getList("items").get((int) c.amount).equals(0L),
                  "sold_out");
              c.simulateWork();
              sendAmount(c, "deduct", c.amount);
              chargeCard(c, 4900);
            })
        .verifyWith(
            "order:0 | order:0 | order:1",
            t ->
                getNetCharge(t) == 9800
                    && t.fetchDocument("sizes").getList("items").equals(List.of(0L, 3L)));

    team.addFlow("channelquota", "A channel that has sold its quota borrows a unit from the other")
        .addEntity("quota", "web bigint default 1, retail bigint default 2")
        .onPost(
            "sellOnline",
            c -> {
              boolean usesOwnQuota = updateWhere(c, "quota", "web = web - 1", "web > 0");
              if (!usesOwnQuota) {
                c.simulateWork();
                requireUpdate(c, "quota", "retail = retail - 1", "retail > 0");
              }
              return Reply.created("borrowed", !usesOwnQuota);
            })
        .inService(ORDERS)
        .onCommand(
            "sellInStore", c -> requireUpdate(c, "quota", "retail = retail - 1", "retail > 0"))
        .inService(STOREFRONT)
        .onCommand("buy", forwardTo("sellOnline"))
        .verifyWith(
            "buy | buy | buy | sellInStore+30",
            t ->
                t.countOk("buy") + t.countOk("sellInStore") == 3
                    && matchesRow(t, "quota", "web = 0 and retail = 0"));

    team.addFlow(
            "casebreak",
            "A picker who finds no loose units opens a case, so two cases may be opened where one would do")
        .addEntity("shelf", "cases bigint default 3, loose bigint default 1")
        .onCommand(
            "pick",
            c ->
                retryUntil(
                    c,
                    () -> {
                      if (updateWhere(c, "shelf", "loose = loose - :amount", "loose >= :amount")) {
                        return true;
                      }
                      c.simulateWork();
                      requireUpdate(
                          c, "shelf", "cases = cases - 1, loose = loose + 12", "cases > 0");
                      return false;
                    }))
        .inService(ORDERS)
        .onCommand("release", forwardTo("pick"))
        .verifyWith(
            "release:3 | release:4", t -> t.selectLong("shelf", "12 * cases + loose") == 30);

    team.addFlow("partialfill", "An order gets as many units as remain, and pays for those")
        .addEntity("stock", "level bigint default 7")
        .onPost(
            "take",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "with locked as (select least(level, :amount) as taken from @stock where id = :id for update) update @stock set level = level - taken from locked where id = :id returning taken")))
        .inService(BILLING)
        .onCommand("pay", c -> chargeCard(c, 300 * c.amount))
        .inService(ORDERS)
        .onPost(
            "order",
            c -> {
              c.require(c.fetchDocument("stock").getLong("level") > 0, "sold_out");
              c.simulateWork();
              long taken = c.fetchDocument("take").getLong("taken");
              c.require(taken > 0, "sold_out");
              sendAmount(c, "pay", taken);
              return Reply.created("requested", c.amount, "filled", taken);
            })
        .verifyWith(
            "order:5 | order:4",
            t -> getNetCharge(t) == 2100 && t.selectLong("stock", "level") == 0);
  }

  private static void registerStockLedgers(Team team) {
    team.addFlow(
            "inboundpromise",
            "One statement locks the inbound supply and sums what has been promised from it")
        .addEntity("supply", "inbound bigint default 10")
        .addRecordTable("promises")
        .onTransaction(
            "promise",
            c -> {
              long available =
                  c.queryLong(
                      "select inbound - (select coalesce(sum(amount), 0) from @promises where parent_id = :id) from @supply where id = :id for update");
              c.require(c.amount <= available, "exceeds_supply");
              c.simulateWork();
              return Reply.created("promiseId", c.insertRecord("promises", "order", c.amount));
            })
        .inService(ORDERS)
        .onPost("order", c -> Reply.created(c.fetchDocument("promise")))
        .verifyWith("order:6 | order:7", t -> t.sumRecords("promises") <= 10);

    team.addFlow(
            "legacystock",
            "A table without a version column is locked optimistically on PostgreSQL's xmin")
        .addEntity("stock", "level bigint default 8")
        .onCommand(
            "deduct",
            c ->
                retryUntil(
                    c,
                    () -> {
                      Document stock =
                          c.queryDocument(
                              "select level, xmin::text as writer from @stock where id = :id");
                      c.require(stock.getLong("level") >= c.amount, "sold_out");
                      c.simulateWork();
                      return updateWhere(
                          c,
                          "stock",
                          "level = ?",
                          "xmin::text = ?",
                          stock.getLong("level") - c.amount,
                          stock.getString("writer"));
                    }))
        .inService(ORDERS)
        .onCommand("order", forwardTo("deduct"))
        .verifyWith(
            "order:3 | order:3 | order:3",
            t -> t.countOk("order") == 2 && t.selectLong("stock", "level") == 2);

    team.addFlow(
            "stocktakelock",
            "A stocktake locks the movements table against writers, and books the difference from its count")
        .addRecordTable("movements")
        .onCommand("create", c -> c.insertRecord("movements", "receipt", 40))
        .onTransaction(
            "count",
            c -> {
              c.update("lock table @movements in share row exclusive mode");
              long difference = c.amount - c.sumRecords("movements");
              c.simulateWork();
              c.insertRecord("movements", "correction", difference);
              return Reply.ok("difference", difference);
            })
        .inService(ORDERS)
        .onCommand("uploadCount", forwardTo("count"))
        .verifyWith("count:37 | uploadCount:37", t -> t.sumRecords("movements") == 37);

    team.addFlow(
            "giftboxsavepoint",
            "An order takes a candle and a gift box, and returns to a savepoint to take a plain one if no box is left")
        .addEntity(
            "stock",
            "scented bigint default 5, boxes bigint default 1 check (boxes >= 0), plain bigint default 5")
        .onTransaction(
            "take",
            c -> {
              c.update("savepoint gift_box");
              requireUpdate(c, "stock", "scented = scented - 1", "scented > 0");
              c.simulateWork();
              boolean isBoxed = updateWhere(c, "stock", "boxes = boxes - 1", "boxes > 0");
              if (!isBoxed) {
                c.update("rollback to savepoint gift_box");
                requireUpdate(c, "stock", "plain = plain - 1", "plain > 0");
              }
              return Reply.created("isBoxed", isBoxed);
            })
        .inService(ORDERS)
        .onPost("order", c -> Reply.created(c.fetchDocument("take")))
        .verifyWith(
            "order | order",
            t -> matchesRow(t, "stock", "scented = 4 and boxes = 0 and plain = 4"));
  }

  private static void registerRedisStock(Team team) {
    team.addFlow(
            "soldoutreset",
            "A sale that takes the counter below zero is refused, and resets the counter to zero")
        .seedKey("sellable", 0)
        .onCommand(
            "take",
            c -> {
              if (c.incrementBy("sellable", -1) < 0) {
                c.callService("markSoldOut");
                c.setValue("sellable", 0);
                throw new Context.RejectedException(409, "sold_out");
              }
            })
        .onCommand("receive", c -> c.incrementBy("sellable", c.amount))
        .showKeys("sellable")
        .inService(STOREFRONT)
        .onCommand("markSoldOut", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("order", forwardTo("take"))
        .verifyWith("order | receive:24+40", t -> t.getLong("sellable") + t.countOk("order") == 24);

    team.addFlow(
            "numberededition",
            "A buyer takes the lowest clear bit of a numbered edition, and looks again if it was set meanwhile")
        .onCommand("create", c -> c.redis.setbit(c.toKey("numbers"), 0, true))
        .onPost(
            "assign",
            c -> {
              long number;
              do {
                number = c.redis.bitpos(c.toKey("numbers"), false);
                c.require(number <= 50, "sold_out");
                c.simulateWork();
              } while (c.redis.setbit(c.toKey("numbers"), number, true));
              return Reply.created("number", number);
            })
        .onGet("sold", c -> Reply.ok("count", c.redis.bitcount(c.toKey("numbers")) - 1))
        .inService(STOREFRONT)
        .onPost("buy", c -> Reply.created(c.fetchDocument("assign")))
        .verifyWith("buy | buy | buy", t -> t.countDistinct("buy", "number") == 3);

    team.addFlow(
            "freshestlast",
            "An order pops the units that expire first, and puts them back if it got too few")
        .onCommand(
            "create",
            c ->
                c.redis.zadd(
                    c.toKey("units"), Map.of("a", 3.0, "b", 5.0, "c", 5.0, "d", 9.0, "e", 12.0)))
        .onPost(
            "take",
            c -> {
              var units = c.redis.zpopmin(c.toKey("units"), (int) c.amount);
              c.simulateWork();
              if (units.size() < c.amount) {
                units.forEach(
                    unit -> c.redis.zadd(c.toKey("units"), unit.getScore(), unit.getElement()));
                throw new Context.RejectedException(409, "too_few_units");
              }
              return Reply.created("count", units.size());
            })
        .onGet("units", c -> Reply.page(c.redis.zrange(c.toKey("units"), 0, -1)))
        .inService(ORDERS)
        .onPost("order", c -> Reply.created(c.fetchDocument("take")))
        .verifyWith(
            "order:3 | order:3 | order:1+20",
            t -> t.redis.zcard(t.toKey("units")) + sumValues(t, "order", "count") == 5);

    team.addFlow(
            "flatpackparts",
            "A script takes a frame and four legs together, while spare legs are sold from the same hash")
        .onCommand(
            "create", c -> c.redis.hset(c.toKey("parts"), Map.of("frames", "2", "legs", "9")))
        .onCommand(
            "takeParts",
            c ->
                c.require(
                    c.evalScript(
                            """
            local stock = redis.call('hmget', KEYS[1], 'frames', 'legs')
            if stock[1] - ARGV[1] < 0 or stock[2] - ARGV[2] < 0 then return 0 end
            redis.call('hset', KEYS[1], 'frames', stock[1] - ARGV[1], 'legs', stock[2] - ARGV[2])
            return 1
            """,
                            "parts",
                            c.amount / 4,
                            c.amount)
                        == 1,
                    "sold_out"))
        .showHash("parts")
        .inService(STOREFRONT)
        .onCommand(
            "buyTable",
            c -> {
              c.require(c.getField("parts", "legs") >= 4, "sold_out");
              c.simulateWork();
              sendAmount(c, "takeParts", 4);
            })
        .inService(ORDERS)
        .onCommand("buySpares", forwardTo("takeParts"))
        .verifyWith(
            "buyTable | buyTable | buySpares:2+20",
            t ->
                t.getField("parts", "legs") >= 0
                    && t.getField("parts", "legs")
                        == 9 - 4 * t.countOk("buyTable") - 2 * t.countOk("buySpares"));
  }
}
