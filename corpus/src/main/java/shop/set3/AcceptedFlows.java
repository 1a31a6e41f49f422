package shop.set3;

import java.util.List;
import shop.Catalog;
import shop.Document;

/** Races whose small harm the owner knowingly accepts. */
final class AcceptedFlows {
  private AcceptedFlows() {}

  static void registerFlows(Catalog catalog) {
    addArticleViews(catalog);
    addSuggestThrottle(catalog);
    addReviewBadge(catalog);
    addBrowsingTrail(catalog);
    addPackingAverage(catalog);
    addWarningDebounce(catalog);
  }

  private static void addArticleViews(Catalog catalog) {
    catalog
        .addFlow("articleviews", "An approximate help article view count can lose an increment")
        .onCommand(
            "open",
            c -> {
              long viewCount = c.getLong("views");
              c.simulateWork();
              c.setValue("views", viewCount + 1);
            })
        .showKeys("views")
        .verifyWith("open | open", t -> t.getLong("views") == 2);
  }

  private static void addSuggestThrottle(Catalog catalog) {
    catalog
        .addFlow("suggestthrottle", "A soft autocomplete limit can admit an extra request")
        .onPost(
            "suggest",
            c -> {
              c.requireQuota(c.getLong("window") < 2);
              c.simulateWork();
              c.incrementBy("window", 1);
              c.redis.expire(c.toKey("window"), 60);
              return List.of("tent", "tent pegs");
            })
        .verifyWith("suggest; suggest | suggest; suggest", t -> t.countOk("suggest") == 2);
  }

  private static void addReviewBadge(Catalog catalog) {
    catalog
        .addFlow("reviewbadge", "A cached review count can be stale for its 30-second TTL")
        .addRecordTable("reviews")
        .onGet("badge", c -> c.getCached("count", 30, () -> c.countRows("reviews")))
        .onCommand(
            "review",
            c -> {
              c.insertRecord("reviews", "stars", c.amount);
              c.redis.del(c.toKey("count"));
            })
        .verifyWith("badge | review:5+20", t -> t.getLong("count") == 1);
  }

  private static void addBrowsingTrail(Catalog catalog) {
    catalog
        .addFlow(
            "browsingtrail",
            "A recently viewed list can omit a product that was opened in another tab")
        .onCommand(
            "visit",
            c -> {
              Document trail = c.loadDocument("trail").appendElement("products", c.amount);
              c.simulateWork();
              c.redis.setex(c.toKey("trail"), 3600, trail.toJson());
            })
        .showDocument("trail")
        .verifyWith(
            "visit:11 | visit:12", t -> t.loadDocument("trail").getList("products").size() == 2);
  }

  private static void addPackingAverage(Catalog catalog) {
    catalog
        .addFlow("packingaverage", "A moving average on a dashboard can omit a sample")
        .addEntity("stations", "average_seconds bigint default 100")
        .onCommand(
            "sample",
            c -> {
              long average = c.selectLong("stations", "average_seconds");
              c.simulateWork();
              c.update(
                  "update @stations set average_seconds = ? where id = :id",
                  (average * 9 + c.amount) / 10);
            })
        .verifyWith(
            "sample:200 | sample:200", t -> t.selectLong("stations", "average_seconds") == 119);
  }

  private static void addWarningDebounce(Catalog catalog) {
    catalog
        .addFlow("warningdebounce", "A debounced operations warning can appear twice")
        .addRecordTable("warnings")
        .onCommand(
            "warn",
            c -> {
              if (c.getString("muted") == null) {
                c.simulateWork();
                c.insertRecord("warnings", "printer_offline", 1);
                c.redis.setex(c.toKey("muted"), 300, "1");
              }
            })
        .verifyWith("warn | warn", t -> t.countRows("warnings") == 1);
  }
}
