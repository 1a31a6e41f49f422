package shop.set9;

import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendAmount;
import static shop.Operations.updateRow;
import static shop.Service.BILLING;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Requests.generateToken;
import static shop.set8.Requests.withUser;
import static shop.set8.Rows.countWhere;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Audits.sumValues;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Keys.getElements;
import static shop.set9.Keys.sumFields;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import shop.Context;
import shop.Document;
import shop.Reply;

/** Sets prices and publishes them to the storefront. */
final class PricingFlows {
  private PricingFlows() {}

  static void registerFlows(Team team) {
    registerPriceLists(team);
    registerCaches(team);
    registerOffers(team);
  }

  private static void registerPriceLists(Team team) {
    team.addFlow(
            "regionalprices",
            "A region's price is changed in the loaded hash, which is written back as a whole")
        .onCommand(
            "create", c -> c.redis.hset(c.toKey("prices"), Map.of("us", "1999", "eu", "1899")))
        .onCommand("repriceAmerica", c -> repriceRegion(c, "us"))
        .showHash("prices")
        .inService(ORDERS)
        .onCommand("repriceEurope", c -> repriceRegion(c, "eu"))
        .inService(BILLING)
        .onCommand("checkMargin", Context::simulateWork)
        .verifyWith(
            "repriceAmerica:2199 | repriceEurope:2049", t -> sumFields(t, "prices") == 4248);

    team.addFlow(
            "surchargestamp",
            "A surcharge is added to the price if its Last-Modified time is still the one that was read")
        .addEntity(
            "price",
            "cents bigint default 1000, modified_second bigint default floor(extract(epoch from now()))")
        .onPost(
            "addSurcharge",
            c -> {
              Document price = c.selectRow("price");
              c.callService("checkMargin");
              c.require(
                  updateWhere(
                      c,
                      "price",
                      "cents = ?, modified_second = floor(extract(epoch from now()))",
                      "modified_second = ?",
                      price.getLong("cents") + c.amount,
                      price.getLong("modified_second")),
                  412,
                  "price_changed");
              return Reply.ok("added", c.amount);
            })
        .inService(ORDERS)
        .onPost("addLevy", c -> Reply.ok(c.fetchDocument("addSurcharge")))
        .inService(BILLING)
        .onCommand("checkMargin", Context::simulateWork)
        .verifyWith(
            "addSurcharge:40 | addLevy:15",
            t ->
                t.selectLong("price", "cents")
                    == 1000
                        + sumValues(t, "addSurcharge", "added")
                        + sumValues(t, "addLevy", "added"));

    team.addFlow(
            "pagedincrease",
            "A price increase walks the range in pages by name, while new products are listed")
        .addRecordTable("products")
        .onSql(
            "create",
            "insert into @products (parent_id, kind, amount) values (:id, 'jug', 1000), (:id, 'mug', 1000), (:id, 'pot', 1000)")
        .onCommand(
            "raise",
            c -> {
              int offset = 0;
              while (c.update(
                      "update @products set amount = amount + :amount where id in (select id from @products where parent_id = :id order by kind limit 2 offset ?)",
                      offset)
                  == 2) {
                c.callService("announce");
                offset += 2;
              }
            })
        .inService(STOREFRONT)
        .onCommand("announce", c -> Thread.sleep(100))
        .inService(ORDERS)
        .onCommand("list", c -> c.insertRecord("products", "bowl", c.amount))
        .verifyWith(
            "raise:100 | list:700+40", t -> countWhere(t, "products", "amount = 1100") == 3);

    team.addFlow(
            "pricehistory",
            "A price change closes the open period and opens the next, and repeats if the open period changed")
        .addRecordTable("periods", "valid_to timestamptz")
        .addSchema("create unique index on @periods (parent_id) where valid_to is null")
        .onCommand("create", c -> c.insertRecord("periods", "list", 1000))
        .onCommand(
            "reprice",
            c ->
                retryUntil(
                    c,
                    () -> {
                      Document period =
                          c.queryDocument(
                              "select id from @periods where parent_id = :id and valid_to is null");
                      c.simulateWork();
                      return c.update(
                              "with closed as (update @periods set valid_to = now() where id = ? and valid_to is null returning parent_id) insert into @periods (parent_id, actor, kind, amount) select parent_id, :user, 'list', :amount from closed",
                              period.get("id"))
                          == 1;
                    }))
        .inService(ORDERS)
        .onCommand("matchRival", forwardTo("reprice"))
        .verifyWith(
            "reprice:1100 | matchRival:950",
            t -> t.countRows("periods") == 3 && countWhere(t, "periods", "valid_to is null") == 1);

    team.addFlow(
            "manualoverride",
            "The repricer writes a suggestion, and a manual price in another column takes precedence")
        .addEntity("price", "suggested bigint default 1500, manual bigint")
        .onCommand(
            "suggest",
            c -> {
              if (matchesRow(c, "price", "manual is null")) {
                c.simulateWork();
                updateRow(c, "price", "suggested = :amount, updated_at = now()");
              }
            })
        .inService(STOREFRONT)
        .onSql("override", "update @price set manual = :amount, updated_at = now() where id = :id")
        .inService(ORDERS)
        .onCommand("buy", c -> chargeCard(c, c.selectLong("price", "coalesce(manual, suggested)")))
        .verifyWith("suggest:1390 | override:1699+25; buy", t -> getNetCharge(t) == 1699);

    team.addFlow(
            "clearancestep",
            "Each week's markdown takes ten percent off once, whichever scheduler runs it")
        .addEntity("price", "cents bigint default 10000, week bigint default 0")
        .onPost(
            "markDown",
            c -> {
              Document price = c.selectRow("price");
              c.require(price.getLong("week") == c.amount - 1, "wrong_week");
              c.simulateWork();
              // Both schedulers compute the same price, so only a later week must not be replaced.
              updateWhere(
                  c,
                  "price",
                  "cents = ?, week = :amount",
                  "week <= :amount",
                  price.getLong("cents") * 9 / 10);
              return Reply.ok("week", c.amount);
            })
        .inService(ORDERS)
        .onCommand("schedule", forwardTo("markDown"))
        .verifyWith(
            "markDown:1 | schedule:1; markDown:2 | schedule:2",
            t -> t.selectLong("price", "cents") == 8100);
  }

