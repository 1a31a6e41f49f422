package shop;

import static com.mongodb.client.model.Filters.*;
import static com.mongodb.client.model.Updates.*;
import static shop.Server.*;

import com.mongodb.client.model.*;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.*;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.bson.types.Decimal128;

/** Each flow has a real race: two overlapping debits of a balance of 1000 do not leave 850. */
final class Races {
  interface Writer {
    void writeValue(Request request, int value) throws Exception;
  }

  static final LocalDate DAY = LocalDate.of(2030, 5, 17);

  static void addDebit(String flow, Task create, Handler read, Writer write) {
    addCommand(flow, "create", create);
    addRoute(flow, "show", read);
    addCommand(
        flow,
        "order",
        r ->
            write.writeValue(
                r, r.delayValue((Number) read.handleRequest(r)).intValue() - r.getAmount()));
  }

  static byte[] toBytes(long id) {
    return ByteBuffer.allocate(16)
        .putLong(0x91a3c4f07be24d11L)
        .putLong(id * 0x9e3779b97f4a7c15L)
        .array();
  }

  static void addSqlDebit(String flow, Handler read, Writer write) {
    addDebit(
        flow,
        r ->
            r.executeSql(
                "insert into # (id, code, bin, day, quantity, price) values (?, ?, ?, ?, 1000, 1000)",
                r.id,
                "sku-" + r.id,
                toBytes(r.id),
                DAY),
        read,
        write);
  }

  static Object readRow(Request r) throws Exception {
    return r.executeSql("select quantity from # where id = ?", r.id);
  }

  static void writeRow(Request r, int value) throws Exception {
    r.executeSql("update # set quantity = ? where id = ?", value, r.id);
  }

  static void addMongoDebit(String flow, Handler read, Writer write) {
    addDebit(
        flow,
        r ->
            r.getCollection()
                .insertOne(
                    new Document("_id", r.id)
                        .append("sku", "sku-" + r.id)
                        .append("quantity", 1000)
                        .append("owner", new Document("region", "eu").append("number", r.id))),
        read,
        write);
  }

  static Object findQuantity(Request r, Bson filter) {
    return r.getCollection().find(filter).first().get("quantity");
  }

  static void writeDocument(Request r, int value) {
    r.getCollection().updateOne(eq("_id", r.id), set("quantity", value));
  }

  /**
   * A stock of 100 meets orders of 70 and 80, or twice 70 if the name ends with "equal". Both pass
   * the check.
   */
  static void addSale(String flow, Handler isAvailable, Task take) {
    if (!flow.endsWith("equal")) {
      addSale(flow + "equal", isAvailable, take);
    }
    boolean usesMongo = flow.startsWith("mongo");
    addCommand(
        flow,
        "create",
        usesMongo
            ? r ->
                r.getCollection()
                    .insertOne(
                        new Document("_id", r.id)
                            .append("sku", "sku-" + r.id)
                            .append("quantity", 100)
                            .append("reserved", 0))
            : r ->
                r.executeSql(
                    "insert into # (id, code, day, quantity) values (?, ?, ?, 100)",
                    r.id,
                    "sku-" + r.id,
                    DAY));
    addRoute(flow, "show", usesMongo ? r -> findQuantity(r, eq("_id", r.id)) : Races::readRow);
    addRoute(
        flow,
        "order",
        r -> {
          if (!Boolean.TRUE.equals(r.delayValue(isAvailable.handleRequest(r)))) {
            return REFUSED;
          }
          take.runTask(r);
          return "ok";
        });
  }

