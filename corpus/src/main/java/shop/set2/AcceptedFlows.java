package shop.set2;

import java.time.Instant;
import java.util.List;
import shop.Catalog;
import shop.Reply;

/** Small races that their owners knowingly accept. */
final class AcceptedFlows {
  private AcceptedFlows() {}

  static void registerFlows(Catalog catalog) {
    addArticleViews(catalog);
    addRecentSearches(catalog);
    addSoftThrottle(catalog);
    addWarningLog(catalog);
    addMovingAverage(catalog);
  }

  private static void addArticleViews(Catalog catalog) {
    catalog
        .addFlow("articleviews", "An approximate view count in a JSON document loses increments")
        .addDocument("statistics", "views", 0)
        .onPost(
            "view",
            c -> {
              var statistics = c.loadDocument("statistics");
              c.simulateWork();
              c.saveDocument("statistics", statistics.incrementField("views", 1));
              return Reply.accepted("tracked", true);
            })
        .verifyWith("view|view", t -> t.loadDocument("statistics").getLong("views") == 2);
  }

  private static void addRecentSearches(Catalog catalog) {
    catalog
        .addFlow("recentsearches", "A list of recent searches may lose a term")
        .showDocument("recent")
        .onPost(
            "search",
            c -> {
              var recent = c.loadDocument("recent");
              c.simulateWork();
              c.redis.setex(
                  c.toKey("recent"),
                  3600,
                  recent.appendElement("terms", "term-" + c.amount).toJson());
              return Reply.ok("query", "term-" + c.amount);
            })
        .verifyWith(
            "search:1|search:2", t -> t.loadDocument("recent").getList("terms").size() == 2);
  }

  private static void addSoftThrottle(Catalog catalog) {
    catalog
        .addFlow("softthrottle", "A ten-second autocomplete throttle may admit extra requests")
        .onPost(
            "suggest",
            c -> {
              c.requireQuota(c.getLong("window") < 2);
              c.simulateWork();
              c.incrementBy("window", 1);
              c.redis.expire(c.toKey("window"), 10);
              return Reply.page(List.of("garden", "garage"));
            })
        .verifyWith("suggest|suggest|suggest", t -> t.countOk("suggest") == 2);
  }

  private static void addWarningLog(Catalog catalog) {
    catalog
        .addFlow("warninglog", "A diagnostic warning may be logged twice in its suppression period")
        .addRecordTable("log")
        .onPost(
            "warn",
            c -> {
              if (!c.redis.exists(c.toKey("muted"))) {
                c.simulateWork();
                c.insertRecord("log", "slow_supplier_feed", 0);
                c.redis.setex(c.toKey("muted"), 30, Instant.now().toString());
              }
              return Reply.accepted("received", true);
            })
        .verifyWith("warn|warn", t -> t.countRows("log") == 1);
  }

  private static void addMovingAverage(Catalog catalog) {
    catalog
        .addFlow("movingaverage", "A latency average may omit a sample")
        .addDocument("metrics", "averageMillis", 100, "samples", 0)
        .onPost(
            "observe",
            c -> {
              var metrics = c.loadDocument("metrics");
              c.simulateWork();
              c.saveDocument(
                  "metrics",
                  metrics
                      .set("averageMillis", (metrics.getLong("averageMillis") * 9 + c.amount) / 10)
                      .incrementField("samples", 1));
              return Reply.accepted("recorded", true);
            })
        .verifyWith(
            "observe:300|observe:40", t -> t.loadDocument("metrics").getLong("samples") == 2);
  }
}
