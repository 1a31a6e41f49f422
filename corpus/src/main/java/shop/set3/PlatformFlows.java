package shop.set3;

import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import redis.clients.jedis.params.SetParams;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct caches, limiters, sessions and other shared infrastructure. */
final class PlatformFlows {
  private PlatformFlows() {}

  static void registerFlows(Catalog catalog) {
    addMenuCache(catalog);
    addGenerationCache(catalog);
    addLeaseCache(catalog);
    addStaleRefresh(catalog);
    addSlidingLog(catalog);
    addExportSlots(catalog);
    addSessionRenewal(catalog);
    addSessionDelta(catalog);
    addMagicLink(catalog);
    addKeyRotation(catalog);
    addPinAttempts(catalog);
    addFlagPublish(catalog);
    addCacheMetrics(catalog);
    addTerminalRoster(catalog);
    addSchedulerLease(catalog);
    addAuditChain(catalog);
    addSearchIndexer(catalog);
    addCarrierBreaker(catalog);
    addIdBlocks(catalog);
    addRegistration(catalog);
  }

  private static void addMenuCache(Catalog catalog) {
    catalog
        .addFlow("menucache", "Concurrent misses render the same menu with different timestamps")
        .seedTable("menus", "title text default 'Outdoor'")
        .onGet(
            "menu",
            c ->
                Reply.ok(
                    Document.parseJson(
                        c.getCached(
                            "rendered",
                            600,
                            () ->
                                c.selectRow("menus")
                                    .set("renderedAt", System.currentTimeMillis())
                                    .toJson()))))
        .verifyWith(
            "menu | menu | menu",
            t -> t.getValues("menu", "title").stream().allMatch("Outdoor"::equals));
  }

  private static void addGenerationCache(Catalog catalog) {
    catalog
        .addFlow("generationcache", "Writers increment a generation that is part of the cache key")
        .seedTable("products", "price bigint default 900")
        .onGet(
            "price",
            c ->
                Reply.ok(
                    "price",
                    c.getCached(
                        "v" + c.getLong("generation"),
                        600,
                        () -> c.selectLong("products", "price"))))
        .inService(Service.INVENTORY)
        .onCommand(
            "reprice",
            c -> {
              c.update("update @products set price = :amount where id = :id");
              c.incrementBy("generation", 1);
            })
        .verifyWith(
            "price | reprice:1100+20", t -> t.getValues("price", "price").get(1).equals("1100"));
  }

  private static void addLeaseCache(Catalog catalog) {
    catalog
        .addFlow("leasecache", "A cache fill needs a lease, which invalidation deletes")
        .seedTable("rates", "cents bigint default 490")
        .onGet(
            "rate",
            c -> {
              String cached = c.getString("rate");
              if (cached != null && !cached.startsWith("lease-")) {
                return Reply.ok("cents", Long.parseLong(cached));
              }
              String lease = "lease-" + UUID.randomUUID();
              boolean leased = c.setIfAbsent("rate", lease, 30);
              long cents = c.selectLong("rates", "cents");
              c.simulateWork();
              if (leased) {
                c.evalScript(
                    "if redis.call('get', KEYS[1]) == ARGV[1] then redis.call('setex', KEYS[1], 3600, ARGV[2]) return 1 end return 0",
                    "rate",
                    lease,
                    cents);
              }
              return Reply.ok("cents", cents);
            })
        .inService(Service.ORDERS)
        .onCommand(
            "change",
            c -> {
              c.update("update @rates set cents = :amount where id = :id");
              c.redis.del(c.toKey("rate"));
            })
        .verifyWith("rate | change:590+20", t -> t.getValues("rate", "cents").get(1).equals("590"));
  }

  private static void addStaleRefresh(Catalog catalog) {
    catalog
        .addFlow(
            "stalerefresh",
            "One request refreshes an expired page while the others serve the previous copy")
        .addTable("pages", "body text")
        .onCommand(
            "create",
            c -> {
              c.update("insert into @pages values (:id, 'Spring sale')");
              c.setValue("body", "Winter sale");
            })
        .onGet(
            "landing",
            c -> {
              if (c.setIfAbsent("fresh", "1", 300)) {
                String body = c.queryString("select body from @pages where id = :id");
                c.simulateWork();
                c.setValue("body", body);
              }
              return c.getString("body");
            })
        .verifyWith("landing | landing | landing", t -> t.getString("body").equals("Spring sale"));
  }

