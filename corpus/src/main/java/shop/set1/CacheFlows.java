package shop.set1;

import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Service;

/** Correct caches, indexes and metrics. */
final class CacheFlows {
  private CacheFlows() {}

  static void registerFlows(Catalog catalog) {
    addProductCache(catalog);
    addRenderCache(catalog);
    addVersionedCache(catalog);
    addSingleFlight(catalog);
    addWriteThrough(catalog);
    addGenerationCache(catalog);
    addLeaseCache(catalog);
    addHitRatio(catalog);
    addShippingQuote(catalog);
    addSearchIndex(catalog);
    addProjection(catalog);
    addPageViews(catalog);
    addLatency(catalog);
    addVisitors(catalog);
    addBestsellers(catalog);
    addRecentItems(catalog);
    addClickFlush(catalog);
    addImpressions(catalog);
    addSitemap(catalog);
    addFacets(catalog);
  }

  private static void addProductCache(Catalog catalog) {
    catalog
        .addFlow(
            "productcache",
            "Cache-aside with invalidation; a 5 s TTL is the specified staleness bound")
        .seedTable("products", "weight bigint default 100")
        .onGet("page", c -> c.getCached("cache", 5, () -> c.selectLong("products", "weight")))
        .onCommand(
            "edit",
            c -> {
              c.update("update @products set weight = :amount where id = :id");
              c.redis.del(c.toKey("cache"));
            })
        .verifyWith(
            "page|edit:120+20",
            t ->
                t.selectLong("products", "weight") == 120
                    && t.redis.ttl(t.toKey("cache")) <= 5
                    && t.redis.ttl(t.toKey("cache")) != -1);
  }

  private static void addRenderCache(Catalog catalog) {
    catalog
        .addFlow("rendercache", "Concurrent misses cache the same immutable fragment")
        .seedTable("articles", "body text default 'Returns policy'")
        .onGet(
            "page",
            c ->
                c.getCached(
                    "html", 3600, () -> c.queryString("select body from @articles where id = :id")))
        .verifyWith("page|page|page", t -> "Returns policy".equals(t.getString("html")));
  }

  private static void addVersionedCache(Catalog catalog) {
    catalog
        .addFlow("versionedcache", "The cache key contains the row version")
        .seedTable("products", "price bigint default 100, version int default 1")
        .onGet(
            "page",
            c -> {
              var row = c.queryRows("select price, version from @products where id = :id").get(0);
              return c.getCached("v" + row.get("version"), 3600, () -> "EUR " + row.get("price"));
            })
        .onSql("edit", "update @products set price = :amount, version = version + 1 where id = :id")
        .verifyWith("page|edit:120+20|page", t -> "EUR 120".equals(t.getString("v2")));
  }

  private static void addSingleFlight(Catalog catalog) {
    catalog
        .addFlow(
            "singleflight", "One request rebuilds a cache entry while the others read the database")
        .seedTable("categories", "size int default 42")
        .onGet(
            "page",
            c -> {
              String cached = c.getString("cache");
              if (cached != null) {
                return cached;
              }
              String size = "" + c.selectLong("categories", "size");
              if (c.setIfAbsent("rebuild", "1", 10)) {
                c.simulateWork();
                c.redis.setex(c.toKey("cache"), 600, size);
                c.redis.del(c.toKey("rebuild"));
              }
              return size;
            })
        .verifyWith("page|page|page", t -> t.getLong("cache") == 42);
  }

  private static void addWriteThrough(Catalog catalog) {
    catalog
        .addFlow("writethrough", "The cache is written under the row lock")
        .seedTable("prices", "price bigint default 100")
        .onCommand(
            "edit",
            c ->
                c.runTransaction(
                    () -> {
                      c.update("update @prices set price = :amount where id = :id");
                      c.simulateWork();
                      c.setValue("price", c.amount);
                    }))
        .showKeys("price")
        .verifyWith(
            "edit:110|edit:120|view", t -> t.getLong("price") == t.selectLong("prices", "price"));
  }

  private static void addGenerationCache(Catalog catalog) {
    catalog
        .addFlow("generationcache", "An edit increments the generation that names the cache entry")
        .seedTable("menus", "size bigint default 3")
        .onGet(
            "page",
            c ->
                c.getCached(
                    "menu" + c.getLong("generation"), 3600, () -> c.selectLong("menus", "size")))
        .onCommand(
            "edit",
            c -> {
              c.update("update @menus set size = :amount where id = :id");
              c.incrementBy("generation", 1);
            })
        .verifyWith("page|edit:4+20", t -> t.getLong("menu1") == 4);
  }