  private static void registerCaches(Team team) {
    team.addFlow(
            "fillthenverify",
            "A reader that has filled the price cache reads the row again, and evicts its entry if the price changed")
        .addEntity("price", "cents bigint default 2500")
        .onCommand(
            "reprice",
            c -> {
              updateRow(c, "price", "cents = :amount");
              c.redis.del(c.toKey("cached"));
            })
        .inService(STOREFRONT)
        .onPost(
            "display",
            c -> {
              String cached = c.getString("cached");
              if (cached != null) {
                return Reply.ok("cents", cached);
              }
              String loaded = c.fetchDocument("price").getString("cents");
              c.simulateWork();
              c.setValue("cached", loaded);
              String current = c.fetchDocument("price").getString("cents");
              if (!current.equals(loaded)) {
                c.redis.del(c.toKey("cached"));
              }
              return Reply.ok("cents", current);
            })
        .showKeys("cached")
        .verifyWith("display | reprice:2250+30; display", t -> t.getLong("cached") == 2250);

    team.addFlow(
            "feedrejection",
            "A price is applied at once, and is removed from the stack of prices if the marketplace rejects it")
        .onCommand("create", c -> c.redis.lpush(c.toKey("prices"), "800/list"))
        .onPost(
            "reprice",
            c -> {
              String entry = c.amount + "/" + generateToken();
              c.redis.lpush(c.toKey("prices"), entry);
              if (!c.callService("submit")) {
                c.redis.lrem(c.toKey("prices"), 1, entry);
                throw new Context.RejectedException(422, "rejected");
              }
              return Reply.ok("cents", c.amount);
            })
        .onGet("prices", c -> Reply.page(getElements(c, "prices")))
        .inService(STOREFRONT)
        .onCommand(
            "submit",
            c -> {
              c.simulateWork();
              c.require(c.amount >= 500, 422, "implausible_price");
            })
        .verifyWith(
            "reprice:79 | reprice:790+20",
            t ->
                t.redis.lindex(t.toKey("prices"), 0).startsWith("790/")
                    && getElements(t, "prices").size() == 2);

    team.addFlow(
            "ratetableswap",
            "A refresh builds the day's rate table under its own key and renames it over the live one")
        .onCommand(
            "refresh",
            c -> {
              String draft = c.toKey("draft-" + generateToken());
              c.redis.hset(draft, "usd", "108");
              c.simulateWork();
              c.redis.hset(draft, "gbp", "85");
              c.redis.rename(draft, c.toKey("rates"));
            })
        .showHash("rates")
        .inService(STOREFRONT)
        .onPost(
            "convert",
            c -> {
              Map<String, String> rates = c.redis.hgetAll(c.toKey("rates"));
              c.require(!rates.isEmpty(), 404, "no_rates");
              return Reply.ok("currencyCount", rates.size());
            })
        .verifyWith(
            "refresh | refresh+20 | convert+70; convert",
            t ->
                t.getValues("convert", "currencyCount").stream().allMatch("2"::equals)
                    && sumFields(t, "rates") == 193);
  }

