package shop.set6;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendPayout;
import static shop.Tasks.callInParallel;
import static shop.set6.RedisCommands.addMember;
import static shop.set6.RedisCommands.appendEntry;
import static shop.set6.RedisCommands.claimField;
import static shop.set6.RedisCommands.compareAndSet;
import static shop.set6.RedisCommands.deductIfAvailable;
import static shop.set6.RedisCommands.deleteField;
import static shop.set6.RedisCommands.getEntries;
import static shop.set6.RedisCommands.getFields;
import static shop.set6.RedisCommands.getMembers;
import static shop.set6.RedisCommands.hasValue;
import static shop.set6.RedisCommands.incrementField;
import static shop.set6.RedisCommands.putField;
import static shop.set6.RedisCommands.removeMember;
import static shop.set6.RedisCommands.sumFields;

import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Reply;
import shop.Service;

/** Correct sagas, reservations, retries and idempotent receivers on Redis. */
final class RedisSagaFlows {
  private RedisSagaFlows() {}

  static void registerFlows(Catalog catalog) {
    addDeclinedHold(catalog);
    addMutualAbort(catalog);
    addCancelTombstone(catalog);
    addLapsedCheckout(catalog);
    addPointsReversal(catalog);
    addGrossCounters(catalog);
    addFittingRoomHold(catalog);
    addVoidedLabel(catalog);
    addDeferredCancel(catalog);
    addRisingPrice(catalog);
    addConflictCopy(catalog);
    addKeyedEarnings(catalog);
    addHelpedTransfer(catalog);
    addHedgedReservation(catalog);
    addListArbitration(catalog);
    addBackorderFallback(catalog);
    addRegistryOverflow(catalog);
    addIntentFlags(catalog);
    addCourierOffers(catalog);
    addReturnedCode(catalog);
    addDuplicateRefundTask(catalog);
  }

  private static void addDeclinedHold(Catalog catalog) {
    catalog
        .addFlow(
            "declinedhold",
            "A buyer is refused while a declined order holds the last unit, and succeeds on a later attempt")
        .seedKey("stock", 1)
        .showKeys("stock")
        .onGet("history", c -> Reply.page(getEntries(c, "history")))
        .onCommand(
            "buy",
            c -> {
              c.require(deductIfAvailable(c, "stock", 1), "reserved_try_later");
              appendEntry(c, "history", "held " + c.user);
              c.simulateWork();
              boolean paid = chargeCard(c, c.amount);
              if (!paid) {
                c.incrementBy("stock", 1);
                appendEntry(c, "history", "released " + c.user);
              }
              c.require(paid, 402, "declined");
            })
        .verifyWith(
            "buy:9400 | buy:8400+20; buy:8400",
            t -> t.sumGateway("charges") == 8400 && t.getLong("stock") == 0);
  }

  private static void addMutualAbort(Catalog catalog) {
    catalog
        .addFlow(
            "mutualabort",
            "Two bundles claim components in opposite orders, and both may release them and refuse")
        .showHash("claims")
        .onCommand(
            "bundle",
            c -> {
              c.require(claimField(c, "claims", c.amount, c.user), "try_again");
              c.simulateWork();
              boolean complete = claimField(c, "claims", 3 - c.amount, c.user);
              if (!complete) {
                deleteField(c, "claims", c.amount);
              }
              c.require(complete, "try_again");
              chargeCard(c, 5600);
            })
        .verifyWith(
            "bundle:1 | bundle:2; bundle:1",
            t -> t.sumGateway("charges") == 5600 && getFields(t, "claims").size() == 2);
  }

