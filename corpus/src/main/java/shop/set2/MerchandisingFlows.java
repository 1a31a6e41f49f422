package shop.set2;

import java.time.Instant;
import java.util.UUID;
import shop.Catalog;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct caches, search indexes, content and metrics. */
final class MerchandisingFlows {
  private MerchandisingFlows() {}

  static void registerFlows(Catalog catalog) {
    addProductCard(catalog);
    addDatasheet(catalog);
    addThumbnail(catalog);
    addNavigation(catalog);
    addSearchDocument(catalog);
    addFeedExport(catalog);
    addStarRating(catalog);
    addLandingPage(catalog);
    addAttributes(catalog);
    addTrending(catalog);
    addReach(catalog);
    addViewFlush(catalog);
    addSuggestions(catalog);
    addExperiment(catalog);
    addSlug(catalog);
    addLatency(catalog);
    addLookbook(catalog);
    addHelpful(catalog);
    addBrowsing(catalog);
    addStockBadge(catalog);
    addTranslation(catalog);
  }

  private static void addProductCard(Catalog catalog) {
    catalog
        .addFlow("productcard", "Cache-aside JSON whose contract allows 20 seconds of staleness")
        .addEntity("product", "price bigint default 500")
        .onGet(
            "card",
            c ->
                Reply.ok(
                    Document.parseJson(
                        c.getCached(
                            "card",
                            20,
                            () ->
                                c.selectRow("product")
                                    .set("cachedAt", Instant.now().toString())
                                    .toJson()))))
        .onPost(
            "reprice",
            c -> {
              c.update("update @product set price = :amount, updated_at = now() where id = :id");
              c.redis.del(c.toKey("card"));
              return Reply.ok("price", c.amount);
            })
        .verifyWith(
            "card|reprice:650+20|card",
            t ->
                t.selectRow("product").getLong("price") == 650
                    && t.redis.ttl(t.toKey("card")) != -1
                    && t.redis.ttl(t.toKey("card")) <= 20);
  }

