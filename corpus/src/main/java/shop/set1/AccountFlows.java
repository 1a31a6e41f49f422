package shop.set1;

import java.sql.SQLException;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;
import shop.Catalog;

/** Correct sessions, limiters, carts and profiles. */
final class AccountFlows {
  private AccountFlows() {}

  static void registerFlows(Catalog catalog) {
    addFixedWindow(catalog);
    addTokenBucket(catalog);
    addSlidingWindow(catalog);
    addExportSlots(catalog);
    addLockout(catalog);
    addSessionTouch(catalog);
    addSessionSave(catalog);
    addMagicLink(catalog);
    addExperiment(catalog);
    addCartHash(catalog);
    addCartWatch(catalog);
    addWishlist(catalog);
    addPreferences(catalog);
    addAvatar(catalog);
    addSignup(catalog);
    addDefaultAddress(catalog);
    addLastLogin(catalog);
    addInbox(catalog);
    addGuestCart(catalog);
    addConsent(catalog);
  }

  private static void addFixedWindow(Catalog catalog) {
    catalog
        .addFlow("fixedwindow", "INCR decides a rate limit, and the first request sets the expiry")
        .onCommand(
            "search",
            c -> {
              long count = c.incrementBy("rate", 1);
              if (count == 1) {
                c.redis.expire(c.toKey("rate"), 300);
              }
              c.requireQuota(count <= 2);
            })
        .showKeys("rate")
        .verifyWith("search|search|search", t -> t.countOk("search") == 2);
  }

  private static void addTokenBucket(Catalog catalog) {
    catalog
        .addFlow("tokenbucket", "A script takes a token")
        .seedKey("tokens", 2)
        .onCommand(
            "request",
            c ->
                c.requireQuota(
                    c.evalScript(
                            "if tonumber(redis.call('get', KEYS[1])) > 0 then return redis.call('decr', KEYS[1]) end return -1",
                            "tokens")
                        >= 0))
        .showKeys("tokens")
        .verifyWith("request|request|request", t -> t.countOk("request") == 2);
  }

  private static void addSlidingWindow(Catalog catalog) {
    catalog
        .addFlow("slidingwindow", "MULTI trims, adds and counts attempts")
        .onCommand(
            "request",
            c -> {
              long now = System.currentTimeMillis();
              try (Jedis jedis = c.openJedis()) {
                var multi = jedis.multi();
                multi.zremrangeByScore(c.toKey("window"), 0, now - 120_000);
                multi.zadd(c.toKey("window"), now, UUID.randomUUID().toString());
                var count = multi.zcard(c.toKey("window"));
                multi.exec();
                c.requireQuota(count.get() <= 2);
              }
            })
        .onGet("usage", c -> c.redis.zcard(c.toKey("window")))
        .verifyWith("request|request|request", t -> t.countOk("request") == 2);
  }

  private static void addExportSlots(Catalog catalog) {
    catalog
        .addFlow("exportslots", "A counting semaphore limits concurrent exports")
        .onCommand(
            "export",
            c -> {
              long active = c.incrementBy("active", 1);
              try {
                c.requireQuota(active <= 1);
                c.simulateWork();
                c.incrementBy("completed", 1);
              } finally {
                c.incrementBy("active", -1);
              }
            })
        .showKeys("active", "completed")
        .verifyWith(
            "export|export|view+20",
            t -> t.getLong("active") == 0 && t.getLong("completed") == t.countOk("export"));
  }

  private static void addLockout(Catalog catalog) {
    catalog
        .addFlow("lockout", "The third failed login locks the account and queues one alert")
        .onCommand(
            "fail",
            c -> {
              if (c.incrementBy("failures", 1) == 3) {
                c.redis.setex(c.toKey("locked"), 900, "1");
                c.redis.rpush(c.toKey("alerts"), "account locked");
              }
            })
        .showKeys("locked")
        .verifyWith("fail;fail|fail|fail", t -> t.redis.llen(t.toKey("alerts")) == 1);
  }

  private static void addSessionTouch(Catalog catalog) {
    catalog
        .addFlow("sessiontouch", "EXPIRE cannot restore a deleted session")
        .seedKey("session", "customer")
        .onCommand(
            "browse",
            c -> {
              c.require(c.getString("session") != null, "logged out");
              c.simulateWork();
              c.redis.expire(c.toKey("session"), 1800);
            })
        .onCommand("logout", c -> c.redis.del(c.toKey("session")))
        .showKeys("session")
        .verifyWith("browse|logout+20", t -> t.getString("session") == null);
  }

