package shop.set4;

import static shop.Operations.sendAmount;
import static shop.Operations.updateRow;

import shop.Catalog;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Races whose consequences the shop tolerates. */
final class AcceptedFlows {
  private AcceptedFlows() {}

  static void registerFlows(Catalog catalog) {
    addPodcastPlays(catalog);
    addQueueDepthPeak(catalog);
    addStoreFinderLimit(catalog);
    addTypingIndicator(catalog);
    addArrivalEstimate(catalog);
  }

  private static void addPodcastPlays(Catalog catalog) {
    catalog
        .addFlow(
            "podcastplays",
            "An approximate play count that one service writes back to another can lose an increment")
        .inService(Service.INVENTORY)
        .addEntity("episodes", "plays bigint default 1200")
        .onSql("store", "update @episodes set plays = :amount where id = :id")
        .inService(Service.STOREFRONT)
        .onCommand(
            "play",
            c -> {
              long playCount = c.fetchDocument("episodes").getLong("plays");
              c.simulateWork();
              sendAmount(c, "store", playCount + 1);
            })
        .verifyWith("play | play", t -> t.selectLong("episodes", "plays") == 1202);
  }

  private static void addQueueDepthPeak(Catalog catalog) {
    catalog
        .addFlow("queuedepthpeak", "A dashboard's peak queue depth can miss a maximum")
        .addEntity("gauges", "peak bigint default 3")
        .onCommand(
            "sample",
            c -> {
              if (c.amount > c.selectLong("gauges", "peak")) {
                c.simulateWork();
                updateRow(c, "gauges", "peak = :amount");
              }
            })
        .verifyWith("sample:48 | sample:31+20", t -> t.selectLong("gauges", "peak") == 48);
  }

  private static void addStoreFinderLimit(Catalog catalog) {
    catalog
        .addFlow(
            "storefinderlimit",
            "A soft ten-second limit on a read-only branch search can admit an extra request")
        .inService(Service.INVENTORY)
        .addEntity("branches", "city text default 'Leeds'")
        .inService(Service.STOREFRONT)
        .onPost(
            "search",
            c -> {
              c.requireQuota(c.redis.llen(c.toKey("window")) < 2);
              Document branch = c.fetchDocument("branches");
              c.simulateWork();
              c.redis.lpush(c.toKey("window"), c.user);
              c.redis.expire(c.toKey("window"), 10);
              return Reply.ok(branch);
            })
        .verifyWith("search; search | search", t -> t.countOk("search") == 2);
  }

  private static void addTypingIndicator(Catalog catalog) {
    catalog
        .addFlow("typingindicator", "A five-second list of typing participants can omit one")
        .inService(Service.STOREFRONT)
        .onCommand(
            "type",
            c -> {
              Document indicator = c.loadDocument("typing");
              c.simulateWork();
              c.redis.setex(
                  c.toKey("typing"), 5, indicator.appendElement("users", c.user).toJson());
            })
        .showDocument("typing")
        .verifyWith("type | type", t -> t.loadDocument("typing").getList("users").size() == 2);
  }

  private static void addArrivalEstimate(Catalog catalog) {
    catalog
        .addFlow(
            "arrivalestimate", "A displayed arrival estimate can be stale for its 15-second TTL")
        .inService(Service.INVENTORY)
        .addEntity("vans", "minutes bigint default 25")
        .onCommand(
            "locate",
            c -> {
              updateRow(c, "vans", "minutes = :amount");
              c.redis.del(c.toKey("estimate"));
            })
        .inService(Service.STOREFRONT)
        .onGet(
            "estimate",
            c -> c.getCached("estimate", 15, () -> c.fetchDocument("vans").getLong("minutes")))
        .verifyWith("estimate | locate:22+35", t -> t.getLong("estimate") == 22);
  }
}
