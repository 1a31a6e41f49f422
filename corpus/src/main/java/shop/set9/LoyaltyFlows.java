package shop.set9;

import static shop.Operations.sendAmount;
import static shop.Operations.updateRow;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Calls.forwardTo;

import java.sql.Connection;
import java.util.Objects;
import shop.Context;
import shop.Document;
import shop.Reply;

/** Runs the loyalty program. */
final class LoyaltyFlows {
  private LoyaltyFlows() {}

  static void registerFlows(Team team) {
    registerPoints(team);
    registerMemberships(team);
    registerRewards(team);
  }

  private static void registerPoints(Team team) {
    team.addFlow(
            "milesretry",
            "Earning miles is guarded by a version, which is loaded again after a conflict")
        .addEntity("member", "miles bigint default 1000, version bigint default 0")
        .onPost(
            "earn",
            c -> {
              Document member = c.selectRow("member");
              long miles = member.getLong("miles") + c.amount;
              long version = member.getLong("version");
              c.simulateWork();
              while (!updateWhere(
                  c, "member", "miles = ?, version = version + 1", "version = ?", miles, version)) {
                version = c.selectLong("member", "version");
              }
              return Reply.ok("miles", miles);
            })
        .inService(ORDERS)
        .onCommand("complete", forwardTo("earn"))
        .verifyWith("complete:150 | complete:420", t -> t.selectLong("member", "miles") == 1570);

    team.addFlow(
            "pendingpoints",
            "Points vest after the return period, and a return takes them from wherever they are")
        .addEntity("grant", "pending bigint default 500, vested bigint default 0")
        .onTransaction(
            "vest",
            c -> {
              long pending = c.lockRow("grant").getLong("pending");
              c.simulateWork();
              updateRow(c, "grant", "pending = 0, vested = vested + ?", pending);
              return Reply.ok("vested", pending);
            })
        .onCommand(
            "clawBack",
            c -> {
              if (!updateWhere(c, "grant", "pending = pending - :amount", "pending >= :amount")) {
                updateRow(c, "grant", "vested = vested - :amount");
              }
            })
        .inService(ORDERS)
        .onCommand("acceptReturn", forwardTo("clawBack"))
        .verifyWith(
            "vest | acceptReturn:200+20",
            t -> matchesRow(t, "grant", "pending = 0 and vested = 300"));

    team.addFlow(
            "partnerexchange",
            "Points are debited for a partner's miles, and credited again if the partner refuses")
        .addRecordTable("exchanges")
        .seedKey("points", 1000)
        .onCommand(
            "exchange",
            c -> {
              c.require(
                  c.evalScript(
                          "if redis.call('get', KEYS[1]) - ARGV[1] < 0 then return -1 end return redis.call('decrby', KEYS[1], ARGV[1])",
                          "points",
                          c.amount)
                      >= 0,
                  402,
                  "insufficient_points");
              if (!c.callService("creditPartner")) {
                c.incrementBy("points", c.amount);
                throw new Context.RejectedException(422, "partner_refused");
              }
            })
        .showKeys("points")
        .inService(BILLING)
        .onCommand(
            "creditPartner",
            c -> {
              c.simulateWork();
              c.require(c.amount % 100 == 0, 422, "not_a_multiple_of_100");
              c.insertRecord("exchanges", "miles", c.amount);
            })
        .verifyWith(
            "exchange:750 | exchange:500+20 | exchange:200+20",
            t ->
                t.getLong("points") >= 0
                    && t.getLong("points") + t.sumRecords("exchanges") == 1000);

    team.addFlow(
            "visitstreak",
            "Visits add their day to a set, and each stores the streak that it sees unless a longer one is stored")
        .addEntity("member", "best_streak bigint default 0")
        .onPost(
            "visit",
            c -> {
              c.redis.sadd(c.toKey("days"), Long.toString(c.amount));
              var days = c.redis.smembers(c.toKey("days"));
              long streak = 0;
              while (days.contains(Long.toString(streak + 1))) {
                streak++;
              }
              c.simulateWork();
              updateWhere(c, "member", "best_streak = ?", "best_streak < ?", streak, streak);
              return Reply.ok("streak", streak);
            })
        .inService(ORDERS)
        .onCommand("importVisit", forwardTo("visit"))
        .verifyWith(
            "visit:3 | importVisit:1 | importVisit:2+15",
            t -> t.selectLong("member", "best_streak") == 3);

    team.addFlow(
            "dailyearncap", "A review earns the part of its points that fits under the day's cap")
        .addEntity("member", "points bigint default 0")
        .onPost(
            "award",
            c -> {
              long attempted = c.incrementBy("attempted", c.amount);
              long awarded = Math.min(attempted, 100) - Math.min(attempted - c.amount, 100);
              c.simulateWork();
              updateRow(c, "member", "points = points + ?", awarded);
              return Reply.ok("awarded", awarded);
            })
        .inService(ORDERS)
        .onPost("review", c -> Reply.created(c.fetchDocument("award")))
        .verifyWith(
            "review:60 | review:70 | review:30", t -> t.selectLong("member", "points") == 100);
  }