  private static void addSessionSave(Catalog catalog) {
    catalog
        .addFlow("sessionsave", "SET XX saves only a live session")
        .seedKey("session", "locale=1")
        .onCommand(
            "save",
            c -> {
              c.require(c.getString("session") != null, "logged out");
              c.simulateWork();
              c.require(
                  c.redis.set(
                          c.toKey("session"),
                          "locale=" + c.amount,
                          SetParams.setParams().xx().ex(1800))
                      != null,
                  "logged out");
            })
        .onCommand("logout", c -> c.redis.del(c.toKey("session")))
        .showKeys("session")
        .verifyWith("save:2|logout+20", t -> t.getString("session") == null);
  }

  private static void addMagicLink(Catalog catalog) {
    catalog
        .addFlow("magiclink", "The result of DEL consumes a login link")
        .seedKey("link", "customer")
        .onCommand(
            "login",
            c -> {
              c.require(c.getString("link") != null, "expired");
              c.simulateWork();
              c.require(c.redis.del(c.toKey("link")) == 1, "expired");
              c.redis.sadd(c.toKey("devices"), c.user);
            })
        .onGet("devices", c -> c.redis.smembers(c.toKey("devices")))
        .verifyWith("login|login", t -> t.redis.scard(t.toKey("devices")) == 1);
  }

  private static void addExperiment(Catalog catalog) {
    catalog
        .addFlow("experiment", "SETNX assigns a random variant, which every request reads back")
        .onPost(
            "assign",
            c -> {
              if (c.getString("variant") == null) {
                c.simulateWork();
                c.redis.setnx(c.toKey("variant"), "v" + ThreadLocalRandom.current().nextInt(8));
              }
              return c.getString("variant");
            })
        .showKeys("variant")
        .verifyWith("assign|assign|assign", t -> t.countDistinct("assign") == 1);
  }

  private static void addCartHash(Catalog catalog) {
    catalog
        .addFlow("carthash", "HINCRBY adds to a cart, and the response shows the cart")
        .onPost(
            "add",
            c -> {
              c.redis.hincrBy(c.toKey("cart"), "sku" + c.amount, 1);
              c.redis.expire(c.toKey("cart"), 86400);
              return c.redis.hgetAll(c.toKey("cart"));
            })
        .showHash("cart")
        .verifyWith(
            "add:1|add:1|add:2",
            t -> t.getField("cart", "sku1") == 2 && t.getField("cart", "sku2") == 1);
  }

  private static void addCartWatch(Catalog catalog) {
    catalog
        .addFlow("cartwatch", "WATCH with retries protects a serialized cart")
        .seedKey("cart", "sku0")
        .onCommand(
            "add",
            c -> {
              try (Jedis jedis = c.openJedis()) {
                for (int attempt = 0; ; attempt++) {
                  c.require(attempt < 5, "conflict");
                  jedis.watch(c.toKey("cart"));
                  String cart = jedis.get(c.toKey("cart"));
                  c.simulateWork();
                  var multi = jedis.multi();
                  multi.set(c.toKey("cart"), cart + ",sku" + c.amount);
                  if (multi.exec() != null) {
                    return;
                  }
                }
              }
            })
        .showKeys("cart")
        .verifyWith("add:1|add:2", t -> t.getString("cart").split(",").length == 3);
  }

  private static void addWishlist(Catalog catalog) {
    catalog
        .addFlow("wishlist", "A redundant membership check precedes an idempotent SADD")
        .onCommand(
            "add",
            c -> {
              if (!c.redis.sismember(c.toKey("items"), "sku" + c.amount)) {
                c.simulateWork();
                c.redis.sadd(c.toKey("items"), "sku" + c.amount);
              }
            })
        .onGet("page", c -> new TreeSet<>(c.redis.smembers(c.toKey("items"))))
        .verifyWith("add:1|add:1|add:2", t -> t.redis.scard(t.toKey("items")) == 2);
  }

  private static void addPreferences(Catalog catalog) {
    catalog
        .addFlow("preferences", "Each request reads all preferences and writes only its own field")
        .onPost(
            "resize",
            c -> {
              var values = new TreeMap<>(c.redis.hgetAll(c.toKey("settings")));
              c.simulateWork();
              c.redis.hset(c.toKey("settings"), "pageSize", "" + c.amount);
              values.put("pageSize", "" + c.amount);
              return values;
            })
        .onCommand("theme", c -> c.redis.hset(c.toKey("settings"), "theme", "" + c.amount))
        .showHash("settings")
        .verifyWith(
            "resize:50|theme:2+20",
            t -> t.getField("settings", "pageSize") == 50 && t.getField("settings", "theme") == 2);
  }

  private static void addAvatar(Catalog catalog) {
    catalog
        .addFlow("avatar", "A replacement is last-writer-wins and skips an unchanged value")
        .seedTable("profiles", "image bigint default 1")
        .onCommand(
            "upload",
            c -> {
              if (c.selectLong("profiles", "image") != c.amount) {
                c.simulateWork();
                c.update("update @profiles set image = :amount where id = :id");
              }
            })
        .showRows("select image from @profiles where id = :id")
        .verifyWith(
            "upload:7|upload:8", t -> List.of(7L, 8L).contains(t.selectLong("profiles", "image")));
  }