  static void registerSales() {
    Task take =
        r -> r.executeSql("update # set quantity = quantity - ? where id = ?", r.getAmount(), r.id);
    Handler check = r -> (int) readRow(r) >= r.getAmount();
    addSale("pgsellplain", check, take);
    addSale(
        "pgselltwokeys",
        r -> r.queryNumber("select quantity from # where code = ?", "sku-" + r.id) >= r.getAmount(),
        take);
    addSale(
        "pgsellcode",
        r -> r.queryNumber("select quantity from # where code = ?", "sku-" + r.id) >= r.getAmount(),
        r ->
            r.executeSql(
                "update # set quantity = quantity - ? where code = ?",
                r.getAmount(),
                "sku-" + r.id));
    addSale(
        "pgsellfilter",
        r ->
            r.executeSql("select 1 from # where id = ? and quantity >= ?", r.id, r.getAmount())
                != null,
        take);
    addSale(
        "pgsellexists",
        r ->
            r.executeSql(
                "select exists (select 1 from # where id = ? and quantity >= ?)",
                r.id,
                r.getAmount()),
        take);
    addSale(
        "pgsellcount",
        r ->
            r.queryNumber(
                    "select count(*) from # where id = ? and quantity >= ?", r.id, r.getAmount())
                > 0,
        take);
    addSale(
        "pgsellshortage",
        r ->
            r.executeSql("select id from # where id = ? and quantity < ?", r.id, r.getAmount())
                == null,
        take);
    addSale(
        "pgsellboolean",
        r -> r.executeSql("select quantity >= ? from # where id = ?", r.getAmount(), r.id),
        take);
    addSale(
        "pgsellcase",
        r ->
            "yes"
                .equals(
                    r.executeSql(
                        "select case when quantity >= ? then 'yes' else 'no' end from # where id = ?",
                        r.getAmount(),
                        r.id)),
        take);
    addSale(
        "pgsellsoldout",
        r -> r.executeSql("select id from # where id = ? and quantity <= 30", r.id) == null,
        take);
    addSale(
        "mariasellboolean",
        r -> r.queryNumber("select quantity >= ? from # where id = ?", r.getAmount(), r.id) == 1,
        take);
    addSale(
        "mariasellcount",
        r ->
            r.queryNumber(
                    "select count(*) from # where id = ? and quantity >= ?", r.id, r.getAmount())
                > 0,
        take);
    addSale(
        "pgsellremainder",
        r -> r.queryNumber("select quantity - ? from # where id = ?", r.getAmount(), r.id) >= 0,
        take);
    addSale(
        "pgsellsum",
        r ->
            r.queryNumber("select coalesce(sum(quantity), 0) from # where id = ?", r.id)
                >= r.getAmount(),
        take);
    addSale(
        "pgsellcoalesce",
        r ->
            r.queryNumber("select coalesce(quantity, 0) from # where id = ?", r.id)
                >= r.getAmount(),
        take);
    addSale(
        "pgsellreserved",
        r -> r.queryNumber("select quantity - version from # where id = ?", r.id) >= r.getAmount(),
        r -> r.executeSql("update # set version = version + ? where id = ?", r.getAmount(), r.id));
    addSale(
        "pgsellreservedfilter",
        r ->
            r.executeSql(
                    "select id from # where id = ? and quantity - version >= ?",
                    r.id,
                    r.getAmount())
                != null,
        r -> r.executeSql("update # set version = version + ? where id = ?", r.getAmount(), r.id));
    addSale(
        "pgsellledger",
        r ->
            r.queryNumber(
                    "select quantity - coalesce((select sum(amount) from #_log where account = s.id), 0) from # s where id = ?",
                    r.id)
                >= r.getAmount(),
        r ->
            r.executeSql("insert into #_log (account, amount) values (?, ?)", r.id, r.getAmount()));
    addSale(
        "pgselljoin",
        r ->
            r.executeSql(
                    "select s.id from # s left join #_log l on l.account = s.id where s.id = ? group by s.id having s.quantity - coalesce(sum(l.amount), 0) >= ?",
                    r.id,
                    r.getAmount())
                != null,
        r ->
            r.executeSql("insert into #_log (account, amount) values (?, ?)", r.id, r.getAmount()));
    addSale(
        "pgsellclamp",
        check,
        r ->
            r.executeSql(
                "update # set quantity = greatest(quantity - ?, 0) where id = ?",
                r.getAmount(),
                r.id));
    addSale(
        "pgsellignored",
        check,
        r ->
            r.executeSql(
                "update # set quantity = quantity - ? where id = ? and quantity >= ?",
                r.getAmount(),
                r.id,
                r.getAmount()));
    addSale(
        "pgsellrange",
        r ->
            r.queryNumber(
                    "select min(quantity) from # where code = ? and day between ? and ?",
                    "sku-" + r.id,
                    DAY,
                    DAY.plusDays(1))
                >= r.getAmount(),
        r ->
            r.executeSql(
                "update # set quantity = quantity - ? where code = ? and day between ? and ?",
                r.getAmount(),
                "sku-" + r.id,
                DAY,
                DAY.plusDays(1)));
    Task takeDocument =
        r -> r.getCollection().updateOne(eq("_id", r.id), inc("quantity", -r.getAmount()));
    addSale(
        "mongosellplain",
        r -> (int) findQuantity(r, eq("_id", r.id)) >= r.getAmount(),
        takeDocument);
    addSale(
        "mongosellcount",
        r ->
            r.getCollection().countDocuments(and(eq("_id", r.id), gte("quantity", r.getAmount())))
                > 0,
        takeDocument);
    addSale(
        "mongosellshortage",
        r ->
            r.getCollection().find(and(eq("_id", r.id), lt("quantity", r.getAmount()))).first()
                == null,
        takeDocument);
    addSale(
        "mongosellshortagecount",
        r ->
            r.getCollection()
                    .countDocuments(and(eq("sku", "sku-" + r.id), lt("quantity", r.getAmount())))
                == 0,
        takeDocument);
    addSale(
        "mongoselltwokeys",
        r ->
            (int)
                    r.getCollection()
                        .find(eq("sku", "sku-" + r.id))
                        .projection(new Document("quantity", 1).append("_id", 0))
                        .first()
                        .get("quantity")
                >= r.getAmount(),
        takeDocument);
    addSale(
        "mongosellexpression",
        r ->
            r.getCollection()
                    .find(
                        and(
                            eq("_id", r.id),
                            expr(
                                Document.parse(
                                    "{$gte: [{$subtract: ['$quantity', '$reserved']}, "
                                        + r.getAmount()
                                        + "]}"))))
                    .first()
                != null,
        r -> r.getCollection().updateOne(eq("_id", r.id), inc("reserved", r.getAmount())));
  }