  private static void registerMemberships(Team team) {
    team.addFlow(
            "yearendexpiry",
            "Expiry books the part of last year's points that has not been spent, and spending uses those first")
        .addRecordTable("entries")
        .onSql(
            "create",
            "insert into @entries (parent_id, kind, amount) values (:id, 'last_year', 400), (:id, 'this_year', 900)")
        .onCommand(
            "expire",
            c -> {
              long unspent =
                  c.queryLong(
                      "select sum(amount) from @entries where parent_id = :id and kind <> 'this_year'");
              if (unspent > 0) {
                c.callService("announce");
                c.insertRecord("entries", "expired", -unspent);
              }
            })
        .inService(INVENTORY)
        .onCommand("announce", c -> Thread.sleep(100))
        .inService(ORDERS)
        .onCommand(
            "spend",
            c -> {
              c.require(c.sumRecords("entries") >= c.amount, 402, "insufficient_points");
              c.insertRecord("entries", "spent", -c.amount);
            })
        .verifyWith("expire | spend:1200+30", t -> t.sumRecords("entries") >= 0);

    team.addFlow(
            "householdjoin",
            "Joining a household moves a member's points, and an earning that lands late forwards itself")
        .seedKey("personal", 250)
        .onCommand(
            "join",
            c -> {
              c.setValue("joined", true);
              forwardPoints(c);
            })
        .showKeys("personal", "household")
        .inService(ORDERS)
        .onCommand(
            "earn",
            c -> {
              String account = c.getString("joined") == null ? "personal" : "household";
              c.simulateWork();
              c.incrementBy(account, c.amount);
              if (c.getString("joined") != null) {
                forwardPoints(c);
              }
            })
        .verifyWith(
            "earn:90 | join+25", t -> t.getLong("household") == 340 && t.getLong("personal") == 0);

    team.addFlow(
            "tierreview",
            "The annual review lowers a tier only if the qualifying spend is still the one that it judged")
        .addEntity("member", "tier text default 'gold', spend bigint default 900")
        .onPost(
            "review",
            c -> {
              long spend = c.selectLong("member", "spend");
              c.simulateWork();
              return Reply.ok(
                  "demoted",
                  spend < 1000 && updateWhere(c, "member", "tier = 'silver'", "spend = ?", spend));
            })
        .inService(ORDERS)
        .onSql(
            "purchase",
            "update @member set spend = spend + :amount, tier = case when spend + :amount >= 1000 then 'gold' else tier end where id = :id")
        .verifyWith(
            "review | purchase:250+25",
            t -> matchesRow(t, "member", "tier = 'gold' and spend = 1150"));

    team.addFlow(
            "badgearray", "Services append badges to an array column unless it already has them")
        .addEntity("member", "badges text default '{}', bonus bigint default 0")
        .onPost(
            "award",
            c -> {
              String badge = "badge" + c.amount;
              if (!c.selectRow("member").getString("badges").contains(badge)) {
                c.simulateWork();
                updateWhere(
                    c,
                    "member",
                    "badges = array_append(badges::text[], ?::text)::text, bonus = bonus + 25",
                    "? <> all(badges::text[])",
                    badge,
                    badge);
              }
              return Reply.ok(c.selectRow("member"));
            })
        .inService(ORDERS)
        .onCommand("complete", forwardTo("award"))
        .verifyWith(
            "award:1 | complete:1 | complete:2",
            t -> matchesRow(t, "member", "cardinality(badges::text[]) = 2 and bonus = 50"));
  }