  private static void addDatasheet(Catalog catalog) {
    catalog
        .addFlow("datasheet", "Cache keys contain the row's revision")
        .addEntity("sheet", "revision bigint default 1, weight bigint default 40")
        .onGet(
            "render",
            c -> {
              var sheet = c.selectRow("sheet");
              return Reply.ok(
                  Document.parseJson(
                      c.getCached(
                          "v" + sheet.getLong("revision"),
                          86400,
                          () -> sheet.set("renderedAt", Instant.now().toString()).toJson())));
            })
        .onPost(
            "edit",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @sheet set weight = :amount, revision = revision + 1, updated_at = now() where id = :id returning *")))
        .verifyWith("render|edit:55+20|render", t -> t.loadDocument("v2").getLong("weight") == 55);
  }

  private static void addThumbnail(Catalog catalog) {
    catalog
        .addFlow(
            "thumbnail", "Concurrent misses render one immutable image with different render ids")
        .addEntity("image", "width bigint default 1600")
        .onGet(
            "preview",
            c ->
                Reply.ok(
                    Document.parseJson(
                        c.getCached(
                            "preview",
                            3600,
                            () ->
                                Document.of(
                                        "width",
                                        c.selectRow("image").getLong("width") / 8,
                                        "renderId",
                                        UUID.randomUUID().toString(),
                                        "renderedAt",
                                        Instant.now().toString())
                                    .toJson()))))
        .verifyWith(
            "preview|preview|preview",
            t ->
                t.loadDocument("preview").getLong("width") == 200
                    && t.countDistinct("preview", "width") == 1);
  }

  private static void addNavigation(Catalog catalog) {
    catalog
        .addFlow("navigation", "One request rebuilds the menu while the others serve the fallback")
        .addEntity("category", "title text default 'Garden'")
        .onGet(
            "menu",
            c -> {
              var menu = c.loadDocument("menu");
              if (menu.isEmpty() && c.setIfAbsent("rebuild", UUID.randomUUID().toString(), 10)) {
                menu = c.selectRow("category");
                c.simulateWork();
                c.redis.setex(c.toKey("menu"), 30, menu.toJson());
              }
              return Reply.ok("menu", menu, "fallback", menu.isEmpty());
            })
        .verifyWith(
            "menu|menu|menu", t -> t.loadDocument("menu").getString("title").equals("Garden"));
  }

  private static void addSearchDocument(Catalog catalog) {
    catalog
        .addFlow("searchdocument", "The index rejects documents with an older external version")
        .addEntity("product", "version bigint default 0, price bigint default 100")
        .addTable("index", "version bigint, body jsonb")
        .showQuery("search", "select body from @index where id = :id")
        .onPost(
            "edit",
            c -> {
              var product =
                  c.queryDocument(
                      "update @product set price = :amount, version = version + 1, updated_at = now() where id = :id returning *");
              c.fetchDocument("reindex");
              return Reply.ok(product);
            })
        .inService(Service.INVENTORY)
        .onPost(
            "reindex",
            c -> {
              var product = c.selectRow("product");
              c.simulateWork();
              return Reply.ok(
                  "indexed",
                  c.update(
                          "insert into @index values (:id, ?, ?::jsonb) on conflict (id) do update set version = excluded.version, body = excluded.body where @index.version < excluded.version",
                          product.getLong("version"),
                          product.toJson())
                      == 1);
            })
        .verifyWith(
            "edit:120|edit:140+20|search",
            t ->
                Document.of(t.selectRow("index").get("body")).getLong("price")
                    == t.selectRow("product").getLong("price"));
  }

  private static void addFeedExport(Catalog catalog) {
    catalog
        .addFlow("feedexport", "A job exports rows until the exported version is current")
        .addEntity(
            "offer", "price bigint default 90, version bigint default 0, exported bigint default 0")
        .showDocument("feed")
        .onPost(
            "edit",
            c ->
                Reply.accepted(
                    c.queryDocument(
                        "update @offer set price = :amount, version = version + 1, updated_at = now() where id = :id returning version")))
        .addBatchJob(
            "select id from @offer where exported < version",
            c -> {
              var offer = c.selectRow("offer");
              c.simulateWork();
              c.saveDocument("feed", Document.of("price", offer.getLong("price")));
              c.update("update @offer set exported = ? where id = :id", offer.getLong("version"));
            })
        .verifyWith(
            "edit:95|edit:97+250|edit:99+500",
            t -> t.loadDocument("feed").getLong("price") == t.selectRow("offer").getLong("price"));
  }

  private static void addStarRating(Catalog catalog) {
    catalog
        .addFlow("starrating", "Reviews and their aggregate change in one transaction")
        .addEntity("summary", "stars bigint default 0, votes bigint default 0")
        .addRecordTable("reviews", "unique (parent_id, actor)")
        .onTransaction(
            "review",
            c -> {
              var reviewId = c.insertRecord("reviews", "verified", c.amount);
              c.require(reviewId != null, "already_reviewed");
              c.simulateWork();
              return Reply.created(
                  c.queryDocument(
                          "update @summary set stars = stars + :amount, votes = votes + 1, updated_at = now() where id = :id returning stars::float / votes as average")
                      .set("reviewId", reviewId));
            })
        .verifyWith(
            "review:5|review:2|summary",
            t -> t.selectRow("summary").getLong("stars") == 7 && t.sumRecords("reviews") == 7);
  }

  private static void addLandingPage(Catalog catalog) {
    catalog
        .addFlow("landingpage", "Edits carry If-Match and get 412 on a stale revision")
        .addEntity("page", "revision bigint default 1, headline text default 'Welcome'")
        .addRecordTable("history")
        .onTransaction(
            "edit",
            c -> {
              c.require(c.selectRow("page").getLong("revision") == c.amount, 412, "stale_revision");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @page set headline = ?, revision = revision + 1, updated_at = now() where id = :id and revision = :amount",
                          "Sale by " + c.user)
                      == 1,
                  412,
                  "stale_revision");
              return Reply.ok("changeId", c.insertRecord("history", "edited", c.amount));
            })
        .verifyWith(
            "edit:1|edit:1|page", t -> t.countOk("edit") == 1 && t.countRows("history") == 1);
  }

  private static void addAttributes(Catalog catalog) {
    catalog
        .addFlow("attributes", "Editors merge separate JSONB attributes in SQL")
        .addEntity("product", "attributes jsonb default '{}'")
        .onPost(
            "patch",
            c -> {
              c.require(!c.selectRow("product").isEmpty(), 404, "unknown_product");
              c.simulateWork();
              return Reply.ok(
                  c.queryDocument(
                      "update @product set attributes = attributes || ?::jsonb, updated_at = now() where id = :id returning *",
                      Document.of("size" + c.amount, "available").toJson()));
            })
        .verifyWith(
            "patch:38|patch:42",
            t -> Document.of(t.selectRow("product").get("attributes")).size() == 2);
  }

  private static void addTrending(Catalog catalog) {
    catalog
        .addFlow("trending", "Sorted set increments feed a ranking page")
        .onPost(
            "click",
            c ->
                Reply.ok(
                    "score",
                    c.redis.zincrby(c.toKey("ranking"), 1, "sku-" + c.amount),
                    "rank",
                    c.redis.zrevrank(c.toKey("ranking"), "sku-" + c.amount)))
        .onGet("top", c -> Reply.page(c.redis.zrevrange(c.toKey("ranking"), 0, 9)))
        .verifyWith(
            "click:7|click:7|click:8|top", t -> t.redis.zscore(t.toKey("ranking"), "sku-7") == 2);
  }

  private static void addReach(Catalog catalog) {
    catalog
        .addFlow("reach", "A campaign dashboard counts impressions and distinct visitors")
        .onPost(
            "impression",
            c -> {
              c.redis.pfadd(c.toKey("visitors"), c.user);
              c.redis.hincrBy(c.toKey("totals"), "impressions", 1);
              c.redis.hset(c.toKey("totals"), "lastImpressionAt", Instant.now().toString());
              return Reply.accepted("tracked", true);
            })
        .onGet(
            "dashboard",
            c ->
                Reply.ok(
                    "visitors",
                    c.redis.pfcount(c.toKey("visitors")),
                    "totals",
                    c.redis.hgetAll(c.toKey("totals"))))
        .verifyWith(
            "impression|impression|impression|dashboard",
            t -> t.getField("totals", "impressions") == 3);
  }

  private static void addViewFlush(Catalog catalog) {
    catalog
        .addFlow("viewflush", "A job moves buffered views to SQL and subtracts only what it moved")
        .addEntity("product", "views bigint default 0")
        .onPost("track", c -> Reply.accepted("buffered", c.incrementBy("buffer", 1)))
        .addBatchJob(
            "select id from @product where updated_at > now() - interval '30 seconds'",
            c -> {
              long count = c.getLong("buffer");
              if (count > 0) {
                c.simulateWork();
                c.update(
                    "update @product set views = views + ?, updated_at = now() where id = :id",
                    count);
                c.incrementBy("buffer", -count);
              }
            })
        .verifyWith(
            "track|track+200|track+400|track+550",
            t -> t.selectRow("product").getLong("views") == 4 && t.getLong("buffer") == 0);
  }

  private static void addSuggestions(Catalog catalog) {
    catalog
        .addFlow("suggestions", "Check-then-add of the same autocomplete term")
        .onPost(
            "learn",
            c -> {
              if (c.redis.zscore(c.toKey("terms"), "lawn mower") == null) {
                c.simulateWork();
                c.redis.zadd(c.toKey("terms"), 0, "lawn mower");
              }
              return Reply.accepted("term", "lawn mower");
            })
        .onGet("suggest", c -> Reply.page(c.redis.zrangeByLex(c.toKey("terms"), "[la", "(lb")))
        .verifyWith("learn|learn|suggest", t -> t.redis.zcard(t.toKey("terms")) == 1);
  }

  private static void addExperiment(Catalog catalog) {
    catalog
        .addFlow("experiment", "Deterministic variant assignment is stored on first exposure")
        .showDocument("assignment")
        .onPost(
            "expose",
            c -> {
              var assignment = c.loadDocument("assignment");
              if (assignment.isEmpty()) {
                c.simulateWork();
                assignment =
                    c.saveDocument(
                        "assignment",
                        Document.of("variant", c.id % 2 == 0 ? "control" : "compact"));
              }
              c.incrementBy("exposures", 1);
              return Reply.ok(assignment);
            })
        .verifyWith(
            "expose|expose",
            t -> t.countDistinct("expose", "variant") == 1 && t.getLong("exposures") == 2);
  }

  private static void addSlug(Catalog catalog) {
    catalog
        .addFlow("slug", "A unique conflict selects the next URL suffix")
        .addRecordTable("slugs", "unique (parent_id, kind)")
        .onPost(
            "publish",
            c -> {
              for (long suffix = c.countRows("slugs"); ; suffix++) {
                c.simulateWork();
                var articleId = c.insertRecord("slugs", "spring-sale-" + suffix, 0);
                if (articleId != null) {
                  return Reply.created("articleId", articleId, "slug", "spring-sale-" + suffix);
                }
              }
            })
        .verifyWith(
            "publish|publish|publish",
            t -> t.countDistinct("publish", "slug") == 3 && t.countRows("slugs") == 3);
  }

  private static void addLatency(Catalog catalog) {
    catalog
        .addFlow("latency", "A pipeline updates histogram buckets")
        .onGet("histogram", c -> Reply.ok(c.redis.hgetAll(c.toKey("histogram"))))
        .onPost(
            "observe",
            c -> {
              try (var pipeline = c.redis.pipelined()) {
                pipeline.hincrBy(c.toKey("histogram"), c.amount < 100 ? "fast" : "slow", 1);
                pipeline.hincrBy(c.toKey("histogram"), "sum", c.amount);
                pipeline.expire(c.toKey("histogram"), 86400);
              }
              return Reply.accepted("recordedAt", Instant.now().toString());
            })
        .verifyWith("observe:30|observe:240|histogram", t -> t.getField("histogram", "sum") == 270);
  }

  private static void addLookbook(Catalog catalog) {
    catalog
        .addFlow("lookbook", "Publishing writes an immutable snapshot and then switches a pointer")
        .onPost(
            "publish",
            c -> {
              var snapshotId = UUID.randomUUID().toString();
              c.saveDocument(
                  "snapshot:" + snapshotId, Document.of("season", c.amount, "editor", c.user));
              c.simulateWork();
              c.setValue("current", snapshotId);
              return Reply.created("snapshotId", snapshotId);
            })
        .onGet(
            "page",
            c -> {
              var snapshotId = c.getString("current");
              c.require(snapshotId != null, 404, "unpublished");
              return Reply.ok(c.loadDocument("snapshot:" + snapshotId));
            })
        .verifyWith(
            "publish:1;publish:2|publish:3|page",
            t ->
                t.loadDocument("snapshot:" + t.getString("current")).getLong("season") > 1
                    && !t.getValues("page", "season").contains(""));
  }

  private static void addHelpful(Catalog catalog) {
    catalog
        .addFlow("helpful", "The result of SADD guards a vote counter")
        .onGet("review", c -> Reply.ok(c.redis.hgetAll(c.toKey("review"))))
        .onPost(
            "vote",
            c -> {
              boolean added = c.redis.sadd(c.toKey("voters"), "customer-" + c.amount) == 1;
              if (added) {
                c.simulateWork();
                c.redis.hincrBy(c.toKey("review"), "helpful", 1);
              }
              return Reply.ok("counted", added, "helpful", c.getField("review", "helpful"));
            })
        .verifyWith("vote:1|vote:1|vote:2", t -> t.getField("review", "helpful") == 2);
  }

  private static void addBrowsing(Catalog catalog) {
    catalog
        .addFlow("browsing", "A capped list of JSON browsing events")
        .onPost(
            "visit",
            c -> {
              c.redis.lpush(
                  c.toKey("history"),
                  Document.of(
                          "eventId",
                          UUID.randomUUID().toString(),
                          "sku",
                          c.amount,
                          "at",
                          Instant.now().toString())
                      .toJson());
              c.simulateWork();
              c.redis.ltrim(c.toKey("history"), 0, 2);
              return Reply.accepted("sku", c.amount);
            })
        .onGet(
            "carousel",
            c ->
                Reply.page(
                    c.redis.lrange(c.toKey("history"), 0, 2).stream()
                        .map(Document::parseJson)
                        .toList()))
        .verifyWith(
            "visit:1|visit:2|visit:3|visit:4|carousel", t -> t.redis.llen(t.toKey("history")) == 3);
  }

  private static void addStockBadge(Catalog catalog) {
    catalog
        .addFlow(
            "stockbadge",
            "A five-second badge caches another service, and checkout uses the source")
        .onGet(
            "badge",
            c ->
                Reply.ok(
                    Document.parseJson(
                        c.getCached(
                            "badge",
                            5,
                            () ->
                                Document.of(
                                        "inStock", c.fetchDocument("stock").getLong("units") > 0)
                                    .toJson()))))
        .onPost(
            "checkout",
            c ->
                Reply.created(
                    c.fetchDocument("deduct").set("orderId", UUID.randomUUID().toString())))
        .inService(Service.INVENTORY)
        .addEntity("stock", "units bigint default 1")
        .onPost(
            "deduct",
            c -> {
              c.require(
                  c.update(
                          "update @stock set units = units - 1, updated_at = now() where id = :id and units > 0")
                      == 1,
                  410,
                  "sold_out");
              return Reply.ok("reserved", 1);
            })
        .verifyWith(
            "badge|checkout+20|checkout+20",
            t -> t.countOk("checkout") == 1 && t.selectRow("stock").getLong("units") == 0);
  }

  private static void addTranslation(Catalog catalog) {
    catalog
        .addFlow("translation", "Cache fills and write-through edits share a row lock")
        .addEntity("phrase", "wording text default 'Basket'")
        .onTransaction(
            "edit",
            c -> {
              c.lockRow("phrase");
              var phrase =
                  c.queryDocument(
                      "update @phrase set wording = ?, updated_at = now() where id = :id returning wording",
                      "Cart " + c.amount);
              c.simulateWork();
              return Reply.ok(c.saveDocument("cache", phrase));
            })
        .onGet(
            "label",
            c -> {
              if (c.loadDocument("cache").isEmpty()) {
                c.runTransaction(
                    () ->
                        c.saveDocument(
                            "cache",
                            Document.of("wording", c.lockRow("phrase").getString("wording"))));
              }
              return Reply.ok(c.loadDocument("cache"));
            })
        .verifyWith(
            "label|edit:1|edit:2",
            t ->
                t.loadDocument("cache")
                    .getString("wording")
                    .equals(t.selectRow("phrase").getString("wording")));
  }
}
