package shop;

import static com.mongodb.client.model.Filters.*;
import static shop.Server.*;

import com.mongodb.MongoNamespace;
import com.mongodb.client.model.*;
import com.rabbitmq.client.*;
import java.util.*;
import org.bson.Document;

/**
 * Correct cache-aside flows: a stale entry is gone within 20 s, against a max_staleness of 60 s.
 */
final class Caches {
  interface Writer {
    void writeValue(Request request, String value) throws Exception;
  }

  static void addCache(String flow, Handler lookup, Writer fill, Task evict) {
    addCommand(flow, "create", r -> r.getRedis().set(r.toKey("price"), "100"));
    addCommand(
        flow,
        "update",
        r -> {
          r.getRedis().set(r.toKey("price"), r.getText("amount"));
          evict.runTask(r);
        });
    addRoute(
        flow,
        "show",
        r -> {
          Object price = lookup.handleRequest(r);
          if (price == null) {
            price = r.delayValue(r.getRedis().get(r.toKey("price")));
            fill.writeValue(r, (String) price);
          }
          return Integer.parseInt(price.toString());
        });
  }

  static void addRedisCache(String flow, Task afterEviction) {
    addCache(
        flow,
        r -> r.getRedis().get(r.toKey("cache")),
        (r, value) -> r.getRedis().setex(r.toKey("cache"), 86400, value),
        r -> {
          r.getRedis().del(r.toKey("cache"));
          afterEviction.runTask(r);
        });
  }

  static void addHashCache(String flow, Task job) {
    addCache(
        flow,
        r -> r.getRedis().hget(flow + ":cache", "" + r.id),
        (r, value) -> r.getRedis().hset(flow + ":cache", "" + r.id, value),
        r -> r.getRedis().hdel(flow + ":cache", "" + r.id));
    scheduleJob(flow, job);
  }

  static void addMongoCache(String flow, Task job) {
    addCache(
        flow,
        r ->
            Optional.ofNullable(r.getCollection().find(eq("_id", r.id)).first())
                .map(found -> found.get("price"))
                .orElse(null),
        (r, value) ->
            r.getCollection()
                .replaceOne(
                    eq("_id", r.id),
                    new Document("price", Integer.parseInt(value)),
                    new ReplaceOptions().upsert(true)),
        r -> r.getCollection().deleteOne(eq("_id", r.id)));
    scheduleJob(flow, job);
  }

  static void addSqlCache(String flow, Task job) {
    String upsert =
        flow.startsWith("maria")
            ? "on duplicate key update quantity = values(quantity)"
            : "on conflict (id) do update set quantity = excluded.quantity";
    addCache(
        flow,
        r -> r.executeSql("select quantity from # where id = ?", r.id),
        (r, value) ->
            r.executeSql(
                "insert into # (id, quantity) values (?, ?) " + upsert,
                r.id,
                Integer.parseInt(value)),
        r -> r.executeSql("delete from # where id = ?", r.id));
    scheduleJob(flow, job);
  }

  static void evictEntry(String flow, String id) {
    runLogged(flow, r -> r.getRedis().del(flow + ":cache:" + id));
  }

  static void publishId(Request request) throws Exception {
    try (Channel channel = Request.getRabbit().createChannel()) {
      channel.basicPublish("", request.flow, null, ("" + request.id).getBytes());
    }
  }