  private static void addCancelTombstone(Catalog catalog) {
    catalog
        .addFlow(
            "canceltombstone",
            "A release that overtakes its reservation leaves a tombstone that refuses the reservation")
        .showKeys("status")
        .showHash("holds")
        .onCommand(
            "order",
            c -> {
              c.require(c.redis.setnx(c.toKey("status"), "placed") == 1, "exists");
              c.simulateWork();
              c.require(c.callService("reserve"), "cancelled");
            })
        .onCommand(
            "cancel",
            c -> {
              c.require(compareAndSet(c, "status", "placed", "cancelled"), "not_placed");
              c.callService("release");
            })
        .inService(Service.INVENTORY)
        .onCommand("reserve", c -> c.require(claimField(c, "holds", "order", c.amount), "released"))
        .onCommand("release", c -> putField(c, "holds", "order", 0))
        .verifyWith(
            "order:3 | cancel+20",
            t -> sumFields(t, "holds") == (t.countOk("cancel") == 1 ? 0 : 3));
  }

  private static void addLapsedCheckout(Catalog catalog) {
    catalog
        .addFlow(
            "lapsedcheckout", "A payment that finishes after its hold was expired refunds itself")
        .seedKey("hold", "active")
        .showKeys("hold")
        .onGet("timeline", c -> Reply.page(getEntries(c, "timeline")))
        .onCommand(
            "pay",
            c -> {
              c.require(hasValue(c, "hold", "active"), 410, "expired");
              chargeCard(c, 3900);
              appendEntry(c, "timeline", "charged");
              c.simulateWork();
              boolean sold = compareAndSet(c, "hold", "active", "sold");
              if (!sold) {
                refundCard(c, 3900);
                appendEntry(c, "timeline", "refunded");
              }
              c.require(sold, 410, "expired");
            })
        .inService(Service.INVENTORY)
        .onPost("expire", c -> compareAndSet(c, "hold", "active", "expired"))
        .onCommand("ship", c -> c.require(compareAndSet(c, "hold", "sold", "shipped"), "not_sold"))
        .verifyWith(
            "pay | expire+25; ship",
            t -> t.sumGateway("charges") - t.sumGateway("refunds") == 3900 * t.countOk("ship"));
  }

  private static void addPointsReversal(Catalog catalog) {
    catalog
        .addFlow(
            "pointsreversal",
            "The loser of the last reward gets its points back, and the statement shows both entries")
        .onCommand(
            "create",
            c -> {
              c.setValue("points", 2000);
              c.setValue("rewards", 1);
            })
        .showKeys("points", "rewards")
        .onGet("statement", c -> Reply.page(getEntries(c, "statement")))
        .onCommand(
            "redeem",
            c -> {
              c.require(c.getLong("rewards") > 0, "sold_out");
              c.require(deductIfAvailable(c, "points", 800), "insufficient_points");
              appendEntry(c, "statement", -800);
              c.simulateWork();
              boolean taken = c.callService("take");
              if (!taken) {
                c.incrementBy("points", 800);
                appendEntry(c, "statement", 800);
              }
              c.require(taken, "sold_out");
            })
        .onCommand(
            "cashout",
            c -> {
              c.require(deductIfAvailable(c, "points", c.amount), "insufficient_points");
              appendEntry(c, "statement", -c.amount);
              sendPayout(c, c.amount);
            })
        .inService(Service.INVENTORY)
        .onCommand("take", c -> c.require(deductIfAvailable(c, "rewards", 1), "sold_out"))
        .verifyWith(
            "redeem | redeem; cashout:1200",
            t -> t.countOk("redeem") == 1 && t.sumGateway("payouts") == 1200);
  }

  private static void addGrossCounters(Catalog catalog) {
    catalog
        .addFlow(
            "grosscounters",
            "Capacity is the difference of two increasing counters, and a refused claim increments both")
        .showHash("slots")
        .onCommand(
            "claim",
            c -> {
              long released = c.getField("slots", "released");
              c.require(c.getField("slots", "claimed") - released + c.amount <= 5, "full");
              c.simulateWork();
              boolean admitted = incrementField(c, "slots", "claimed", c.amount) - released <= 5;
              if (!admitted) {
                incrementField(c, "slots", "released", c.amount);
              }
              c.require(admitted, "full");
              chargeCard(c, c.amount * 700);
            })
        .verifyWith(
            "claim:3 | claim:3; claim:2",
            t ->
                t.sumGateway("charges") == 3500
                    && t.getField("slots", "claimed") - t.getField("slots", "released") == 5);
  }