  private static void addLeaseCache(Catalog catalog) {
    catalog
        .addFlow("leasecache", "A fill succeeds only if no invalidation deleted its lease")
        .seedTable("products", "price bigint default 100")
        .onGet(
            "page",
            c -> {
              String cached = c.redis.hget(c.toKey("cache"), "price");
              if (cached != null) {
                return Long.parseLong(cached);
              }
              String lease = UUID.randomUUID().toString();
              c.redis.hset(c.toKey("cache"), "lease", lease);
              long price = c.selectLong("products", "price");
              c.simulateWork();
              c.evalScript(
                  "if redis.call('hget', KEYS[1], 'lease') == ARGV[1] then return redis.call('hset', KEYS[1], 'price', ARGV[2]) end return 0",
                  "cache",
                  lease,
                  price);
              return price;
            })
        .onCommand(
            "edit",
            c -> {
              c.update("update @products set price = :amount where id = :id");
              c.redis.del(c.toKey("cache"));
            })
        .verifyWith("page|edit:120+20", t -> t.getField("cache", "price") == 120);
  }

  private static void addHitRatio(Catalog catalog) {
    catalog
        .addFlow("hitratio", "A cache counts its actual hits and misses")
        .onPost(
            "lookup",
            c -> {
              String zone = c.getString("zone");
              c.redis.hincrBy(c.toKey("stats"), zone == null ? "misses" : "hits", 1);
              if (zone == null) {
                c.simulateWork();
                zone = "zone-" + c.id % 5;
                c.redis.setex(c.toKey("zone"), 900, zone);
              }
              return zone;
            })
        .showHash("stats")
        .verifyWith(
            "lookup|lookup;lookup",
            t -> t.getField("stats", "hits") + t.getField("stats", "misses") == 3);
  }

  private static void addShippingQuote(Catalog catalog) {
    catalog
        .addFlow("shippingquote", "Caches another service's tariff with its computation time")
        .onGet(
            "quote",
            c ->
                c.getCached(
                    "quote",
                    600,
                    () ->
                        c.sendRequest("tariff", null).body() + " at " + System.currentTimeMillis()))
        .inService(Service.INVENTORY)
        .seedTable("tariffs", "cents int default 495")
        .onGet("tariff", c -> c.selectLong("tariffs", "cents"))
        .verifyWith("quote|quote", t -> t.getString("quote").contains(":495"));
  }

  private static void addSearchIndex(Catalog catalog) {
    catalog
        .addFlow("searchindex", "A single consumer indexes the current row after each edit")
        .seedTable("products", "price bigint default 1")
        .onCommand(
            "edit",
            c -> {
              c.update("update @products set price = :amount where id = :id");
              c.enqueueMessage();
            })
        .showHash("document")
        .inService(Service.INVENTORY)
        .addConsumer(
            c -> c.redis.hset(c.toKey("document"), "price", "" + c.selectLong("products", "price")))
        .verifyWith(
            "edit:20|edit:30|details",
            t -> t.getField("document", "price") == t.selectLong("products", "price"));
  }

  private static void addProjection(Catalog catalog) {
    catalog
        .addFlow("projection", "A script ignores projections of older row versions")
        .seedTable("offers", "price bigint, version int default 0")
        .onCommand(
            "edit",
            c -> {
              long version =
                  c.queryLong(
                      "update @offers set price = :amount, version = version + 1 where id = :id returning version");
              c.simulateWork();
              c.evalScript(
                  "if tonumber(redis.call('hget', KEYS[1], 'version') or 0) < tonumber(ARGV[1]) then redis.call('hset', KEYS[1], 'version', ARGV[1], 'price', ARGV[2]) end return 0",
                  "offer",
                  version,
                  c.amount);
            })
        .showHash("offer")
        .verifyWith(
            "edit:20|edit:30",
            t -> t.getField("offer", "price") == t.selectLong("offers", "price"));
  }

  private static void addPageViews(Catalog catalog) {
    catalog
        .addFlow("pageviews", "An atomic counter is returned to each visitor")
        .onPost("visit", c -> c.incrementBy("views", 1))
        .showKeys("views")
        .verifyWith("visit|visit|view", t -> t.getLong("views") == 2);
  }

  private static void addLatency(Catalog catalog) {
    catalog
        .addFlow("latency", "A pipeline updates a latency histogram")
        .onCommand(
            "record",
            c -> {
              try (var pipeline = c.redis.pipelined()) {
                pipeline.hincrBy(c.toKey("histogram"), "count", 1);
                pipeline.hincrBy(c.toKey("histogram"), "sum", c.amount);
                pipeline.expire(c.toKey("histogram"), 3600);
              }
            })
        .showHash("histogram")
        .verifyWith("record:12|record:30|details", t -> t.getField("histogram", "sum") == 42);
  }

