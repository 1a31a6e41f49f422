package shop;

import static shop.Request.*;

import java.util.*;
import java.util.concurrent.ConcurrentHashMap;

/** Flows whose verdicts rest on declared effects. Names that start with "bug" have a race. */
final class Effects {
  /** The count and total amount of each effect, in the process of the outside service. */
  private static final Map<String, Long> TOTALS = new ConcurrentHashMap<>();

  static void defineFlows() {
    defineAttemptLogs();
    defineFallbackMail();
    defineJsonMarker();
    defineCounterRereads();
    defineStoredRefunds();
  }

  private static Flow defineFlow(String name) {
    Flow flow =
        Flow.define(name)
            .setTrialCount(3)
            .addRoute("total", r -> TOTALS.getOrDefault(r.toKey(r.get("name")), 0L));
    for (String effect : List.of("sendmail", "issuerefund", "createshipment")) {
      flow.addRoute(
          effect,
          r -> {
            TOTALS.merge(r.toKey(effect + "count"), 1L, Long::sum);
            TOTALS.merge(
                r.toKey(effect + "amount"),
                r.get("amount") == null ? 0 : r.getLong("amount"),
                Long::sum);
            return "accepted";
          });
    }
    return flow;
  }

  private static long getTotal(Trial trial, String name) throws Exception {
    return trial.call("outside", "total?name=" + name).toLong();
  }

  private static void defineAttemptLogs() {
    Flow.Handler pushEntry = r -> r.redis().rpush(r.toKey("history"), "cancellation-requested");
    defineAttemptLog("loglength", pushEntry, r -> r.redis().llen(r.toKey("history")));
    defineAttemptLog(
        "loglines", pushEntry, r -> String.join(",", r.redis().lrange(r.toKey("history"), 0, -1)));
    defineAttemptLog(
            "logcount",
            r ->
                r.update(
                    "insert into ~history(order_id, note) values (?,'cancellation-requested')",
                    r.id),
            r -> r.queryRows("select note from ~history where order_id=?", r.id).size())
        .addTable("~history(id bigserial primary key, order_id bigint, note text)");
  }

  /** Each request that passes the check is logged. One claim wins, and a mail quotes the log. */
  private static Flow defineAttemptLog(
      String name, Flow.Handler appendEntry, Flow.Handler summarizeLog) {
    return defineFlow(name)
        .addRoute("open", r -> r.redis().set(r.toKey("status"), "paid"))
        .addRoute(
            "cancel",
            r -> {
              require("paid".equals(r.redis().get(r.toKey("status"))), "not cancellable");
              Thread.sleep(60);
              appendEntry.handle(r);
              require(
                  "paid".equals(r.redis().setGet(r.toKey("status"), "cancelled")),
                  "not cancellable");
              r.call("outside", "issuerefund?amount=30");
              return "cancelled";
            })
        .addRoute(
            "digest",
            r -> {
              r.call("outside", "sendmail?template=activity&entries=" + summarizeLog.handle(r));
              return "sent";
            })
        .setTrial(
            t -> {
              t.send("open");
              t.sendOverlapping("cancel", "front2:cancel");
              t.send("digest");
              return getTotal(t, "issuerefundcount") == 1 && getTotal(t, "sendmailcount") == 1;
            });
  }

  /** Two buyers pass a check for the last unit. The loser of the atomic claim gets a mail. */
  private static void defineFallbackMail() {
    defineFlow("lostmail")
        .addTable("~item(id bigint primary key, stock int not null, missed int not null)")
        .addRoute("open", r -> r.update("insert into ~item values (?,1,0)", r.id))
        .addRoute(
            "buy",
            r -> {
              require(r.queryLong("select stock from ~item where id=?", r.id) > 0, "sold out");
              Thread.sleep(60);
              if (r.update("update ~item set stock=stock-1 where id=? and stock>0", r.id) == 0) {
                r.call("outside", "sendmail?template=sorry&user=" + r.get("user"));
                return "notified";
              }
              r.call("outside", "charge?amount=30&user=" + r.get("user"));
              return "ordered";
            })
        .addRoute("show", r -> r.queryRows("select * from ~item where id=?", r.id))
        .setTrial(
            t -> {
              t.send("open");
              t.sendOverlapping("buy?user=ann", "front2:buy?user=bob");
              t.send("show");
              return t.countCharges() == 1
                  && t.queryLong("select stock from ~item where id=?", t.id) == 0;
            });
  }