  private static void registerOffers(Team team) {
    team.addFlow(
            "earlybirdtiers",
            "A buyer's rank sets the price tier, and the buyer is refused if that is above the price shown")
        .seedKey("rank", 9)
        .onPost("rank", c -> Reply.ok("cents", c.incrementBy("rank", 1) <= 10 ? 1500 : 2000))
        .showKeys("rank")
        .inService(ORDERS)
        .onPost(
            "buy",
            c -> {
              long shown = c.getLong("rank") < 10 ? 1500 : 2000;
              c.simulateWork();
              long cents = c.fetchDocument("rank").getLong("cents");
              c.require(cents <= shown, 412, "price_changed");
              chargeCard(c, cents);
              return Reply.created("cents", cents);
            })
        .verifyWith("buy | buy", t -> getNetCharge(t) == 1500 + 2000 * (t.countOk("buy") - 1));

    team.addFlow(
            "priceguarantee",
            "A buyer is refunded the drop to the lowest price so far, less what was refunded before")
        .addEntity("purchase", "lowest bigint default 5000")
        .onTransaction(
            "lower",
            c -> {
              long lowest = c.lockRow("purchase").getLong("lowest");
              updateRow(c, "purchase", "lowest = least(lowest, :amount)");
              return Reply.ok("drop", Math.max(0, lowest - c.amount));
            })
        .inService(BILLING)
        .onCommand(
            "claim",
            c -> {
              long drop = c.fetchDocument("lower").getLong("drop");
              c.simulateWork();
              if (drop > 0) {
                refundCard(c, drop);
              }
            })
        .verifyWith("claim:4600 | claim:4200 | claim:4200+10", t -> t.sumGateway("refunds") == 800);

    team.addFlow(
            "volumerebate",
            "Closing a period refunds the volume discount on the orders that it marked")
        .addRecordTable("orders")
        .onPost(
            "close",
            c -> {
              long volume =
                  c.queryLong(
                      "with marked as (update @orders set kind = 'rebated' where parent_id = :id and kind = 'open' returning amount) select coalesce(sum(amount), 0) from marked");
              c.simulateWork();
              if (volume > 0) {
                refundCard(c, volume / 20);
              }
              return Reply.ok("volume", volume);
            })
        .inService(ORDERS)
        .onCommand(
            "order",
            c -> {
              chargeCard(c, c.amount);
              c.insertRecord("orders", "open", c.amount);
            })
        .verifyWith(
            "order:4000; close | order:2000 | close+15; close", t -> getNetCharge(t) == 5700);

    team.addFlow(
            "pricealert",
            "A price drop removes the alerts that it satisfies one by one, and sends those that it removed")
        .addRecordTable("emails")
        .onCommand(
            "create",
            c -> c.redis.zadd(c.toKey("alerts"), Map.of("ana", 900.0, "ben", 800.0, "eli", 500.0)))
        .onCommand(
            "drop",
            c -> {
              List<String> customers =
                  c.redis.zrangeByScore(
                      c.toKey("alerts"), (double) c.amount, Double.POSITIVE_INFINITY);
              c.simulateWork();
              for (String customer : customers) {
                if (c.redis.zrem(c.toKey("alerts"), customer) == 1) {
                  sendAmount(withUser(c, customer), "email", c.amount);
                }
              }
            })
        .inService(STOREFRONT)
        .onCommand("email", c -> c.insertRecord("emails", "price_drop", c.amount))
        .verifyWith(
            "drop:850 | drop:790",
            t -> t.countRows("emails") == 2 && t.redis.zcard(t.toKey("alerts")) == 1);
  }

  private static void repriceRegion(Context c, String region) throws Exception {
    Map<String, String> prices = new TreeMap<>(c.redis.hgetAll(c.toKey("prices")));
    prices.put(region, Long.toString(c.amount));
    c.callService("checkMargin");
    c.redis.hset(c.toKey("prices"), prices);
  }
}