  private static void addVisitors(Catalog catalog) {
    catalog
        .addFlow("visitors", "The result of SADD guards a unique visitor counter")
        .onCommand(
            "visit",
            c -> {
              if (c.redis.sadd(c.toKey("seen"), "device" + c.amount) == 1) {
                c.simulateWork();
                c.incrementBy("unique", 1);
              }
            })
        .showKeys("unique")
        .verifyWith("visit:1|visit:1|visit:2", t -> t.getLong("unique") == 2);
  }

  private static void addBestsellers(Catalog catalog) {
    catalog
        .addFlow("bestsellers", "A sorted set ranks sales")
        .onPost(
            "sell",
            c -> {
              c.redis.zincrby(c.toKey("ranking"), c.amount, "sku" + c.amount);
              return c.redis.zrevrank(c.toKey("ranking"), "sku" + c.amount);
            })
        .onGet("top", c -> c.redis.zrevrange(c.toKey("ranking"), 0, 9))
        .verifyWith("sell:2|sell:2|sell:3", t -> t.redis.zscore(t.toKey("ranking"), "sku2") == 4);
  }

  private static void addRecentItems(Catalog catalog) {
    catalog
        .addFlow("recentitems", "LPUSH and LTRIM bound a browsing history")
        .onCommand(
            "visit",
            c -> {
              c.redis.lpush(c.toKey("recent"), "sku" + c.amount);
              c.simulateWork();
              c.redis.ltrim(c.toKey("recent"), 0, 1);
            })
        .onGet("page", c -> c.redis.lrange(c.toKey("recent"), 0, 1))
        .verifyWith("visit:1|visit:2|visit:3|page", t -> t.redis.llen(t.toKey("recent")) == 2);
  }

  private static void addClickFlush(Catalog catalog) {
    catalog
        .addFlow("clickflush", "GETDEL moves buffered clicks to the database")
        .seedTable("ads", "clicks bigint default 0")
        .onCommand("click", c -> c.incrementBy("buffer", 1))
        .onCommand(
            "flush",
            c -> {
              long delta = Context.parseLong(c.redis.getDel(c.toKey("buffer")));
              c.simulateWork();
              c.update("update @ads set clicks = clicks + ? where id = :id", delta);
            })
        .showRows("select clicks from @ads where id = :id")
        .verifyWith("click;flush|click+20|flush;flush", t -> t.selectLong("ads", "clicks") == 2);
  }

  private static void addImpressions(Catalog catalog) {
    catalog
        .addFlow("impressions", "A single job subtracts exactly the count that it flushed")
        .seedTable("banners", "shown bigint default 0")
        .onCommand(
            "show",
            c -> {
              c.incrementBy("buffer", 1);
              c.enqueueMessage();
            })
        .addConsumer(
            c -> {
              long delta = c.getLong("buffer");
              if (delta > 0) {
                c.simulateWork();
                c.update("update @banners set shown = shown + ? where id = :id", delta);
                c.incrementBy("buffer", -delta);
              }
            })
        .showRows("select shown from @banners where id = :id")
        .verifyWith("show|show+150|show+300|show+450", t -> t.selectLong("banners", "shown") == 4);
  }

  private static void addSitemap(Catalog catalog) {
    catalog
        .addFlow("sitemap", "Each rebuild renames a private temporary key")
        .onCommand(
            "rebuild",
            c -> {
              String temporary = c.toKey("build") + ":" + UUID.randomUUID().toString();
              c.redis.rpush(temporary, "/home");
              c.simulateWork();
              c.redis.rpush(temporary, "/sale");
              c.redis.rename(temporary, c.toKey("urls"));
            })
        .onGet("page", c -> c.redis.lrange(c.toKey("urls"), 0, -1))
        .verifyWith("rebuild|rebuild|page", t -> t.redis.llen(t.toKey("urls")) == 2);
  }

  private static void addFacets(Catalog catalog) {
    catalog
        .addFlow("facets", "A job clears the dirty marker before it recomputes a facet count")
        .addChildTable("tags", "tag text")
        .onCommand(
            "tag",
            c -> {
              c.update("insert into @tags (parent_id, tag) values (:id, ?)", "tag" + c.amount);
              c.redis.sadd("facets:dirty", "" + c.id);
            })
        .addJob(
            c -> {
              String id;
              while ((id = c.redis.spop("facets:dirty")) != null) {
                c.redis.set(
                    "facets:count:" + id,
                    c.queryString(
                        "select count(*) from @tags where parent_id = ?", Long.parseLong(id)));
              }
            })
        .showKeys("count")
        .verifyWith("tag:1|tag:2|view", t -> t.getLong("count") == 2);
  }
}