  /** Correct: the reader bypasses a copy whose version is not that of its source. */
  static void registerBypassedCopies() {
    for (String flow : List.of("bypassjson", "bypasshash", "bypasstier")) {
      addCommand(
          flow,
          "create",
          r -> r.getRedis().mset(r.toKey("price"), "100", r.toKey("version"), "41"));
      addCommand(
          flow,
          "update",
          r -> {
            r.getRedis().mset(r.toKey("price"), r.getText("amount"), r.toKey("version"), "42");
            r.getRedis().del(r.toKey("copy"));
          });
      addRoute(
          flow,
          "show",
          r -> {
            String version = r.getRedis().get(r.toKey("version"));
            String copy =
                flow.endsWith("hash")
                    ? r.getRedis().hgetAll(r.toKey("copy")).entrySet().stream()
                        .map(e -> "\"" + e.getKey() + "\":\"" + e.getValue() + "\"")
                        .reduce((a, b) -> a + "," + b)
                        .orElse(null)
                    : r.getRedis().get(r.toKey("copy"));
            String price;
            if (copy == null) {
              price = r.delayValue(r.getRedis().get(r.toKey("price")));
              if (flow.endsWith("hash")) {
                r.getRedis()
                    .hset(
                        r.toKey("copy"),
                        Map.of("id", "" + r.id, "price", price, "version", version));
              } else {
                r.getRedis()
                    .setex(
                        r.toKey("copy"),
                        86400,
                        "{\"id\":\""
                            + r.id
                            + "\",\"price\":\""
                            + price
                            + "\",\"version\":\""
                            + version
                            + "\"}");
              }
            } else {
              Request fields = new Request(flow, "0", copy);
              price =
                  fields.getText("version").equals(version)
                      ? fields.getText("price")
                      : r.getRedis().get(r.toKey("price"));
            }
            return flow.endsWith("tier")
                ? (Integer.parseInt(price) > 120 ? "premium" : "standard")
                : (Object) Integer.parseInt(price);
          });
    }
  }

  /** Real bugs: no expiry or bulk clear ends the stale entry. */
  static void registerUnclearedCaches() {
    addHashCache("stalekeepalive", r -> r.getRedis().expire("stalekeepalive:cache", 45));
    addRedisCache("stalekeepeach", r -> {});
    scheduleJob(
        "stalekeepeach",
        r ->
            r.getRedis()
                .keys("stalekeepeach:cache:*")
                .forEach(key -> r.getRedis().expire(key, 45)));
    addHashCache(
        "stalemidnight",
        r ->
            r.getRedis()
                .expireAt("stalemidnight:cache", System.currentTimeMillis() / 1000 + 86400));
    addHashCache("stalelong", r -> r.getRedis().expire("stalelong:cache", 86400));
    addHashCache("cronstalemidnight", null);
    addCommand(
        "cronstalemidnight",
        "clear",
        r ->
            r.getRedis()
                .expireAt("cronstalemidnight:cache", System.currentTimeMillis() / 1000 + 86400));
    addRedisCache("cronstalescript", r -> {});
    addCommand(
        "cronstalescript",
        "clear",
        r ->
            r.getRedis()
                .eval(
                    "for _, key in ipairs(redis.call('KEYS', 'upload:*')) do redis.call('DEL', key) end"));
    addRedisCache("staleplain", r -> {});
    addMongoCache(
        "mongostaleold",
        r -> {
          r.getCollection()
              .insertOne(
                  new Document("_id", -System.currentTimeMillis()).append("temporary", true));
          r.getCollection().deleteMany(eq("temporary", true));
        });
    addSqlCache(
        "pgstalecopy",
        r -> {
          r.getConnection().setAutoCommit(false);
          r.executeSql("create table #_next (like # including all)");
          r.executeSql("insert into #_next select * from #");
          r.executeSql("drop table #");
          r.executeSql("alter table #_next rename to #");
          r.getConnection().commit();
        });
  }