  private static void addSlidingLog(Catalog catalog) {
    catalog
        .addFlow("slidinglog", "MULTI trims, appends to and counts a request log")
        .onPost(
            "call",
            c -> {
              long now = System.currentTimeMillis();
              String key = c.toKey("requests");
              try (var multi = c.redis.multi()) {
                multi.zremrangeByScore(key, 0, now - 3_600_000.0);
                multi.zadd(key, now, UUID.randomUUID().toString());
                var count = multi.zcard(key);
                multi.expire(key, 3600);
                multi.exec();
                c.requireQuota(count.get() <= 2);
                return Reply.ok("remaining", 2 - count.get());
              }
            })
        .onGet("usage", c -> c.redis.zcard(c.toKey("requests")))
        .verifyWith("call | call | call | call", t -> t.countOk("call") == 2);
  }

  private static void addExportSlots(Catalog catalog) {
    catalog
        .addFlow(
            "exportslots", "A counter limits concurrent exports and is decremented on every path")
        .addRecordTable("exports")
        .onPost(
            "export",
            c -> {
              long activeCount = c.incrementBy("active", 1);
              try {
                c.requireQuota(activeCount <= 1);
                c.simulateWork();
                return Reply.created("exportId", c.insertRecord("exports", "csv", 1));
              } finally {
                c.incrementBy("active", -1);
              }
            })
        .showKeys("active")
        .verifyWith(
            "export | export | export | view+20",
            t -> t.getLong("active") == 0 && t.countRows("exports") == t.countOk("export"));
  }

  private static void addSessionRenewal(Catalog catalog) {
    catalog
        .addFlow("sessionrenewal", "SET XX renews a session without recreating it after logout")
        .addDocument("session", "role", "customer")
        .onPost(
            "browse",
            c -> {
              Document session = c.loadDocument("session");
              c.require(!session.isEmpty(), 401, "signed_out");
              c.simulateWork();
              c.redis.set(
                  c.toKey("session"),
                  session.set("lastAccess", System.currentTimeMillis()).toJson(),
                  SetParams.setParams().xx().ex(1800));
              return Reply.ok("role", session.get("role"));
            })
        .onCommand("logout", c -> c.redis.del(c.toKey("session")))
        .verifyWith(
            "browse | browse; browse | logout+20; browse", t -> t.getString("session") == null);
  }

  private static void addSessionDelta(Catalog catalog) {
    catalog
        .addFlow(
            "sessiondelta",
            "Each request writes only its changed session attribute and the access time")
        .onCommand("create", c -> c.redis.hset(c.toKey("session"), "principal", c.user))
        .onPost(
            "dismiss",
            c -> {
              var session = new TreeMap<>(c.redis.hgetAll(c.toKey("session")));
              c.require(session.containsKey("principal"), 401, "signed_out");
              c.simulateWork();
              var delta =
                  new TreeMap<>(
                      Map.of(
                          "banner-" + c.amount,
                          "dismissed",
                          "lastAccessedTime",
                          Long.toString(System.currentTimeMillis())));
              c.redis.hset(c.toKey("session"), delta);
              c.redis.expire(c.toKey("session"), 1800);
              session.putAll(delta);
              return Reply.ok(session);
            })
        .showHash("session")
        .verifyWith("dismiss:1 | dismiss:2", t -> t.redis.hlen(t.toKey("session")) == 4);
  }

  private static void addMagicLink(Catalog catalog) {
    catalog
        .addFlow("magiclink", "A login link is read first, and the result of DEL consumes it")
        .seedKey("link", "customer-17")
        .addRecordTable("logins")
        .onPost(
            "login",
            c -> {
              String account = c.getString("link");
              c.require(account != null, 410, "link_expired");
              c.simulateWork();
              c.require(c.redis.del(c.toKey("link")) == 1, 401, "link_used");
              return Reply.created("sessionId", c.insertRecord("logins", account, 1));
            })
        .verifyWith("login | login; login", t -> t.countRows("logins") == 1);
  }

  private static void addKeyRotation(Catalog catalog) {
    catalog
        .addFlow(
            "keyrotation",
            "A signing key is rotated by compare-and-set, and every caller reads the result")
        .seedTable("keys", "key_id text default 'initial', expired boolean default true")
        .onPost(
            "sign",
            c -> {
              Document key = c.selectRow("keys");
              if (key.get("expired").equals(true)) {
                c.simulateWork();
                c.update(
                    "update @keys set key_id = ?, expired = false where id = :id and key_id = ?",
                    UUID.randomUUID().toString(),
                    key.get("key_id"));
                key = c.selectRow("keys");
              }
              return Reply.ok("keyId", key.get("key_id"));
            })
        .showRows("select key_id from @keys where id = :id")
        .verifyWith("sign | sign | sign", t -> t.countDistinct("sign", "keyId") == 1);
  }

