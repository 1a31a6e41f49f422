package shop.set1;

import shop.Catalog;

/** Small races that their owners accept. The audit may observe violations. */
final class AcceptedFlows {
  private AcceptedFlows() {}

  static void registerFlows(Catalog catalog) {
    addRoughViews(catalog);
    addSoftLimit(catalog);
    addRecentSearches(catalog);
    addLogThrottle(catalog);
    addPeakGauge(catalog);
    addMovingAverage(catalog);
  }

  private static void addRoughViews(Catalog catalog) {
    catalog
        .addFlow("roughviews", "An approximate view counter may lose increments")
        .onCommand(
            "visit",
            c -> {
              long views = c.getLong("views");
              c.simulateWork();
              c.setValue("views", views + 1);
            })
        .showKeys("views")
        .verifyWith("visit|visit", t -> t.getLong("views") == 2);
  }

  private static void addSoftLimit(Catalog catalog) {
    catalog
        .addFlow("softlimit", "A soft autocomplete limit may admit an extra request")
        .onCommand(
            "suggest",
            c -> {
              c.requireQuota(c.getLong("rate") < 2);
              c.simulateWork();
              c.incrementBy("rate", 1);
              c.redis.expire(c.toKey("rate"), 60);
            })
        .showKeys("rate")
        .verifyWith("suggest;suggest|suggest", t -> t.countOk("suggest") == 2);
  }

  private static void addRecentSearches(Catalog catalog) {
    catalog
        .addFlow("recentsearches", "A search history may lose an entry")
        .seedKey("history", "shoes")
        .onCommand(
            "search",
            c -> {
              String history = c.getString("history");
              c.simulateWork();
              c.redis.setex(c.toKey("history"), 86400, "term" + c.amount + "," + history);
            })
        .showKeys("history")
        .verifyWith("search:1|search:2", t -> t.getString("history").split(",").length == 3);
  }

  private static void addLogThrottle(Catalog catalog) {
    catalog
        .addFlow("logthrottle", "A throttled warning may be logged twice")
        .onCommand(
            "warn",
            c -> {
              if (c.getString("muted") == null) {
                c.simulateWork();
                c.redis.setex(c.toKey("muted"), 300, "1");
                c.redis.rpush(c.toKey("log"), "slow supplier feed");
              }
            })
        .onGet("log", c -> c.redis.lrange(c.toKey("log"), 0, -1))
        .verifyWith("warn|warn", t -> t.redis.llen(t.toKey("log")) == 1);
  }

  private static void addPeakGauge(Catalog catalog) {
    catalog
        .addFlow("peakgauge", "A dashboard's peak latency may miss a maximum")
        .onCommand(
            "sample",
            c -> {
              if (c.getLong("peak") < c.amount) {
                c.simulateWork();
                c.redis.setex(c.toKey("peak"), 3600, "" + c.amount);
              }
            })
        .showKeys("peak")
        .verifyWith("sample:90|sample:70+20", t -> t.getLong("peak") == 90);
  }

  private static void addMovingAverage(Catalog catalog) {
    catalog
        .addFlow("movingaverage", "A moving average of packing time may lose a sample")
        .seedTable("stats", "average_seconds bigint default 100")
        .onCommand(
            "sample",
            c -> {
              long average = c.selectLong("stats", "average_seconds");
              c.simulateWork();
              c.update(
                  "update @stats set average_seconds = ? where id = :id",
                  (average * 9 + c.amount) / 10);
            })
        .showRows("select * from @stats where id = :id")
        .verifyWith("sample:200|sample:200", t -> t.selectLong("stats", "average_seconds") == 119);
  }
}
