package shop;

import static com.mongodb.client.model.Filters.*;
import static com.mongodb.client.model.Updates.*;
import static shop.Server.*;

import com.mongodb.client.model.*;
import com.rabbitmq.client.*;
import java.io.*;
import java.sql.*;
import java.util.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.bson.Document;

/**
 * Each flow handles one secret under a listed name. An instance without the agent stores the seeds.
 */
final class Secrets {
  interface SecretTask {
    void useSecret(Request request, String secret) throws Exception;
  }

  static String deriveSecret(Request request) {
    Random random = new SecretGenerator((request.flow + request.id).hashCode());
    StringBuilder secret = new StringBuilder("Zq7");
    while (secret.length() < 22) {
      secret.append(
          "abcdefghijkmnpqrstuvwxyzABCDEFGHJKLMNPQRSTUVWXYZ23456789".charAt(random.nextInt(56)));
    }
    return secret.toString();
  }

  /** Keeps the agent from recording the values from which a secret is derived. */
  static final class SecretGenerator extends Random {
    SecretGenerator(long seed) {
      super(seed);
    }
  }

  static void addLeak(String flow, SecretTask seed, SecretTask run) {
    addRoute(
        flow,
        "create",
        r -> {
          seed.useSecret(r, deriveSecret(r));
          return deriveSecret(r);
        });
    addCommand(flow, "run", r -> run.useSecret(r, deriveSecret(r)));
  }

  static long toRowId(Request request) {
    return Math.abs((long) request.flow.hashCode()) * 10000 + request.id;
  }