  private static void addFittingRoomHold(Catalog catalog) {
    catalog
        .addFlow(
            "fittingroomhold",
            "A partial claim is left to its two-second expiry, after which the resource is bookable again")
        .showKeys("stylist", "room1", "room2")
        .onCommand(
            "book",
            c -> {
              c.require(c.getString("stylist") == null, "stylist_busy");
              c.require(c.setIfAbsent("room" + c.amount, c.user, 2), "room_held");
              c.simulateWork();
              c.require(
                  c.redis.setnx(c.toKey("stylist"), c.user + " room" + c.amount) == 1,
                  "stylist_busy");
              chargeCard(c, 1500);
            })
        .verifyWith(
            "book:1 | book:2",
            t ->
                t.sumGateway("charges") == 1500
                    && t.redis.ttl(t.toKey("room1")) != -1
                    && t.redis.ttl(t.toKey("room2")) != -1);
  }

  private static void addVoidedLabel(Catalog catalog) {
    catalog
        .addFlow(
            "voidedlabel", "Two packers buy a label, and the one that loses HSETNX voids its own")
        .inService(Service.INVENTORY)
        .showHash("labels")
        .onPost(
            "label",
            c -> {
              if (!c.redis.hexists(c.toKey("parcel"), "label")) {
                String label = UUID.randomUUID().toString();
                chargeCard(c, 620);
                putField(c, "labels", label, "bought");
                c.simulateWork();
                if (!claimField(c, "parcel", "label", label)) {
                  refundCard(c, 620);
                  putField(c, "labels", label, "void");
                }
              }
              return Reply.ok(getFields(c, "parcel"));
            })
        .onCommand(
            "dispatch",
            c ->
                c.require(
                    "bought"
                        .equals(
                            getFields(c, "labels")
                                .get(getFields(c, "parcel").getOrDefault("label", ""))),
                    "no_label"))
        .verifyWith(
            "label | label; dispatch",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds") == 620
                    && t.countDistinct("label", "label") == 1
                    && t.countOk("dispatch") == 1);
  }