  /** A nested field guards the charge. Its parent object predates the recording. */
  private static void defineJsonMarker() {
    defineFlow("jsonmarker")
        .addTable(
            "~wallet(id bigint primary key, balance bigint not null, settings jsonb not null)")
        .addRoute(
            "spend",
            r -> {
              require(
                  r.queryLong("select balance from ~wallet where id=?", r.id) >= 60,
                  "insufficient");
              Thread.sleep(60);
              r.runTransaction(
                  () -> {
                    require(
                        r.queryValue(
                                "select settings->'billing'->>'charged' from ~wallet where id=? for update",
                                r.id)
                            == null,
                        "already charged");
                    return r.update(
                        "update ~wallet set balance=balance-60, settings=jsonb_set(settings,'{billing,charged}','true') where id=?",
                        r.id);
                  });
              r.charge(60);
              return "ok";
            })
        .addRoute("show", r -> r.queryLong("select balance from ~wallet where id=?", r.id))
        .setTrial(
            t -> {
              t.update(
                  "insert into ~wallet values (?,100,'{\"billing\":{\"plan\":\"gold\"}}')", t.id);
              long acceptedCount =
                  t.sendOverlapping("spend?n=60", "front2:spend?n=60").stream()
                      .filter(Response::isOk)
                      .count();
              return acceptedCount == 1 && t.send("show").toLong() == 40 && t.countCharges() == 1;
            });
  }

  private static void defineCounterRereads() {
    Flow.Handler openCounter = r -> r.redis().set(r.toKey("total"), "100");
    definePair(
        "countremaining",
        openCounter,
        r -> {
          r.redis().incrBy(r.toKey("total"), r.getLong("n"));
          Thread.sleep(60);
          r.call(
              "outside",
              "sendmail?amount="
                  + r.get("n")
                  + "&untilgold="
                  + (500 - r.readLong(r.toKey("total"))));
          return "ok";
        },
        "sendmailamount",
        55);
    definePair(
        "bugrange",
        openCounter,
        r -> {
          r.redis().incrBy(r.toKey("total"), 10);
          return shipCurrentNumber(r);
        },
        "createshipmentamount",
        230);
    definePair(
        "buglocker",
        openCounter,
        r -> {
          r.redis().decr(r.toKey("total"));
          return shipCurrentNumber(r);
        },
        "createshipmentamount",
        197);
  }

  private static String shipCurrentNumber(Request r) throws Exception {
    Thread.sleep(60);
    r.call(
        "outside",
        "createshipment?amount=" + r.readLong(r.toKey("total")) + "&user=" + r.get("user"));
    return "ok";
  }

  /** A request stores its amount, and another service refunds the amount that it then reads. */
  private static void defineStoredRefunds() {
    defineStoredRefund("bugrefund", r -> storeRefundAmount(r, ""));
    defineStoredRefund(
        "bugcommitted", r -> r.runTransaction(() -> storeRefundAmount(r, " for update")));
  }

  private static int storeRefundAmount(Request r, String lockClause) throws Exception {
    require(
        "paid"
            .equals(
                r.queryRows("select * from ~payment where id=?" + lockClause, r.id)
                    .get(0)
                    .get("status")),
        "unpaid");
    return r.update("update ~payment set refund_amount=? where id=?", r.getLong("n"), r.id);
  }

  private static void defineStoredRefund(String name, Flow.Handler storeAmount) {
    definePair(
            name,
            r -> r.update("insert into ~payment values (?,'paid',0)", r.id),
            r -> {
              storeAmount.handle(r);
              Thread.sleep(60);
              return r.call("back", "execute").body();
            },
            "issuerefundamount",
            55)
        .addTable(
            "~payment(id bigint primary key, status text not null, refund_amount bigint not null)")
        .addRoute(
            "execute",
            r -> {
              r.call(
                  "outside",
                  "issuerefund?amount="
                      + r.queryLong("select refund_amount from ~payment where id=?", r.id));
              return "refunded";
            });
  }

  private static Flow definePair(
      String name, Flow.Handler open, Flow.Handler submit, String totalName, long expectedTotal) {
    return defineFlow(name)
        .addRoute("open", open)
        .addRoute("submit", submit)
        .setTrial(
            t -> {
              t.send("open");
              t.sendOverlapping("submit?user=ann&n=20", "front2:submit?user=bob&n=35");
              return getTotal(t, totalName) == expectedTotal;
            });
  }
}