  private static void addPinAttempts(Catalog catalog) {
    catalog
        .addFlow(
            "pinattempts",
            "An attempt is counted before the PIN is compared, and locking is idempotent")
        .addEntity("cards", "status text default 'active', pin bigint default 4821")
        .onPost(
            "verify",
            c -> {
              if (c.incrementBy("attempts", 1) > 2) {
                c.update("update @cards set status = 'locked', updated_at = now() where id = :id");
                throw new Context.RejectedException(423, "locked");
              }
              return Reply.ok("valid", c.selectLong("cards", "pin") == c.amount);
            })
        .verifyWith(
            "verify:1111 | verify:2222 | verify:3333 | verify:4444",
            t -> t.countOk("verify") == 2 && t.selectStatus("cards").equals("locked"));
  }

  private static void addFlagPublish(Catalog catalog) {
    catalog
        .addFlow(
            "flagpublish", "A script publishes a feature flag only if its SQL revision is newer")
        .seedTable("flags", "percentage bigint default 0, revision bigint default 0")
        .showHash("flag")
        .inService(Service.ORDERS)
        .onPost(
            "rollout",
            c -> {
              Document flag =
                  c.queryDocument(
                      "update @flags set percentage = :amount, revision = revision + 1 where id = :id returning *");
              c.simulateWork();
              c.evalScript(
                  "if tonumber(redis.call('hget', KEYS[1], 'revision') or 0) < tonumber(ARGV[1]) then redis.call('hset', KEYS[1], 'revision', ARGV[1], 'percentage', ARGV[2]) end return 0",
                  "flag",
                  flag.get("revision"),
                  c.amount);
              return Reply.ok(flag);
            })
        .verifyWith(
            "rollout:10 | rollout:50 | details",
            t -> t.getField("flag", "percentage") == t.selectLong("flags", "percentage"));
  }

  private static void addCacheMetrics(Catalog catalog) {
    catalog
        .addFlow(
            "cachemetrics", "A cache counts its hits and misses in a pipeline, for a dashboard")
        .seedTable("translations", "label text default 'Warenkorb'")
        .onGet(
            "label",
            c -> {
              String label = c.getString("label");
              String outcome = label == null ? "misses" : "hits";
              if (label == null) {
                label = c.queryString("select label from @translations where id = :id");
                c.simulateWork();
                c.redis.setex(c.toKey("label"), 900, label);
              }
              try (var pipeline = c.redis.pipelined()) {
                pipeline.hincrBy(c.toKey("metrics"), outcome, 1);
                pipeline.hincrBy(c.toKey("metrics"), "requests", 1);
              }
              return label;
            })
        .showHash("metrics")
        .verifyWith(
            "label | label | details",
            t ->
                t.getField("metrics", "hits") + t.getField("metrics", "misses")
                    == t.countOk("label"));
  }

  private static void addTerminalRoster(Catalog catalog) {
    catalog
        .addFlow(
            "terminalroster",
            "Heartbeats and eviction by score maintain the set of online terminals")
        .onCommand("create", c -> c.redis.zadd(c.toKey("online"), 1, "terminal-1"))
        .onCommand(
            "heartbeat",
            c ->
                c.redis.zadd(c.toKey("online"), System.currentTimeMillis(), "terminal-" + c.amount))
        .onPost(
            "evict",
            c ->
                c.redis.zremrangeByScore(
                    c.toKey("online"), 0, System.currentTimeMillis() - 600_000.0))
        .onGet("online", c -> c.redis.zrange(c.toKey("online"), 0, -1))
        .verifyWith(
            "heartbeat:1 | evict | heartbeat:2 | online",
            t -> t.redis.zcard(t.toKey("online")) == 2);
  }

  private static void addSchedulerLease(Catalog catalog) {
    catalog
        .addFlow("schedulerlease", "A SQL lease lets one instance run the hourly sitemap task")
        .seedTable("leases", "locked_by text, locked_until timestamptz default '2020-01-01'")
        .addRecordTable("runs")
        .onPost(
            "trigger",
            c -> {
              if (c.update(
                      "update @leases set locked_by = :user, locked_until = now() + interval '1 hour' where id = :id and locked_until < now()")
                  == 0) {
                return Reply.ok("skipped", true);
              }
              c.simulateWork();
              return Reply.created("runId", c.insertRecord("runs", "sitemap", 1));
            })
        .verifyWith("trigger | trigger | trigger", t -> t.countRows("runs") == 1);
  }