  /**
   * The collection has a TTL index on {@code time}, which never removes this document within a day.
   */
  static void addTtlDebit(
      String flow, long seconds, Bson partialFilter, Handler time, Handler read) {
    addDebit(
        flow,
        r -> {
          r.getCollection()
              .createIndex(
                  Indexes.ascending("time"),
                  new IndexOptions()
                      .expireAfter(seconds, java.util.concurrent.TimeUnit.SECONDS)
                      .partialFilterExpression(partialFilter));
          r.getCollection()
              .insertOne(
                  new Document("_id", r.id)
                      .append("quantity", 1000)
                      .append("state", "active")
                      .append("time", time.handleRequest(r)));
        },
        read,
        Races::writeDocument);
  }

  /** One race oversells the stock, and also overdraws a wallet or uses a coupon twice. */
  static void registerDoubleHarms() {
    for (String flow : List.of("acceptwallet", "acceptcoupon")) {
      addCommand(
          flow,
          "create",
          r ->
              r.getRedis()
                  .mset(
                      r.toKey("stock"),
                      "100",
                      r.toKey("wallet"),
                      "200",
                      r.toKey("coupon"),
                      "unused"));
    }
    // Each order passes both checks, so the stock and the wallet end below zero.
    addRoute(
        "acceptwallet",
        "order",
        r -> {
          if (Long.parseLong(r.getRedis().get(r.toKey("stock"))) < r.getAmount()) {
            return REFUSED;
          }
          if (r.delayValue(
              Long.parseLong(r.getRedis().get(r.toKey("wallet"))) < 2 * r.getAmount())) {
            return REFUSED;
          }
          r.getRedis().decrBy(r.toKey("stock"), r.getAmount());
          r.getRedis().decrBy(r.toKey("wallet"), 2 * r.getAmount());
          return "ok";
        });
    addRoute(
        "acceptcoupon",
        "order",
        r -> {
          if (Long.parseLong(r.getRedis().get(r.toKey("stock"))) < r.getAmount()) {
            return REFUSED;
          }
          if (r.delayValue(!r.getRedis().get(r.toKey("coupon")).equals("unused"))) {
            return REFUSED;
          }
          r.getRedis().decrBy(r.toKey("stock"), r.getAmount());
          r.getRedis().set(r.toKey("coupon"), "used by " + r.getText("order"));
          return "ok";
        });
    for (String flow : List.of("acceptwallet", "acceptcoupon")) {
      addRoute(flow, "show", r -> 0);
    }
  }

