package shop.set9;

import static shop.Operations.chargeCard;
import static shop.Operations.sendAmount;
import static shop.Operations.updateRow;
import static shop.Service.BILLING;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Rows.countWhere;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Keys.sumFields;
import static shop.set9.Statements.insertOnce;
import static shop.set9.Statements.requireUpdate;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import shop.Context;
import shop.Document;
import shop.Reply;

/** Runs click-and-collect in the stores. */
final class PickupFlows {
  private static final Map<Long, FutureTask<Reply>> PAYMENTS_BY_ORDER = new ConcurrentHashMap<>();

  private PickupFlows() {}

  static void registerFlows(Team team) {
    registerHolds(team);
    registerArrivals(team);
    registerTills(team);
  }

  private static void registerHolds(Team team) {
    team.addFlow(
            "refillstation",
            "A refill is billed by the tank's level before and after it was dispensed")
        .addEntity("tank", "milliliters bigint default 5000")
        .onCommand(
            "dispense",
            c -> {
              c.simulateWork();
              requireUpdate(
                  c, "tank", "milliliters = milliliters - :amount", "milliliters >= :amount");
            })
        .inService(ORDERS)
        .onPost(
            "refill",
            c -> {
              long before = c.fetchDocument("tank").getLong("milliliters");
              sendAmount(c, "dispense", c.amount);
              long dispensed = before - c.fetchDocument("tank").getLong("milliliters");
              chargeCard(c, 2 * dispensed);
              return Reply.created("milliliters", dispensed);
            })
        .verifyWith("refill:500 | refill:750", t -> getNetCharge(t) == 2500);

    team.addFlow(
            "changepickupday",
            "Changing the pickup day releases the customer's unit and takes it back for the new day")
        .addEntity("stock", "available bigint default 0")
        .onSql("adjust", "update @stock set available = available + :amount where id = :id")
        .onCommand(
            "reserve", c -> requireUpdate(c, "stock", "available = available - 1", "available > 0"))
        .inService(ORDERS)
        .onCommand(
            "changeDay",
            c -> {
              sendAmount(c, "adjust", 1);
              c.simulateWork();
              c.setValue("day", c.amount);
              sendAmount(c, "adjust", -1);
            })
        .inService(STOREFRONT)
        .onCommand("order", forwardTo("reserve"))
        .verifyWith("changeDay:14 | order+35", t -> t.selectLong("stock", "available") == 0);

    team.addFlow(
            "switchstore",
            "A switch of store reserves at the new one first, and releases whichever store it replaced")
        .onCommand(
            "create",
            c -> {
              c.redis.hset(c.toKey("stock"), Map.of("1", "2", "2", "3", "3", "3"));
              c.setValue("store", 1);
            })
        .onCommand(
            "reserve",
            c ->
                c.require(
                    c.evalScript(
                            "if redis.call('hget', KEYS[1], ARGV[1]) == '0' then return -1 end return redis.call('hincrby', KEYS[1], ARGV[1], -1)",
                            "stock",
                            c.amount)
                        >= 0,
                    "sold_out"))
        .onCommand("release", c -> c.redis.hincrBy(c.toKey("stock"), Long.toString(c.amount), 1))
        .showHash("stock")
        .inService(ORDERS)
        .onCommand(
            "switchTo",
            c -> {
              sendAmount(c, "reserve", c.amount);
              c.simulateWork();
              sendAmount(
                  c,
                  "release",
                  Long.parseLong(c.redis.setGet(c.toKey("store"), Long.toString(c.amount))));
            })
        .showKeys("store")
        .verifyWith(
            "switchTo:2 | switchTo:3",
            t -> sumFields(t, "stock") == 8 && t.getField("stock", t.getString("store")) == 2);

    team.addFlow(
            "extendhold",
            "The sweep expires a hold only if its deadline is still past, and an extension only a hold that is alive")
        .addEntity(
            "hold",
            "status text default 'held', deadline timestamptz default now() - interval '1 minute'")
        .onPost(
            "sweep",
            c -> {
              String isOverdue = "status = 'held' and deadline < now()";
              c.require(matchesRow(c, "hold", isOverdue), 404, "nothing_overdue");
              c.simulateWork();
              if (updateWhere(c, "hold", "status = 'expired'", isOverdue)) {
                c.incrementBy("shelf", 1);
              }
              return Reply.ok(c.selectRow("hold"));
            })
        .inService(STOREFRONT)
        .onCommand(
            "extend",
            c ->
                requireUpdate(c, "hold", "deadline = now() + interval '2 days'", "status = 'held'"))
        .verifyWith(
            "sweep | extend+40 | sweep", t -> t.getLong("shelf") + t.countOk("extend") == 1);

    team.addFlow(
            "displaymodel",
            "A walk-in buyer gets a unit even if it was reserved online, and that order moves to home delivery")
        .addEntity("unit", "holder text")
        .addRecordTable("deliveries")
        .onPost(
            "reserve",
            c -> {
              c.simulateWork();
              boolean isReserved = updateWhere(c, "unit", "holder = 'online'", "holder is null");
              if (!isReserved) {
                c.insertRecord("deliveries", "from_warehouse", 1);
              }
              return Reply.created("method", isReserved ? "pickup" : "delivery");
            })
        .inService(ORDERS)
        .onTransaction(
            "sellAtTill",
            c -> {
              String holder = c.lockRow("unit").getString("holder");
              c.require(!holder.equals("till"), "sold");
              updateRow(c, "unit", "holder = 'till'");
              if (holder.equals("online")) {
                c.insertRecord("deliveries", "from_warehouse", 1);
              }
              return Reply.created("displacedOrder", holder.equals("online"));
            })
        .verifyWith(
            "reserve | sellAtTill+55",
            t -> t.countRows("deliveries") == 1 && matchesRow(t, "unit", "holder = 'till'"));
  }