  private static void addSignup(Catalog catalog) {
    catalog
        .addFlow("signup", "A unique index backs the availability check")
        .addChildTable("users", "name text, unique (parent_id)")
        .onCommand(
            "register",
            c -> {
              c.require(c.countRows("users") == 0, "taken");
              c.simulateWork();
              try {
                c.update("insert into @users (parent_id, name) values (:id, :user)");
              } catch (SQLException e) {
                c.require(!"23505".equals(e.getSQLState()), "taken");
                throw e;
              }
              c.redis.rpush(c.toKey("welcome"), c.user);
            })
        .showRows("select name from @users where parent_id = :id")
        .verifyWith("register|register", t -> t.redis.llen(t.toKey("welcome")) == 1);
  }

  private static void addDefaultAddress(Catalog catalog) {
    catalog
        .addFlow(
            "defaultaddress", "The customer's row lock serializes changes of the default address")
        .seedTable("customers", "name text")
        .addChildTable("addresses", "house bigint, is_default boolean")
        .onCommand(
            "add",
            c ->
                c.runTransaction(
                    () -> {
                      c.queryLong("select id from @customers where id = :id for update");
                      c.update("update @addresses set is_default = false where parent_id = :id");
                      c.simulateWork();
                      c.update(
                          "insert into @addresses (parent_id, house, is_default) values (:id, :amount, true)");
                    }))
        .showRows("select house, is_default from @addresses where parent_id = :id order by id")
        .verifyWith(
            "add:4|add:9",
            t ->
                t.queryLong("select count(*) from @addresses where parent_id = :id and is_default")
                    == 1);
  }

  private static void addLastLogin(Catalog catalog) {
    catalog
        .addFlow("lastlogin", "GREATEST keeps the latest login time")
        .seedTable("users", "last_login bigint default 0, logins int default 0")
        .onCommand(
            "login",
            c -> {
              long now = System.currentTimeMillis();
              c.selectLong("users", "last_login");
              c.simulateWork();
              c.update(
                  "update @users set last_login = greatest(last_login, ?), logins = logins + 1 where id = :id",
                  now);
            })
        .showRows("select * from @users where id = :id")
        .verifyWith("login|login", t -> t.selectLong("users", "logins") == 2);
  }

  private static void addInbox(Catalog catalog) {
    catalog
        .addFlow("inbox", "Marking as read removes only the notifications that were shown")
        .onCommand("notify", c -> c.redis.sadd(c.toKey("unread"), "n" + c.amount))
        .onPost(
            "open",
            c -> {
              var shown = new TreeSet<>(c.redis.smembers(c.toKey("unread")));
              c.simulateWork();
              for (String item : shown) {
                c.redis.smove(c.toKey("unread"), c.toKey("read"), item);
              }
              return shown;
            })
        .onGet("badge", c -> c.redis.scard(c.toKey("unread")))
        .verifyWith(
            "notify:1;open|notify:2+20|open",
            t -> t.redis.scard(t.toKey("unread")) + t.redis.scard(t.toKey("read")) == 2);
  }

  private static void addGuestCart(Catalog catalog) {
    catalog
        .addFlow("guestcart", "The request that loses SETNX deletes its provisional cart")
        .addChildTable("carts", "owner text")
        .onPost(
            "open",
            c -> {
              if (c.getString("current") == null) {
                long cart =
                    c.queryLong(
                        "insert into @carts (parent_id, owner) values (:id, :user) returning id");
                c.simulateWork();
                if (c.redis.setnx(c.toKey("current"), "" + cart) == 0) {
                  c.update("delete from @carts where id = ?", cart);
                }
              }
              return c.getString("current");
            })
        .showKeys("current")
        .verifyWith("open|open", t -> t.countRows("carts") == 1 && t.countDistinct("open") == 1);
  }

  private static void addConsent(Catalog catalog) {
    catalog
        .addFlow(
            "consent", "An idempotent opt-out logs every request with the state that it observed")
        .seedTable("subscribers", "status text default 'subscribed'")
        .addChildTable("audit", "observed text, actor text")
        .onCommand(
            "unsubscribe",
            c -> {
              String status = c.selectStatus("subscribers");
              c.simulateWork();
              c.update("update @subscribers set status = 'unsubscribed' where id = :id");
              c.update(
                  "insert into @audit (parent_id, observed, actor) values (:id, ?, :user)", status);
            })
        .showRows("select observed, actor from @audit where parent_id = :id order by id")
        .onGet("status", c -> c.selectStatus("subscribers"))
        .verifyWith(
            "unsubscribe|unsubscribe",
            t -> t.countRows("audit") == 2 && t.selectStatus("subscribers").equals("unsubscribed"));
  }
}
