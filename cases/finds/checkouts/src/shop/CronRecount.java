package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * Correct: an outside scheduler posts to recountTotals every 5 s. With CONTROL, a job of the
 * service runs it.
 */
class CronRecount {
  CronRecount() {
    if (CONTROL) scheduleJob(5000, () -> recountTotals(null));
  }

  Reply addAmount(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      sql.executeUpdate(
          "INSERT INTO cronrecount_entries (account, amount) VALUES (?, ?)",
          request.id(),
          request.getAmount());
    }
    long total = Long.parseLong(REDIS.get("cronrecount:total:" + request.id()));
    sleepFor(300);
    REDIS.set("cronrecount:total:" + request.id(), Long.toString(total + request.getAmount()));
    return createReply(200, "added");
  }

  Reply readTotal(Request request) {
    return createReply(200, REDIS.get("cronrecount:total:" + request.id()));
  }

  Reply recountTotals(Request request) throws Exception {
    try (Sql sql = Sql.openConnection()) {
      for (String[] row :
          sql.queryRows("SELECT account, amount FROM cronrecount_entries ORDER BY id").stream()
              .collect(
                  java.util.stream.Collectors.groupingBy(
                      entry -> entry[0],
                      TreeMap::new,
                      java.util.stream.Collectors.summingLong(entry -> Long.parseLong(entry[1]))))
              .entrySet()
              .stream()
              .map(entry -> new String[] {entry.getKey(), entry.getValue().toString()})
              .toList()) REDIS.set("cronrecount:total:" + row[0], row[1]);
    }
    return createReply(200, "recounted");
  }
}