  private static void registerArrivals(Team team) {
    team.addFlow(
            "prepaidlookup",
            "The counter looks up an order's prepayment with SKIP LOCKED, and charges the order if it finds none")
        .addEntity("prepayment", "cents bigint default 2600, receipt_count bigint default 0")
        .onTransaction(
            "collect",
            c -> {
              long due =
                  c.amount
                      - c.queryLong(
                          "select cents from @prepayment where id = :id for update skip locked");
              if (due > 0) {
                sendAmount(c, "pay", due);
              }
              return Reply.ok("charged", due);
            })
        .inService(BILLING)
        .onCommand("pay", c -> chargeCard(c, c.amount))
        .onTransaction(
            "sendReceipt",
            c -> {
              updateRow(c, "prepayment", "receipt_count = receipt_count + 1");
              c.callService("email");
              return Reply.accepted("sent", true);
            })
        .inService(STOREFRONT)
        .onCommand("email", c -> Thread.sleep(100))
        .verifyWith("sendReceipt | collect:2600+40", t -> getNetCharge(t) == 0);

    team.addFlow(
            "readyandarrived",
            "Staging and the customer's arrival each add to a set, and whoever sees both may dispatch the runner")
        .addRecordTable("runs", "unique (parent_id)")
        .onCommand("stage", c -> recordMilestone(c, "staged"))
        .inService(STOREFRONT)
        .onCommand("arrive", c -> recordMilestone(c, "arrived"))
        .inService(ORDERS)
        .onCommand("dispatch", c -> insertOnce(c, "runs", "curbside", 1))
        .verifyWith("stage | arrive", t -> t.countRows("runs") == 1);

    team.addFlow(
            "kioskcoalescing",
            "Taps that overlap in one process wait for the first tap's task, which charges an order that is unpaid")
        .addEntity("order", "status text default 'unpaid'")
        .onPost(
            "pay",
            c -> {
              var task =
                  new FutureTask<>(
                      () -> {
                        if (c.selectStatus("order").equals("unpaid")) {
                          c.simulateWork();
                          chargeCard(c, c.amount);
                          updateRow(c, "order", "status = 'paid'");
                        }
                        return Reply.ok("status", "paid");
                      });
              var runningTask = PAYMENTS_BY_ORDER.putIfAbsent(c.id, task);
              if (runningTask != null) {
                return runningTask.get();
              }
              task.run();
              PAYMENTS_BY_ORDER.remove(c.id);
              return task.get();
            })
        .inService(STOREFRONT)
        .onPost("tap", c -> Reply.ok(c.fetchDocument("pay")))
        .verifyWith("tap:1350 | tap:1350 | tap:1350+70", t -> getNetCharge(t) == 1350);

    team.addFlow(
            "handovernowait",
            "A handover locks its order without waiting, so the second counter is told that it is in progress")
        .addEntity("order", "status text default 'ready', due bigint default 1150")
        .onTransaction(
            "handOver",
            c -> {
              try {
                c.require(
                    c.queryString("select status from @order where id = :id for update nowait")
                        .equals("ready"),
                    410,
                    "collected");
              } catch (SQLException e) {
                c.require(!"55P03".equals(e.getSQLState()), 423, "in_progress");
                throw e;
              }
              sendAmount(c, "pay", c.selectLong("order", "due"));
              updateRow(c, "order", "status = 'collected', due = 0");
              return Reply.ok("status", "collected");
            })
        .inService(BILLING)
        .onCommand(
            "pay",
            c -> {
              c.simulateWork();
              chargeCard(c, c.amount);
            })
        .verifyWith("handOver | handOver+20 | handOver+110", t -> getNetCharge(t) == 1150);

    team.addFlow(
            "swapshelves",
            "Two parcels swap shelves in a transaction whose unique constraint is deferred, and ordered locks serialize swaps")
        .addRecordTable("parcels", "unique (parent_id, amount) deferrable initially deferred")
        .onSql(
            "create",
            "insert into @parcels (parent_id, kind, amount) values (:id, 'p1', 1), (:id, 'p2', 2), (:id, 'p3', 3)")
        .onTransaction(
            "swap",
            c -> {
              List<Document> pair =
                  c.queryDocuments(
                      "select id, amount from @parcels where parent_id = :id and kind in (?, ?) order by kind for update",
                      "p" + c.amount,
                      "p" + (c.amount + 1));
              c.simulateWork();
              for (int index = 0; index < 2; index++) {
                c.update(
                    "update @parcels set amount = ? where id = ?",
                    pair.get(1 - index).getLong("amount"),
                    pair.get(index).get("id"));
              }
              return Reply.ok("shelf", pair.get(1).getLong("amount"));
            })
        .inService(ORDERS)
        .onCommand("prioritize", forwardTo("swap"))
        .verifyWith(
            "swap:1 | prioritize:2",
            t ->
                t.sumRecords("parcels") == 6
                    && countWhere(t, "parcels", "kind = 'p' || amount") == 0);
  }