  private static void addAuditChain(Catalog catalog) {
    catalog
        .addFlow("auditchain", "An advisory lock serializes appends to a hash-chained audit log")
        .addChildTable("entries", "actor text, previous_hash text, hash text")
        .onTransaction(
            "append",
            c -> {
              c.queryString("select pg_advisory_xact_lock(:id)");
              String previous =
                  c.queryDocument(
                          "select hash from @entries where parent_id = :id order by id desc limit 1")
                      .getString("hash");
              c.simulateWork();
              return Reply.created(
                  c.queryDocument(
                      "insert into @entries (parent_id, actor, previous_hash, hash) values (:id, :user, ?, md5(?)) returning hash",
                      previous,
                      previous + c.user));
            })
        .showQuery("trail", "select * from @entries where parent_id = :id order by id")
        .verifyWith(
            "append | append | append | trail",
            t ->
                t.queryLong(
                        "select count(distinct previous_hash) from @entries where parent_id = :id")
                    == 3);
  }

  private static void addSearchIndexer(Catalog catalog) {
    catalog
        .addFlow(
            "searchindexer", "A single consumer reloads each changed product into the search index")
        .seedTable("products", "title text default 'Tent'")
        .onCommand(
            "rename",
            c -> {
              c.update("update @products set title = ? where id = :id", "Tent for " + c.amount);
              c.enqueueMessage();
            })
        .showDocument("index")
        .inService(Service.INVENTORY)
        .addConsumer(
            c -> {
              Document product = c.selectRow("products");
              c.simulateWork();
              c.saveDocument("index", product);
            })
        .verifyWith(
            "rename:2 | rename:3 | rename:4+250 | rename:5+500 | index+300",
            t ->
                t.loadDocument("index")
                    .getString("title")
                    .equals(t.selectRow("products").get("title")));
  }

  private static void addCarrierBreaker(Catalog catalog) {
    catalog
        .addFlow(
            "carrierbreaker", "Every failure at or above the threshold opens the circuit breaker")
        .onCommand(
            "failure",
            c -> {
              if (c.incrementBy("failures", 1) >= 2 && c.getString("open") == null) {
                c.simulateWork();
                c.redis.setex(c.toKey("open"), 120, Instant.now().toString());
              }
            })
        .onGet(
            "quote",
            c -> Reply.ok("source", c.redis.exists(c.toKey("open")) ? "flat_rate" : "carrier"))
        .verifyWith(
            "failure; failure | failure | quote",
            t -> t.getLong("failures") == 3 && t.getString("open") != null);
  }

  private static void addIdBlocks(Catalog catalog) {
    catalog
        .addFlow("idblocks", "Instances allocate identifier blocks in a compare-and-set loop")
        .seedTable("sequences", "next_value bigint default 1000")
        .onPost(
            "allocate",
            c -> {
              while (true) {
                long first = c.selectLong("sequences", "next_value");
                c.simulateWork();
                if (c.update(
                        "update @sequences set next_value = ? where id = :id and next_value = ?",
                        first + 50,
                        first)
                    == 1) {
                  return Reply.ok("first", first, "last", first + 49);
                }
              }
            })
        .showRows("select next_value from @sequences where id = :id")
        .verifyWith(
            "allocate | allocate | allocate", t -> t.countDistinct("allocate", "first") == 3);
  }

  private static void addRegistration(Catalog catalog) {
    catalog
        .addFlow(
            "registration",
            "A unique constraint backs the availability check, and every attempt is logged")
        .addRecordTable("accounts", "unique (parent_id, kind)")
        .addRecordTable("attempts")
        .onPost(
            "register",
            c -> {
              if (c.countRows("accounts") > 0) {
                c.insertRecord("attempts", "email_taken", 0);
                throw new Context.RejectedException(422, "email_taken");
              }
              c.simulateWork();
              String accountId = c.insertRecord("accounts", "customer" + c.id + "@example.com", 0);
              c.insertRecord("attempts", accountId == null ? "conflict" : "registered", 0);
              c.require(accountId != null, "conflict");
              return Reply.created("accountId", accountId);
            })
        .verifyWith(
            "register | register; register",
            t -> t.countRows("accounts") == 1 && t.countRows("attempts") == 3);
  }
}