  private static void registerRewards(Team team) {
    team.addFlow(
            "monthlyspend",
            "A purchase updates the month's qualifying spend, and inserts the row if there was none")
        .addTable("month", "spend bigint")
        .onCommand(
            "qualify",
            c -> {
              if (!updateWhere(c, "month", "spend = spend + :amount", "true")) {
                c.callService("loadTerms");
                c.update(
                    "insert into @month (id, spend) values (:id, :amount) on conflict do nothing");
              }
            })
        .showQuery("month", "select * from @month where id = :id")
        .inService(INVENTORY)
        .onCommand("loadTerms", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("complete", forwardTo("qualify"))
        .verifyWith("complete:3200 | complete:1450", t -> t.selectLong("month", "spend") == 4650);

    team.addFlow(
            "prizewheel",
            "A spin draws a prize from a set, and gets the consolation prize once the set is empty")
        .addRecordTable("wins")
        .onCommand("create", c -> c.redis.sadd(c.toKey("prizes"), "headphones", "voucher"))
        .onPost(
            "spin",
            c -> {
              long prizeCount = c.redis.scard(c.toKey("prizes"));
              c.simulateWork();
              String prize =
                  Objects.requireNonNullElse(
                      prizeCount == 0 ? null : c.redis.spop(c.toKey("prizes")), "sticker");
              c.insertRecord("wins", prize, 1);
              return Reply.ok("prize", prize);
            })
        .verifyWith("spin | spin | spin", t -> t.countDistinct("spin", "prize") == 3);

    team.addFlow(
            "matcheddonation",
            "Donations are matched from a fund, and a serializable transaction is repeated after a conflict")
        .addRecordTable("matches")
        .onTransaction(
            "match",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              long matched = Math.min(c.amount, 1000 - c.sumRecords("matches"));
              c.simulateWork();
              return Reply.ok(
                  "matched", matched, "matchId", c.insertRecord("matches", "fund", matched));
            })
        .inService(BILLING)
        .onCommand(
            "donate",
            c -> {
              Document match = c.fetchDocument("match");
              c.callGateway(
                  "payouts", c.amount + match.getLong("matched"), match.getString("matchId"));
            })
        .verifyWith("donate:700 | donate:600", t -> t.sumGateway("payouts") == 2300);

    team.addFlow(
            "receiptscan",
            "A scanned receipt and the till's feed award the same purchase, and an upsert keeps the larger award")
        .addTable("award", "points bigint, source_count bigint default 1")
        .onSql(
            "award",
            "insert into @award as stored (id, points) values (:id, :amount) on conflict (id) do update set points = greatest(stored.points, excluded.points), source_count = stored.source_count + 1")
        .showQuery("points", "select * from @award where id = :id")
        .onCommand(
            "scan",
            c -> {
              c.require(c.selectLong("award", "points") < c.amount, "already_awarded");
              c.simulateWork();
              sendAmount(c, "award", c.amount);
            })
        .inService(ORDERS)
        .onCommand("importSale", forwardTo("award"))
        .verifyWith("scan:80 | importSale:95+20", t -> t.selectLong("award", "points") == 95);
  }

  private static void forwardPoints(Context c) {
    c.incrementBy("household", Context.parseLong(c.redis.getDel(c.toKey("personal"))));
  }
}