  /**
   * {@code $S} is the secret as a literal, and {@code $I} the row's id. Each {@code ?} gets the
   * secret.
   */
  static void executeStatement(Request r, String sql, String secret) throws Exception {
    try (PreparedStatement statement =
        r.getConnection()
            .prepareStatement(sql.replace("$S", secret).replace("$I", "" + toRowId(r)))) {
      for (int index = 1;
          index <= sql.chars().filter(character -> character == '?').count();
          index++) {
        statement.setString(index, secret);
      }
      if (statement.execute()) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
            rows.getString(index);
          }
        }
      }
    }
  }

  static void addSqlWrite(String flow, String sql) {
    addSqlRead(flow, "login", "'ann'", sql);
  }

  static void addSqlRead(String flow, String column, String value, String sql) {
    addLeak(
        flow,
        (r, s) ->
            executeStatement(
                r, "insert into users (id, " + column + ") values ($I, " + value + ")", s),
        (r, s) -> executeStatement(r, sql, s));
  }

  static void addWrite(String flow, SecretTask run) {
    addLeak(flow, (r, s) -> {}, run);
  }

  static void addMongoRead(String flow, SecretTask run) {
    addLeak(
        flow,
        (r, s) ->
            r.getCollection()
                .insertOne(
                    new Document("_id", r.id)
                        .append("api_key", s)
                        .append("auth", new Document("password", s))),
        run);
  }

  static void publishHeaders(Request r, Map<String, Object> headers) throws Exception {
    try (Channel channel = Request.getRabbit().createChannel()) {
      channel.basicPublish(
          "", r.flow, new AMQP.BasicProperties.Builder().headers(headers).build(), "{}".getBytes());
    }
  }

  static void registerFlows() {
    addSqlWrite("pgleakplain", "update users set password = ? where id = $I");
    addSqlWrite("pgleaktuple", "update users set (login, password) = ('bob', ?) where id = $I");
    addSqlWrite("pgleakrow", "update users set (login, password) = row('bob', ?) where id = $I");
    addSqlWrite(
        "pgleakcrypt",
        "select id from users where id = $I and password = crypt(?, gen_salt('md5'))");
    addSqlWrite(
        "pgleakverify",
        "select password = crypt(?, gen_salt('md5')) as ok from users where id = $I");
    addSqlWrite(
        "pgleakcipherkey", "update users set login = pgp_sym_encrypt('bob', ?) where id = $I");
    addSqlWrite("pgleakdollar", "update users set password = $$$S$$ where id = $I");
    addSqlWrite("pgleakescape", "update users set password = E'$S' where id = $I");
    addSqlWrite("pgleakconfig", "select set_config('app.api_key', ?, true)");
    addSqlWrite("pgleakset", "set app.api_key = '$S'");
    addSqlWrite("pgleakrole", "create role r$I with login password '$S'");
    addSqlWrite("pgleakreversed", "select id from users where ? = api_key");
    addSqlWrite("pgleakanyarray", "select id from users where ? = any(api_keys)");
    addSqlWrite("pgleakoptional", "select id from users where (?::text is null or api_key = ?)");
    addSqlWrite(
        "pgleakappend", "update users set api_keys = array_append(api_keys, ?) where id = $I");
    addSqlWrite(
        "pgleakjsonbuild",
        "update users set profile = jsonb_build_object('password', ?::text) where id = $I");
    addSqlWrite(
        "pgleakjsonset",
        "update users set profile = jsonb_set(profile, '{auth,password}', to_jsonb(?::text)) where id = $I");
    addSqlWrite("pgleakjsonarrow", "select id from users where profile->'auth'->>'api_key' = ?");
    addSqlWrite(
        "pgleakjsonsubscript",
        "update users set profile['password'] = to_jsonb(?::text) where id = $I");
    addSqlWrite("pgleakhstore", "update users set settings = hstore('password', ?) where id = $I");
    addSqlWrite(
        "pgleakvalues",
        "update users u set password = v.b from (values ($I, ?)) v(a, b) where u.id = v.a");
    addSqlWrite(
        "pgleakinsertselect",
        "insert into users (id, password) select -$I, ? where not exists (select 1 from users where id = -$I)");
    addSqlWrite(
        "pgleakmerge",
        "merge into users u using (select $I as a, ? as b) v on u.id = v.a when matched then update set password = v.b");
    addSqlWrite(
        "pgleakwith",
        "with input as (select ? as x) select id from users, input where api_key = input.x");
    addSqlWrite("pgleakjoinvalues", "select id from users join (values (?)) v(x) on api_key = x");
    addSqlWrite("pgleakintuple", "select id from users where (login, password) in (('ann', ?))");
    addSqlWrite(
        "pgleakcase",
        "update users set password = case id when $I then ? else password end where id = $I");
    addSqlWrite("pgleakdo", "do $$ begin update users set password = '$S' where id = $I; end $$");
    addSqlWrite("pgleakcomment", "select id from users /* api_key='$S' */ where id = $I");
    addSqlWrite("pgleakcast", "update users set ssn = 1, password = (?::int)::text where id = $I");
    addSqlRead(
        "pgleakjsonagg", "api_key", "?", "select json_agg(api_key) from users where id = $I");
    addSqlRead("pgleakarrayagg", "api_key", "?", "select array_agg(u) from users u where id = $I");
    addSqlRead("pgleakjsonrow", "api_key", "?", "select to_jsonb(u) from users u where id = $I");
    addSqlRead(
        "pgleakreturning",
        "api_key",
        "?",
        "delete from users where id = $I returning api_key as k");
    addSqlRead(
        "pgleaklateral",
        "api_key",
        "?",
        "select x.k from users u, lateral (select u.api_key as k) x where u.id = $I");
    addSqlRead(
        "pgleakcolumnlist", "password", "?", "select c from users as u(a, b, c) where a = $I");
    addSqlRead(
        "pgleakunnest",
        "api_keys",
        "array[?]",
        "select k from users, unnest(api_keys) k where id = $I");
    addSqlRead("pgleakarray", "api_keys", "array[?]", "select api_keys from users where id = $I");
    addSqlRead(
        "pgleakjsonread",
        "profile",
        "jsonb_build_object('password', ?::text)",
        "select profile->>'password' from users where id = $I");
    addSqlRead(
        "pgleakjsonpath",
        "profile",
        "jsonb_build_object('password', ?::text)",
        "select profile #>> '{password}' from users where id = $I");
    addSqlRead(
        "pgleakjsoneach",
        "profile",
        "jsonb_build_object('password', ?::text)",
        "select key, value from users, jsonb_each_text(profile) where id = $I");
    addSqlRead(
        "pgleakhstoreread",
        "settings",
        "hstore('password', ?)",
        "select settings from users where id = $I");
    addSqlRead(
        "pgleakxml",
        "document",
        "xmlelement(name password, ?::text)",
        "select document from users where id = $I");
    addSqlRead(
        "pgleakduplicate",
        "api_key",
        "?",
        "insert into users (id, api_key) select -id, api_key from users where id = $I");
    addSqlRead(
        "pgleakbytes", "secret", "convert_to(?, 'UTF8')", "select secret from users where id = $I");
    addWrite(
        "pgleaksetbytes",
        (r, s) ->
            r.executeSql("insert into users (id, secret) values (?, ?)", toRowId(r), s.getBytes()));
    addWrite(
        "pgleaksetarray",
        (r, s) ->
            r.executeSql(
                "insert into users (id, password) select * from unnest(?, ?)",
                new long[] {toRowId(r)},
                new String[] {s}));
    addWrite(
        "pgleakinarray",
        (r, s) ->
            r.executeSql("select id from users where api_key = any(?)", (Object) new String[] {s}));
    addWrite(
        "pgleakhstoremap",
        (r, s) ->
            r.executeSql(
                "insert into users (id, settings) values (?, ?)",
                toRowId(r),
                Map.of("password", s)));
    addWrite(
        "pgleakbatch",
        (r, s) -> {
          try (PreparedStatement statement =
              r.getConnection()
                  .prepareStatement(
                      "insert into users (id, password) values (?, ?)",
                      Statement.RETURN_GENERATED_KEYS)) {
            for (int index = 0; index < 2; index++) {
              statement.setLong(1, toRowId(r));
              statement.setCharacterStream(2, new StringReader(s));
              statement.addBatch();
            }
            statement.executeBatch();
          }
        });
    addSqlWrite("marialeakset", "replace into users set id = $I, password = ?");
    addSqlWrite("marialeakquoted", "update users set `password` = \"$S\" where id = $I");
    addSqlWrite("marialeakvariable", "set @api_key = ?");
    addSqlWrite("marialeakcipherkey", "select aes_decrypt(secret, ?) from users where id = $I");
    addSqlWrite("marialeakbinary", "select id from users where binary password = binary ?");
    addSqlWrite("marialeakstrcmp", "select id from users where strcmp(password, ?) = 0");
    addSqlWrite(
        "marialeakjson",
        "select id from users where json_contains(profile, json_quote(?), '$.api_key')");
    addSqlWrite(
        "marialeakupsert",
        "insert into users (id) values ($I) on duplicate key update password = if(password is null, ?, password)");
    addSqlWrite("marialeaksyntax", "update users set login = , password = ? where id = $I");
    addSqlRead(
        "marialeakduplicate",
        "api_key",
        "?",
        "insert into users (id, api_key) select -id, api_key from users where id = $I");
    addSqlRead(
        "marialeakconcat",
        "api_key",
        "?",
        "select group_concat(login, ':', api_key), max(api_key) from users where id = $I");

    addWrite(
        "mongoleakpush",
        (r, s) -> r.getCollection().updateOne(eq("_id", r.id), pushEach("api_keys", List.of(s))));
    addWrite(
        "mongoleakindex",
        (r, s) -> r.getCollection().updateOne(eq("_id", r.id), set("api_keys.0", s)));
    addWrite(
        "mongoleakarrayfilter",
        (r, s) ->
            r.getCollection()
                .updateOne(
                    eq("_id", r.id),
                    unset("api_keys.$[old]"),
                    new UpdateOptions().arrayFilters(List.of(eq("old", s)))));
    addWrite(
        "mongoleakbinary",
        (r, s) -> r.getCollection().insertOne(new Document("secret", s.getBytes())));
    addWrite(
        "mongoleakexpression",
        (r, s) ->
            r.getCollection().find(expr(new Document("$eq", List.of("$api_key", s)))).first());
    addWrite(
        "mongoleakmap",
        (r, s) -> r.getCollection().updateOne(eq("_id", r.id), set("api_keys.stripe", s)));
    addWrite(
        "mongoleaknestedmap",
        (r, s) -> r.getCollection().insertOne(new Document("api_keys", new Document("stripe", s))));
    addWrite(
        "mongoleakvalue",
        (r, s) -> r.getCollection().updateOne(eq("_id", r.id), set("password.value", s)));
    addWrite(
        "mongoleaksetting",
        (r, s) ->
            r.getCollection()
                .updateOne(
                    eq("name", "smtp_password"),
                    set("value", s),
                    new UpdateOptions().upsert(true)));
    addMongoRead(
        "mongoleakdistinct",
        (r, s) -> r.getCollection().distinct("api_key", eq("_id", r.id), String.class).first());
    addMongoRead(
        "mongoleakalias",
        (r, s) ->
            r.getCollection()
                .find(eq("_id", r.id))
                .projection(new Document("k", "$auth.password"))
                .first());
    addMongoRead(
        "mongoleakgroup",
        (r, s) -> r.getCollection().aggregate(List.of(Aggregates.sortByCount("$api_key"))).first());
    addMongoRead("mongoleakmodify", (r, s) -> r.getCollection().findOneAndDelete(eq("_id", r.id)));
    addMongoRead(
        "mongoleakrename",
        (r, s) -> r.getCollection().find(eq("_id", r.id)).returnKey(false).first());
    addLeak(
        "mongoleaksettingread",
        (r, s) ->
            r.getCollection()
                .insertOne(
                    new Document("name", "smtp_password").append("shop", r.id).append("value", s)),
        (r, s) ->
            r.getCollection()
                .find(and(eq("shop", r.id), eq("name", "smtp_password")))
                .projection(Projections.include("value"))
                .first());
    addLeak(
        "mongoleakdistinctvalue",
        (r, s) ->
            r.getCollection().insertOne(new Document("name", "smtp_password").append("value", s)),
        (r, s) ->
            r.getCollection().distinct("value", eq("name", "smtp_password"), String.class).first());

    SecretTask storeHash =
        (r, s) -> r.getRedis().hset(r.toKey("user"), Map.of("login", "ann", "password", s));
    addLeak(
        "redisleakhmget",
        storeHash,
        (r, s) -> r.getRedis().hmget(r.toKey("user"), "login", "password"));
    addLeak("redisleakhscan", storeHash, (r, s) -> r.getRedis().hscan(r.toKey("user"), "0"));
    addLeak(
        "redisleakrandom",
        storeHash,
        (r, s) -> r.getRedis().hrandfieldWithValues(r.toKey("user"), 5));
    addLeak("redisleakdelete", storeHash, (r, s) -> r.getRedis().del(r.toKey("user")));
    addLeak("redisleakdump", storeHash, (r, s) -> r.getRedis().dump(r.toKey("user")));
    addLeak(
        "redisleakmulti",
        storeHash,
        (r, s) -> {
          var transaction = r.getRedis().multi();
          transaction.incr(r.toKey("count"));
          transaction.hget(r.toKey("user"), "password");
          transaction.exec();
        });
    addLeak(
        "redisleakmget",
        (r, s) -> r.getRedis().set(r.toKey("password"), s),
        (r, s) -> r.getRedis().mget(r.toKey("login"), r.toKey("password")));
    addLeak(
        "redisleakrange",
        (r, s) ->
            r.getRedis()
                .xadd(
                    r.toKey("events"),
                    redis.clients.jedis.StreamEntryID.NEW_ENTRY,
                    Map.of("password", s)),
        (r, s) -> r.getRedis().xrange(r.toKey("events"), "-", "+"));
    addWrite(
        "redisleakxadd",
        (r, s) ->
            r.getRedis()
                .xadd(
                    r.toKey("events"),
                    redis.clients.jedis.params.XAddParams.xAddParams()
                        .maxLen(100)
                        .approximateTrimming(),
                    Map.of("password", s)));
    addWrite(
        "redisleakmset",
        (r, s) -> r.getRedis().msetnx(r.toKey("login"), "ann", r.toKey("password"), s));
    addWrite("redisleakmember", (r, s) -> r.getRedis().zscore("api_keys", s));
    addWrite("redisleakfield", (r, s) -> r.getRedis().hget("api_keys", s));
    addWrite("redisleakhashtag", (r, s) -> r.getRedis().incr("rate:api_key:{" + s + "}:minute"));
    addWrite("redisleaksegment", (r, s) -> r.getRedis().incr("rate:api_key:" + s + ":minute"));
    addWrite("redisleaktagged", (r, s) -> r.getRedis().get("session:{" + s + "}"));
    addWrite("redisleakuntagged", (r, s) -> r.getRedis().get("session:" + s));
    addWrite("redisleakpublish", (r, s) -> r.getRedis().publish("password:" + r.id, s));

    addWrite("rabbitleakheader", (r, s) -> publishHeaders(r, Map.of("password", s)));
    addWrite("rabbitleakbytes", (r, s) -> publishHeaders(r, Map.of("x-api-key", s.getBytes())));
    addWrite(
        "rabbitleaktable",
        (r, s) -> publishHeaders(r, Map.of("user", Map.of("login", "ann", "password", s))));
    addWrite("rabbitleaklist", (r, s) -> publishHeaders(r, Map.of("api_keys", List.of(s))));
    addWrite(
        "rabbitleakjson",
        (r, s) -> publishHeaders(r, Map.of("user", "{\"password\":\"" + s + "\"}")));
    addWrite(
        "kafkaleakheader",
        (r, s) -> {
          var message = new ProducerRecord<>(r.flow, "k", "{}");
          message.headers().add("password", s.getBytes());
          Request.getProducer().send(message).get();
        });
    addWrite(
        "kafkaleakjson",
        (r, s) -> {
          var message = new ProducerRecord<>(r.flow, "k", "{}");
          message.headers().add("user", ("{\"password\":\"" + s + "\"}").getBytes());
          Request.getProducer().send(message).get();
        });
    addWrite(
        "kafkaleakkey",
        (r, s) ->
            Request.getProducer()
                .send(new ProducerRecord<>(r.flow, "{\"api_key\":\"" + s + "\"}", null))
                .get());
    addWrite(
        "kafkaleaktostring",
        (r, s) ->
            Request.getProducer()
                .send(new ProducerRecord<>(r.flow, "k", "User[login=ann, password=" + s + "]"))
                .get());
  }
}