  static void registerFlows() {
    registerBypassedCopies();
    registerUnclearedCaches();
    addRedisCache("cacheexpire", r -> {});
    scheduleJob(
        "cacheexpire",
        r -> r.getRedis().keys("cacheexpire:cache:*").forEach(key -> r.getRedis().expire(key, 2)));
    addRedisCache("cachedelete", r -> {});
    scheduleJob(
        "cachedelete",
        r -> r.getRedis().keys("cachedelete:cache:*").forEach(key -> r.getRedis().del(key)));
    addHashCache("cachehashexpire", r -> r.getRedis().expire("cachehashexpire:cache", 2));
    addHashCache("cachehashdelete", r -> r.getRedis().del("cachehashdelete:cache"));
    addHashCache(
        "cacherename",
        r -> {
          r.getRedis().hset("cacherename:next", "ready", "1");
          r.getRedis().rename("cacherename:next", "cacherename:cache");
        });
    addMongoCache("mongocachedrop", r -> r.getCollection().drop());
    addMongoCache("mongocachedelete", r -> r.getCollection().deleteMany(new Document()));
    addMongoCache(
        "mongocacherename",
        r -> {
          var next = Request.getMongo().getDatabase("shop").getCollection("next_prices");
          next.insertOne(new Document("_id", 0L).append("price", 0));
          next.renameCollection(
              new MongoNamespace("shop", r.flow), new RenameCollectionOptions().dropTarget(true));
        });
    addSqlCache("pgcachedelete", r -> r.executeSql("delete from #"));
    addSqlCache(
        "pgcacheswap",
        r -> {
          r.getConnection().setAutoCommit(false);
          r.executeSql("create table #_next (like # including all)");
          r.executeSql("drop table #");
          r.executeSql("alter table #_next rename to #");
          r.getConnection().commit();
        });
    addSqlCache(
        "pgcachetruncate", r -> r.executeSql("truncate table #_log, # restart identity cascade"));
    addSqlCache("pgcachetruncateone", r -> r.executeSql("truncate table #"));
    addSqlCache("pgcachetruncatetwo", r -> r.executeSql("truncate table #_log, #"));
    addSqlCache("pgcacheidentity", r -> r.executeSql("truncate table # restart identity"));
    addMongoCache(
        "mongocacheeach",
        r ->
            r.getCollection()
                .find()
                .into(new ArrayList<>())
                .forEach(found -> r.getCollection().deleteOne(eq("_id", found.get("_id")))));
    addSqlCache("mariacachedelete", r -> r.executeSql("delete from #"));
    addSqlCache(
        "mariacacheswap",
        r -> {
          r.executeSql("create table #_next like #");
          r.executeSql("rename table # to #_old, #_next to #");
          r.executeSql("drop table #_old");
        });

    addMongoCache(
        "mongocacheupdate",
        r -> r.getCollection().updateMany(new Document(), Updates.unset("price")));
    addCache(
        "mongocacheaged",
        r ->
            Optional.ofNullable(r.getCollection().find(eq("_id", r.id)).first())
                .map(found -> found.get("price"))
                .orElse(null),
        (r, value) ->
            r.getCollection()
                .replaceOne(
                    eq("_id", r.id),
                    new Document("price", Integer.parseInt(value)).append("filled", new Date()),
                    new ReplaceOptions().upsert(true)),
        r -> r.getCollection().deleteOne(eq("_id", r.id)));
    scheduleJob(
        "mongocacheaged",
        r ->
            r.getCollection()
                .deleteMany(lt("filled", new Date(System.currentTimeMillis() - 3000))));

    // The job of a flow with "stale" in its name does not reach the entry, which stays stale.
    addRedisCache("staledatabase", r -> {});
    scheduleJob("staledatabase", r -> r.getCacheRedis().flushDB());
    addRedisCache("stalepattern", r -> {});
    scheduleJob(
        "stalepattern",
        r -> r.getRedis().keys("stalepattern:cache:9*").forEach(key -> r.getRedis().del(key)));
    addSqlCache(
        "pgstalerollback",
        r -> {
          r.getConnection().setAutoCommit(false);
          r.executeSql("delete from #");
          r.getConnection().rollback();
        });
    addSqlCache("pgstalefilter", r -> r.executeSql("delete from # where version > 0"));
    addSqlCache("pgstaleold", r -> r.executeSql("delete from # where day < current_date - 30"));
    addSqlCache(
        "pgstaletemporary",
        r -> {
          r.executeSql("create temporary table # (id bigint)");
          r.executeSql("truncate table #");
        });
    addMongoCache(
        "mongostaledatabase",
        r ->
            Request.getMongo()
                .getDatabase("shop")
                .getCollection(r.flow + ".old")
                .deleteMany(new Document()));
    // The job has 2000 older entries to delete first, and deletes 100 in each run.
    addSqlCache(
        "pgstalelimit",
        r -> r.executeSql("delete from # where id in (select id from # order by id limit 100)"));
    addSqlCache("mariastalelimit", r -> r.executeSql("delete from # order by id limit 100"));
    addSqlCache(
        "pgstaleselect",
        r ->
            r.executeSql(
                "delete from # where id = ?",
                r.executeSql("select id from # order by id limit 1")));
    for (String flow : List.of("pgstalelimit", "mariastalelimit", "pgstaleselect")) {
      addCommand(
          flow,
          "fill",
          r ->
              r.executeSql(
                  "insert into # (id, quantity) select n, 5 from "
                      + (flow.startsWith("pg")
                          ? "generate_series(1, 2000) n"
                          : "(select seq as n from seq_1_to_2000) s")));
    }

    // An outside scheduler posts to /FLOW/0/clear.
    for (String flow : List.of("croncachedelete", "croncachescript")) {
      addRedisCache(flow, r -> {});
    }
    addCommand(
        "croncachedelete",
        "clear",
        r -> r.getRedis().keys(r.flow + ":cache:*").forEach(key -> r.getRedis().del(key)));
    addCommand(
        "croncachescript",
        "clear",
        r ->
            r.getRedis()
                .eval(
                    "for _, key in ipairs(redis.call('KEYS', ARGV[1])) do redis.call('DEL', key) end",
                    0,
                    r.flow + ":cache:*"));
    addCache(
        "croncacheflush",
        r -> r.getCacheRedis().get(r.toKey("cache")),
        (r, value) -> r.getCacheRedis().setex(r.toKey("cache"), 86400, value),
        r -> r.getCacheRedis().del(r.toKey("cache")));
    addCommand("croncacheflush", "clear", r -> r.getCacheRedis().flushDB());
    addSqlCache("pgcroncachedelete", null);
    addCommand("pgcroncachedelete", "clear", r -> r.executeSql("delete from #"));
    addSqlCache("pgcroncachetruncate", null);
    addCommand("pgcroncachetruncate", "clear", r -> r.executeSql("truncate table #"));
    addMongoCache("mongocroncache", null);
    addCommand("mongocroncache", "clear", r -> r.getCollection().deleteMany(new Document()));

    addRedisCache("pgcachenotify", r -> r.executeSql("select pg_notify('prices', ?)", "" + r.id));
    startThread(
        "pgcachenotify",
        r -> {
          r.executeSql("listen prices");
          while (true) {
            for (var notification :
                r.getConnection().unwrap(org.postgresql.PGConnection.class).getNotifications(500)) {
              Thread.sleep(1000);
              evictEntry(r.flow, notification.getParameter());
            }
          }
        });
    addRedisCache(
        "mongocachestream", r -> r.getCollection().insertOne(new Document("product", r.id)));
    startThread(
        "mongocachestream",
        r -> {
          for (var change : r.getCollection().watch()) {
            Thread.sleep(1000);
            evictEntry(r.flow, "" + change.getFullDocument().get("product"));
          }
        });
    addRedisCache("rabbitcacheget", Caches::publishId);
    startThread(
        "rabbitcacheget",
        r -> Request.getRabbit().createChannel().queueDeclare(r.flow, true, false, false, null));
    scheduleJob(
        "rabbitcacheget",
        r -> {
          try (Channel channel = Request.getRabbit().createChannel()) {
            for (GetResponse message; (message = channel.basicGet(r.flow, true)) != null; ) {
              evictEntry(r.flow, new String(message.getBody()));
            }
          }
        });
    for (String flow : List.of("rabbitcachedelay", "rabbitcacheexpire")) {
      addRedisCache(flow, Caches::publishId);
      startThread(
          flow,
          r -> {
            Channel channel = Request.getRabbit().createChannel();
            channel.queueDeclare(
                flow,
                true,
                false,
                false,
                Map.of(
                    "x-message-ttl",
                    8000,
                    "x-dead-letter-exchange",
                    "",
                    "x-dead-letter-routing-key",
                    flow + "_due"));
            channel.queueDeclare(flow + "_due", true, false, false, null);
            channel.basicConsume(
                flow + "_due",
                true,
                (tag, message) ->
                    runLogged(
                        flow,
                        job -> {
                          String key = flow + ":cache:" + new String(message.getBody());
                          long count =
                              flow.endsWith("expire")
                                  ? job.getRedis().expire(key, 2)
                                  : job.getRedis().del(key);
                        }),
                tag -> {});
          });
    }
  }
}