  private static void registerTills(Team team) {
    team.addFlow(
            "tillupload",
            "A till uploads its running total of sales, and the stock falls by the increase that was stored")
        .addEntity("till", "reported bigint default 0, stock bigint default 60")
        .onPost(
            "upload",
            c -> {
              c.callService("checkSignature");
              return Reply.ok(
                  "applied",
                  updateWhere(
                      c,
                      "till",
                      "stock = stock - (:amount - reported), reported = :amount",
                      "reported < :amount"));
            })
        .inService(BILLING)
        .onCommand("checkSignature", c -> Thread.sleep(c.amount < 10 ? 80 : 20))
        .verifyWith(
            "upload:8 | upload:13+15 | upload:13+15", t -> t.selectLong("till", "stock") == 47);

    team.addFlow(
            "drawerclose",
            "Closing a shift opens the next one first, and a script books each sale to the open shift")
        .onCommand(
            "create", c -> c.redis.hset(c.toKey("drawer"), Map.of("shift", "1", "takings1", "500")))
        .addRecordTable("reports")
        .onCommand(
            "close",
            c -> {
              long closedShift = c.redis.hincrBy(c.toKey("drawer"), "shift", 1) - 1;
              c.simulateWork();
              c.insertRecord(
                  "reports", "shift" + closedShift, c.getField("drawer", "takings" + closedShift));
            })
        .showHash("drawer")
        .inService(ORDERS)
        .onPost(
            "sell",
            c ->
                Reply.created(
                    "shiftTakings",
                    c.evalScript(
                        "return redis.call('hincrby', KEYS[1], 'takings' .. redis.call('hget', KEYS[1], 'shift'), ARGV[1])",
                        "drawer",
                        c.amount)))
        .verifyWith(
            "close | sell:320 | sell:150+30",
            t -> t.sumRecords("reports") + t.getField("drawer", "takings2") == 970);
  }

  private static void recordMilestone(Context c, String milestone) throws Exception {
    c.redis.sadd(c.toKey("milestones"), milestone);
    c.simulateWork();
    if (c.redis.scard(c.toKey("milestones")) == 2) {
      sendAmount(c, "dispatch", 1);
    }
  }
}