  static void registerFlows() {
    registerDoubleHarms();
    Handler readDocument = r -> findQuantity(r, eq("_id", r.id));
    Handler nextMonth = r -> new Date(System.currentTimeMillis() + 30 * 86_400_000L);
    addTtlDebit("mongottlnull", 30, null, r -> null, readDocument);
    addTtlDebit("mongottlfuture", 0, null, nextMonth, readDocument);
    addTtlDebit("mongottlpartial", 30, eq("state", "draft"), r -> new Date(), readDocument);
    addTtlDebit("mongottlnumber", 30, null, r -> System.currentTimeMillis(), readDocument);
    addTtlDebit(
        "mongottlunread",
        0,
        null,
        nextMonth,
        r ->
            r.getCollection()
                .find(eq("_id", r.id))
                .projection(new Document("quantity", 1))
                .first()
                .get("quantity"));
    addTtlDebit("mongottllong", 86400, null, r -> new Date(), readDocument);
    registerSales();
    addSqlDebit(
        "pgcode",
        r -> r.executeSql("select quantity from # where code = ?", "sku-" + r.id),
        (r, v) -> r.executeSql("update # set quantity = ? where code = ?", v, "sku-" + r.id));
    addSqlDebit(
        "pgsold",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "update # set quantity = ?, version = version + ? where id = ?",
                v,
                r.getAmount(),
                r.id));
    addSqlDebit("pgplain", Races::readRow, Races::writeRow);
    addSqlDebit(
        "pgupsert",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "insert into # (id, quantity) values (?, ?) on conflict (id) do update set quantity = excluded.quantity",
                r.id,
                v));
    addSqlDebit(
        "pgforupdate",
        r -> r.executeSql("select quantity from # where id = ? for update", r.id),
        Races::writeRow);
    addSqlDebit(
        "pgadvisory",
        r -> {
          r.executeSql("select pg_advisory_xact_lock(?)", r.id);
          return readRow(r);
        },
        Races::writeRow);
    addSqlDebit(
        "pgkeyshare",
        r -> {
          r.getConnection().setAutoCommit(false);
          return r.executeSql("select quantity from # where id = ? for key share", r.id);
        },
        (r, v) -> {
          writeRow(r, v);
          r.getConnection().commit();
        });
    addSqlDebit(
        "pgany",
        r -> r.executeSql("select quantity from # where id = any(?)", (Object) new long[] {r.id}),
        (r, v) ->
            r.executeSql("update # set quantity = ? where id = any(?)", v, new long[] {r.id}));
    addSqlDebit(
        "pgvalues",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "update # t set quantity = v.quantity from (values (?, ?)) as v(id, quantity) where t.id = v.id",
                r.id,
                v));
    addSqlDebit(
        "pgunnest",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "update # t set quantity = v.quantity from unnest(?, ?) as v(id, quantity) where t.id = v.id",
                new long[] {r.id},
                new int[] {v}));
    addSqlDebit(
        "pgtuple",
        r ->
            r.executeSql(
                "select quantity from # where (code, day) in ((?, ?))", "sku-" + r.id, DAY),
        (r, v) ->
            r.executeSql(
                "update # set (quantity, version) = (?, 1) where (code, day) = (?, ?)",
                v,
                "sku-" + r.id,
                DAY));
    addSqlDebit(
        "pgbinary",
        r -> r.executeSql("select quantity from # where bin = ?", (Object) toBytes(r.id)),
        (r, v) -> r.executeSql("update # set quantity = ? where bin = ?", v, toBytes(r.id)));
    addSqlDebit(
        "pgtwokeys",
        r -> r.executeSql("select quantity from # where code = ?", "sku-" + r.id),
        Races::writeRow);
    addSqlDebit(
        "pglower",
        r -> r.executeSql("select quantity from # where upper(code) = upper(?)", "sku-" + r.id),
        (r, v) ->
            r.executeSql(
                "update # set quantity = ? where upper(code) = upper(?)", v, "sku-" + r.id));
    addSqlDebit(
        "pgcoalesce",
        r -> r.executeSql("select coalesce(quantity, 0) from # where id = ?", r.id),
        (r, v) ->
            r.executeSql(
                "update # set quantity = coalesce(?, quantity), code = coalesce(?, code) where id = ?",
                v,
                null,
                r.id));
    addSqlDebit(
        "pgcase",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "update # set quantity = case id when ? then ? else quantity end where id in (?)",
                r.id,
                v,
                r.id));
    addSqlDebit(
        "pggreatest",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "update # set quantity = ? where id = ? and quantity >= ?",
                v,
                r.id,
                r.getAmount()));
    addSqlDebit(
        "pgdistinct",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "update # set quantity = ? where id = ? and quantity is distinct from ?",
                v,
                r.id,
                v));
    addSqlDebit(
        "pgversion",
        Races::readRow,
        (r, v) ->
            r.executeSql("update # set quantity = ?, version = version + 1 where id = ?", v, r.id));
    addSqlDebit(
        "pgoptional",
        r -> r.executeSql("select quantity from # where (?::bigint is null or id = ?)", r.id, r.id),
        Races::writeRow);
    addSqlDebit(
        "pgsavepoint",
        r -> {
          r.getConnection().setAutoCommit(false);
          var point = r.getConnection().setSavepoint();
          Object value = r.executeSql("select quantity from # where id = ? for update", r.id);
          r.getConnection().rollback(point);
          return value;
        },
        (r, v) -> {
          writeRow(r, v);
          r.getConnection().setAutoCommit(true);
        });
    addSqlDebit(
        "pgreplace",
        Races::readRow,
        (r, v) -> {
          r.executeSql("delete from # where id = ?", r.id);
          r.executeSql("insert into # (id, quantity) values (?, ?)", r.id, v);
        });
    addSqlDebit(
        "pgdecimal",
        r -> r.executeSql("select price from # where id = ?", r.id),
        (r, v) ->
            r.executeSql("update # set price = ? where id = ?", new BigDecimal(v + ".00"), r.id));
    addSqlDebit(
        "pgcte",
        r ->
            r.executeSql(
                "with found as (select * from # where id = ?) select quantity from found", r.id),
        Races::writeRow);
    addDebit(
        "pgledger",
        r -> r.executeSql("insert into #_log (account, amount) values (?, 1000)", r.id),
        r ->
            r.executeSql(
                "select amount from #_log where account = ? order by id desc limit 1", r.id),
        (r, v) -> r.executeSql("insert into #_log (account, amount) values (?, ?)", r.id, v));
    addSqlDebit("mariaplain", Races::readRow, Races::writeRow);
    addSqlDebit(
        "mariareplace",
        Races::readRow,
        (r, v) -> r.executeSql("replace into # set id = ?, quantity = ?", r.id, v));
    addSqlDebit(
        "mariaupsert",
        Races::readRow,
        (r, v) ->
            r.executeSql(
                "insert into # (id, quantity) values (?, ?) on duplicate key update quantity = values(quantity)",
                r.id,
                v));
    addSqlDebit(
        "mariabinary",
        r ->
            r.executeSql(
                "select quantity from # where bin = unhex(?)",
                HexFormat.of().formatHex(toBytes(r.id))),
        (r, v) -> r.executeSql("update # set quantity = ? where bin = ?", v, toBytes(r.id)));
    addSqlDebit(
        "mariapadded",
        r -> r.executeSql("select quantity from # where id = ?", "00" + r.id),
        Races::writeRow);
    addSqlDebit(
        "marianullsafe",
        r -> r.executeSql("select quantity from # where id <=> ?", r.id),
        (r, v) ->
            r.executeSql(
                "update low_priority ignore # set quantity = ? where id <=> ? limit 1", v, r.id));
    addSqlDebit(
        "mariagetlock",
        r -> {
          r.executeSql("select get_lock(?, 0)", "debit" + r.id);
          return readRow(r);
        },
        Races::writeRow);

    addMongoDebit("mongoplain", r -> findQuantity(r, eq("_id", r.id)), Races::writeDocument);
    addMongoDebit(
        "mongotwokeys", r -> findQuantity(r, eq("sku", "sku-" + r.id)), Races::writeDocument);
    addMongoDebit(
        "mongodouble",
        r -> findQuantity(r, eq("_id", (double) r.id)),
        (r, v) ->
            r.getCollection()
                .updateOne(
                    eq("_id", new Decimal128(new BigDecimal(r.id + ".0"))), set("quantity", v)));
    addMongoDebit(
        "mongoor",
        r -> findQuantity(r, or(in("_id", r.id), eq("sku", "" + r.id))),
        (r, v) ->
            r.getCollection()
                .bulkWrite(List.of(new UpdateOneModel<>(eq("_id", r.id), set("quantity", v)))));
    addMongoDebit(
        "mongoembedded",
        r -> findQuantity(r, eq("owner", new Document("region", "eu").append("number", r.id))),
        (r, v) -> r.getCollection().updateOne(eq("owner.number", r.id), set("quantity", v)));
    addMongoDebit(
        "mongopipeline",
        r -> findQuantity(r, eq("_id", r.id)),
        (r, v) ->
            r.getCollection()
                .updateOne(
                    eq("_id", r.id), List.of(new Document("$set", new Document("quantity", v)))));
    addMongoDebit(
        "mongoguard",
        r -> findQuantity(r, eq("_id", r.id)),
        (r, v) ->
            r.getCollection()
                .updateOne(
                    and(eq("_id", r.id), gte("quantity", r.getAmount())),
                    combine(set("quantity", v), inc("version", 1), currentDate("changed"))));
    addMongoDebit(
        "mongoprojection",
        r ->
            r.getCollection()
                .find(eq("sku", "sku-" + r.id))
                .projection(new Document("quantity", 1).append("_id", 0))
                .first()
                .get("quantity"),
        Races::writeDocument);
    addMongoDebit(
        "mongomodify",
        r ->
            r.getCollection()
                .findOneAndUpdate(
                    eq("_id", r.id),
                    setOnInsert("quantity", 0),
                    new FindOneAndUpdateOptions().upsert(true).returnDocument(ReturnDocument.AFTER))
                .get("quantity"),
        Races::writeDocument);
    addMongoDebit(
        "mongoensure",
        r -> {
          r.getCollection()
              .updateOne(
                  eq("_id", r.id), setOnInsert("quantity", 0), new UpdateOptions().upsert(true));
          return findQuantity(r, eq("_id", r.id));
        },
        Races::writeDocument);
    addMongoDebit(
        "mongounacknowledged",
        r -> findQuantity(r, eq("_id", r.id)),
        (r, v) ->
            r.getCollection()
                .withWriteConcern(com.mongodb.WriteConcern.UNACKNOWLEDGED)
                .updateOne(eq("_id", r.id), set("quantity", v)));
    addDebit(
        "mongocompound",
        r ->
            r.getCollection()
                .insertOne(
                    new Document("_id", new Document("shop", "eu").append("account", r.id))
                        .append("quantity", 1000)),
        r -> findQuantity(r, eq("_id.account", r.id)),
        (r, v) ->
            r.getCollection()
                .updateOne(
                    eq("_id", new Document("shop", "eu").append("account", r.id)),
                    set("quantity", v)));

    Task createString = r -> r.getRedis().set(r.toKey("wallet"), "1000");
    addDebit(
        "redisgetex",
        createString,
        r ->
            Integer.parseInt(
                r.getRedis()
                    .getEx(
                        r.toKey("wallet"), new redis.clients.jedis.params.GetExParams().ex(86400))),
        (r, v) ->
            r.getRedis()
                .set(
                    r.toKey("wallet"),
                    "" + v,
                    new redis.clients.jedis.params.SetParams().xx().keepTtl()));
    addDebit(
        "redisincrzero",
        createString,
        r -> r.getRedis().incrBy(r.toKey("wallet"), 0),
        (r, v) -> r.getRedis().getSet(r.toKey("wallet"), "" + v));
    addDebit(
        "redisrename",
        createString,
        r -> Integer.parseInt(r.getRedis().get(r.toKey("wallet"))),
        (r, v) -> {
          r.getRedis().set(r.flow + ":temporary:" + r.getText("order"), "" + v);
          r.getRedis().rename(r.flow + ":temporary:" + r.getText("order"), r.toKey("wallet"));
        });
    addDebit(
        "redisbitfield",
        r -> r.getRedis().bitfield(r.toKey("wallet"), "SET", "u16", "0", "1000"),
        r -> r.getRedis().bitfield(r.toKey("wallet"), "GET", "u16", "0").get(0),
        (r, v) -> r.getRedis().bitfield(r.toKey("wallet"), "SET", "u16", "0", "" + v));
    addDebit(
        "redislist",
        r -> r.getRedis().lpush(r.toKey("wallet"), "1000"),
        r -> Integer.parseInt(r.getRedis().lindex(r.toKey("wallet"), 0)),
        (r, v) -> r.getRedis().lpush(r.toKey("wallet"), "" + v));
    addDebit(
        "redisstream",
        r ->
            r.getRedis()
                .xadd(
                    r.toKey("wallet"),
                    redis.clients.jedis.StreamEntryID.NEW_ENTRY,
                    Map.of("balance", "1000")),
        r ->
            Integer.parseInt(
                r.getRedis()
                    .xrevrange(r.toKey("wallet"), "+", "-", 1)
                    .get(0)
                    .getFields()
                    .get("balance")),
        (r, v) ->
            r.getRedis()
                .xadd(
                    r.toKey("wallet"),
                    redis.clients.jedis.StreamEntryID.NEW_ENTRY,
                    Map.of("balance", "" + v)));
    addDebit(
        "rediswatchonly",
        createString,
        r -> {
          r.getRedis().watch(r.toKey("wallet"));
          return Integer.parseInt(r.getRedis().get(r.toKey("wallet")));
        },
        (r, v) -> r.getRedis().set(r.toKey("wallet"), "" + v));
  }
}