  private static void addDeferredCancel(Catalog catalog) {
    catalog
        .addFlow(
            "deferredcancel",
            "A cancellation during payment is recorded as a request that the payer completes")
        .seedKey("status", "open")
        .showKeys("status")
        .onGet("timeline", c -> Reply.page(getEntries(c, "timeline")))
        .onCommand(
            "pay",
            c -> {
              c.require(compareAndSet(c, "status", "open", "paying"), "not_open");
              chargeCard(c, 2700);
              c.simulateWork();
              if (!compareAndSet(c, "status", "paying", "paid")) {
                refundCard(c, 2700);
                c.setValue("status", "cancelled");
                appendEntry(c, "timeline", "cancelled_after_payment");
              }
            })
        .inService(Service.STOREFRONT)
        .onPost(
            "cancel",
            c -> {
              if (compareAndSet(c, "status", "open", "cancelled")) {
                return Reply.ok("status", "cancelled");
              }
              c.require(compareAndSet(c, "status", "paying", "cancelling"), "too_late");
              appendEntry(c, "timeline", "cancellation_requested");
              return Reply.accepted("status", "cancelling");
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "ship", c -> c.require(compareAndSet(c, "status", "paid", "shipped"), "not_paid"))
        .verifyWith(
            "pay | cancel+25; ship",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds") == 2700 * t.countOk("ship")
                    && t.countOk("ship") + t.countOk("cancel") == 1);
  }

  private static void addRisingPrice(Catalog catalog) {
    catalog
        .addFlow(
            "risingprice",
            "A buyer whose compare-and-set fails reprices within its limit, and every quote is logged")
        .seedKey("sold", 0)
        .showKeys("sold")
        .onGet("quotes", c -> Reply.page(getEntries(c, "quotes")))
        .onPost(
            "buy",
            c -> {
              while (true) {
                long sold = c.getLong("sold");
                long price = 1000 + 100 * sold;
                c.require(price <= c.amount, "above_limit");
                appendEntry(c, "quotes", price);
                c.simulateWork();
                if (compareAndSet(c, "sold", sold, sold + 1)) {
                  chargeCard(c, price);
                  return Reply.created("price", price);
                }
              }
            })
        .verifyWith("buy:1500 | buy:1500", t -> t.sumGateway("charges") == 2100);
  }

  private static void addConflictCopy(Catalog catalog) {
    catalog
        .addFlow(
            "conflictcopy",
            "An edit that loses compare-and-set is kept as a conflict copy for its author")
        .seedKey("text", "initial")
        .showKeys("text")
        .showHash("conflicts")
        .onPost(
            "save",
            c -> {
              String base = c.getString("text");
              String edit = base + " paragraph" + c.amount;
              c.simulateWork();
              if (compareAndSet(c, "text", base, edit)) {
                return Reply.ok("saved", "current");
              }
              putField(c, "conflicts", c.user, edit);
              return Reply.accepted("saved", "conflict_copy");
            })
        .verifyWith(
            "save:1 | save:2",
            t -> {
              String stored = t.getString("text") + getFields(t, "conflicts");
              return stored.contains("paragraph1") && stored.contains("paragraph2");
            });
  }

  private static void addKeyedEarnings(Catalog catalog) {
    catalog
        .addFlow(
            "keyedearnings",
            "Duplicate events pass a check and write the same hash field, and a payout sums the fields")
        .inService(Service.BILLING)
        .showHash("earnings")
        .onGet("deliveries", c -> Reply.page(getEntries(c, "deliveries")))
        .onPost(
            "deliver",
            c -> {
              boolean known = c.redis.hexists(c.toKey("earnings"), "sale" + c.amount);
              if (!known) {
                c.simulateWork();
                putField(c, "earnings", "sale" + c.amount, 1250);
              }
              appendEntry(c, "deliveries", known ? "duplicate" : "stored");
              return known ? Reply.ok("event", c.amount) : Reply.created("event", c.amount);
            })
        .onCommand("pay", c -> callGatewayOnce(c, "payouts", sumFields(c, "earnings")))
        .verifyWith("deliver:7 | deliver:7; pay", t -> t.sumGateway("payouts") == 1250);
  }

  private static void addHelpedTransfer(Catalog catalog) {
    catalog
        .addFlow(
            "helpedtransfer",
            "Recovery and the original request both complete a transfer through idempotent steps")
        .inService(Service.BILLING)
        .seedKey("intent", "pending")
        .showKeys("intent")
        .showHash("target")
        .onGet("steps", c -> Reply.page(getEntries(c, "steps")))
        .onCommand(
            "resume",
            c -> {
              if (hasValue(c, "intent", "pending")) {
                claimField(c, "source", "transfer", -900);
                appendEntry(c, "steps", "debit");
                c.simulateWork();
                claimField(c, "target", "transfer", 900);
                appendEntry(c, "steps", "credit");
                c.setValue("intent", "done");
              }
            })
        .onCommand(
            "cashout",
            c -> {
              c.require(hasValue(c, "intent", "done"), "pending");
              callGatewayOnce(c, "payouts", sumFields(c, "target"));
            })
        .inService(Service.ORDERS)
        .onCommand("recover", c -> c.callService("resume"))
        .verifyWith(
            "resume | recover; cashout",
            t -> t.sumGateway("payouts") == 900 && sumFields(t, "source") == -900);
  }

  private static void addHedgedReservation(Catalog catalog) {
    catalog
        .addFlow(
            "hedgedreservation",
            "A hedged call reaches a receiver twice, and its script reserves once")
        .onCommand("create", c -> putField(c, "stock", "free", 9))
        .showHash("stock")
        .onGet("calls", c -> Reply.page(getEntries(c, "calls")))
        .onCommand(
            "order",
            c -> {
              callInParallel(c, "reserve", "reserve");
              c.require(c.getField("stock", c.user) > 0, "sold_out");
              callGatewayOnce(c, "charges", c.amount * 400);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "reserve",
            c -> {
              c.simulateWork();
              appendEntry(
                  c,
                  "calls",
                  c.evalScript(
                      "if tonumber(redis.call('hget', KEYS[1], 'free')) < tonumber(ARGV[2]) or redis.call('hsetnx', KEYS[1], ARGV[1], ARGV[2]) == 0 then return 0 end redis.call('hincrby', KEYS[1], 'free', -ARGV[2]) return 1",
                      "stock",
                      c.user,
                      c.amount));
            })
        .verifyWith(
            "order:2", t -> t.getField("stock", "free") == 7 && t.sumGateway("charges") == 800);
  }

  private static void addListArbitration(Catalog catalog) {
    catalog
        .addFlow(
            "listarbitration",
            "Every claimant appends itself, and only the first list element wins")
        .onGet("claims", c -> Reply.page(getEntries(c, "claims")))
        .onCommand(
            "claim",
            c -> {
              c.require(getEntries(c, "claims").isEmpty(), "taken");
              c.simulateWork();
              c.require(appendEntry(c, "claims", c.user) == 1, "taken");
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.require(c.user.equals(c.redis.lindex(c.toKey("claims"), 0)), 403, "not_winner");
              c.callGateway("charges", 3100, c.toKey(c.user));
            })
        .verifyWith("claim | claim; pay | pay", t -> t.sumGateway("charges") == 3100);
  }

  private static void addBackorderFallback(Catalog catalog) {
    catalog
        .addFlow(
            "backorderfallback",
            "A buyer who loses the last unit after an advisory check gets an uncharged backorder")
        .seedKey("stock", 1)
        .showKeys("stock")
        .showHash("orders")
        .onPost(
            "order",
            c -> {
              String status = "backordered";
              if (c.getLong("stock") > 0) {
                c.simulateWork();
                status = deductIfAvailable(c, "stock", 1) ? "allocated" : "backordered_at_checkout";
              }
              putField(c, "orders", c.user, status);
              return Reply.created("status", status);
            })
        .inService(Service.BILLING)
        .onCommand(
            "capture",
            c -> {
              c.require(
                  "allocated".equals(c.redis.hget(c.toKey("orders"), c.user)), "not_allocated");
              c.callGateway("charges", 4800, c.toKey(c.user));
            })
        .verifyWith(
            "order | order; capture | capture",
            t -> t.sumGateway("charges") == 4800 && getFields(t, "orders").size() == 2);
  }

  private static void addRegistryOverflow(Catalog catalog) {
    catalog
        .addFlow(
            "registryoverflow",
            "A contribution that passes a gift's target refunds exactly its excess")
        .showKeys("funded")
        .showHash("contributions")
        .onPost(
            "contribute",
            c -> {
              long share = Math.min(c.amount, 5000 - c.getLong("funded"));
              c.require(share > 0, "funded");
              chargeCard(c, share);
              c.simulateWork();
              long excess = Math.min(share, Math.max(0, c.incrementBy("funded", share) - 5000));
              if (excess > 0) {
                c.incrementBy("funded", -excess);
                refundCard(c, excess);
              }
              incrementField(c, "contributions", c.user, share - excess);
              return Reply.ok("contributed", share - excess);
            })
        .verifyWith(
            "contribute:3000 | contribute:3500",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds") == 5000
                    && t.getLong("funded") == 5000);
  }

  private static void addIntentFlags(Catalog catalog) {
    catalog
        .addFlow(
            "intentflags",
            "Two maintenance tasks announce themselves before checking, so both may defer")
        .inService(Service.INVENTORY)
        .onGet("intents", c -> Reply.page(getMembers(c, "intents")))
        .showKeys("runs")
        .onGet("history", c -> Reply.page(getEntries(c, "history")))
        .onCommand(
            "run",
            c -> {
              addMember(c, "intents", c.user);
              try {
                c.simulateWork();
                boolean exclusive = getMembers(c, "intents").size() == 1;
                appendEntry(c, "history", exclusive ? "ran" : "deferred");
                c.simulateWork();
                c.require(exclusive, "try_again");
                c.setValue("runs", c.getLong("runs") + 1);
              } finally {
                removeMember(c, "intents", c.user);
              }
            })
        .verifyWith("run | run; run", t -> t.getLong("runs") == t.countOk("run"));
  }

  private static void addCourierOffers(Catalog catalog) {
    catalog
        .addFlow(
            "courieroffers",
            "A delivery may be offered to two couriers, and the first acceptance takes it")
        .onGet("offers", c -> Reply.page(getMembers(c, "offers")))
        .showKeys("courier")
        .onCommand(
            "poll",
            c -> {
              c.require(getMembers(c, "offers").isEmpty(), 404, "no_offer");
              c.simulateWork();
              addMember(c, "offers", c.user);
              c.redis.expire(c.toKey("offers"), 30);
            })
        .onCommand(
            "accept",
            c -> {
              c.require(removeMember(c, "offers", c.user), 404, "no_offer");
              c.require(c.redis.setnx(c.toKey("courier"), c.user) == 1, 410, "taken");
              sendPayout(c, 850);
            })
        .verifyWith("poll | poll; accept | accept", t -> t.sumGateway("payouts") == 850);
  }

  private static void addReturnedCode(Catalog catalog) {
    catalog
        .addFlow(
            "returnedcode",
            "The loser of an assignment returns its unused code to the end of the pool")
        .onCommand("create", c -> c.redis.rpush(c.toKey("pool"), "A17", "B52", "C93"))
        .showHash("assigned")
        .onGet("remaining", c -> c.redis.llen(c.toKey("pool")))
        .onPost(
            "assign",
            c -> {
              if (!c.redis.hexists(c.toKey("assigned"), "" + c.amount)) {
                String code = c.redis.lpop(c.toKey("pool"));
                c.require(code != null, "pool_empty");
                c.simulateWork();
                if (!claimField(c, "assigned", c.amount, code)) {
                  appendEntry(c, "pool", code);
                }
              }
              return Reply.ok("code", c.redis.hget(c.toKey("assigned"), "" + c.amount));
            })
        .verifyWith(
            "assign:5 | assign:5; assign:6",
            t -> t.countDistinct("assign", "code") == 2 && getEntries(t, "pool").size() == 1);
  }

  private static void addDuplicateRefundTask(Catalog catalog) {
    catalog
        .addFlow(
            "duplicaterefundtask",
            "Two requests queue one refund, and the consumer drains the refundable amount once")
        .seedKey("refundable", 2200)
        .showKeys("refundable", "requested")
        .onGet("tasks", c -> Reply.page(getEntries(c, "tasks")))
        .onCommand(
            "request",
            c -> {
              c.require(c.getString("requested") == null, "already_requested");
              c.simulateWork();
              c.setValue("requested", true);
              c.enqueueMessage();
            })
        .inService(Service.BILLING)
        .addConsumer(
            c -> {
              long cents = Context.parseLong(c.redis.getDel(c.toKey("refundable")));
              if (cents > 0) {
                refundCard(c, cents);
              }
              appendEntry(c, "tasks", cents > 0 ? "refunded" : "skipped");
            })
        .verifyWith("request | request", t -> t.sumGateway("refunds") == 2200);
  }
}
