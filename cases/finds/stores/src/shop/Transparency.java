package shop;

import static com.mongodb.client.model.Filters.*;
import static shop.Server.*;

import com.rabbitmq.client.*;
import java.io.*;
import java.sql.*;
import java.util.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.bson.*;

/**
 * Uses of the clients whose results must be equal with and without the agent. They run as leak
 * flows.
 */
final class Transparency {
  static void addUse(String flow, Handler run) {
    addRoute(flow, "create", Secrets::deriveSecret);
    addRoute(flow, "run", run);
  }

  static void registerFlows() {
    for (String engine : List.of("pg", "maria")) {
      addUse(
          engine + "leaksamestream",
          r -> {
            var insert =
                r.getConnection()
                    .prepareStatement("insert into users (id, secret, login) values (?, ?, ?)");
            for (int index = 0; index < 2; index++) {
              insert.setLong(1, -Secrets.toRowId(r) * 2 - index);
              insert.setBinaryStream(2, new ByteArrayInputStream(new byte[3_000_000]));
              insert.setCharacterStream(3, new StringReader("abcdef"), 3);
              insert.addBatch();
            }
            return Arrays.toString(insert.executeBatch())
                + r.executeSql(
                    "select concat(length(secret), login) from users where id = ?",
                    -Secrets.toRowId(r) * 2);
          });
      addUse(
          engine + "leaksamekeys",
          r -> {
            var insert =
                r.getConnection()
                    .prepareStatement(
                        "insert into users (login) values ('a'), ('b')",
                        Statement.RETURN_GENERATED_KEYS);
            String text = insert.execute() + " " + insert.getUpdateCount();
            ResultSet keys = insert.getGeneratedKeys();
            text +=
                keys.isBeforeFirst()
                    + " "
                    + keys.getRow()
                    + keys.next()
                    + keys.next()
                    + keys.next();
            return text + insert.getMoreResults() + insert.getUpdateCount() + insert.getWarnings();
          });
      for (int type : new int[] {ResultSet.TYPE_FORWARD_ONLY, ResultSet.TYPE_SCROLL_INSENSITIVE}) {
        for (int fetchSize : new int[] {0, 1}) {
          addUse(
              engine
                  + "leaksame"
                  + (type == ResultSet.TYPE_FORWARD_ONLY ? "forward" : "scroll")
                  + (fetchSize == 0 ? "" : "fetch"),
              r -> {
                r.getConnection().setAutoCommit(false);
                var query = r.getConnection().createStatement(type, ResultSet.CONCUR_READ_ONLY);
                query.setFetchSize(fetchSize);
                query.setMaxFieldSize(2);
                query.closeOnCompletion();
                ResultSet rows =
                    query.executeQuery(
                        "select 'abcd' as a, null as b union all select 'efgh', null");
                String text = rows.isBeforeFirst() + " " + rows.getRow() + rows.wasNull();
                while (rows.next()) {
                  text += rows.wasNull() + rows.getString(1) + rows.getRow() + rows.isLast();
                }
                return text + rows.isAfterLast() + query.isClosed();
              });
        }
      }
      addUse(
          engine + "leaksameempty",
          r -> {
            ResultSet rows =
                r.getConnection()
                    .createStatement()
                    .executeQuery("select id from users where id = 0");
            return "" + rows.isBeforeFirst() + rows.isAfterLast() + rows.getRow() + rows.next();
          });
      addUse(
          engine + "leaksamemutable",
          r -> {
            byte[] bytes = {1, 2};
            Timestamp time = new Timestamp(0);
            var query = r.getConnection().prepareStatement("select concat(?, cast(? as char(30)))");
            query.setBytes(1, bytes);
            query.setTimestamp(2, time, Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo")));
            bytes[0] = 65;
            ResultSet rows = query.executeQuery();
            return rows.next() + "" + rows.getString(1).hashCode();
          });
    }
    addUse(
        "pgleaksamecursor",
        r -> {
          r.getConnection().setAutoCommit(false);
          r.executeSql("declare items cursor for select generate_series(1, 3)");
          ResultSet rows = (ResultSet) r.executeSql("select 'items'::refcursor");
          return rows.next() + " " + rows.getInt(1);
        });
    addUse(
        "pgleaksamexml",
        r -> {
          SQLXML xml = r.getConnection().createSQLXML();
          xml.setCharacterStream().append("<a>b</a>").close();
          return ((SQLXML) r.executeSql("select ?::xml", xml)).getString();
        });
    addUse(
        "marialeaksamewarnings",
        r -> {
          var query = r.getConnection().createStatement();
          query.executeQuery("select sql_calc_found_rows 1 / 0 union all select 2 limit 1");
          return r.executeSql("select found_rows()") + " " + r.executeSql("select row_count()");
        });
    addUse(
        "kafkaleaksameresend",
        r -> {
          var message = new ProducerRecord<>(r.flow, "k", "v");
          Request.getProducer().send(message).get();
          return Request.getProducer().send(message).get().serializedValueSize()
              + " "
              + message.headers().toArray().length;
        });
    addUse(
        "rabbitleaksameheaders",
        r -> {
          try (Channel channel = Request.getRabbit().createChannel()) {
            String queue = channel.queueDeclare().getQueue();
            Map<String, Object> headers = new HashMap<>(Map.of("baggage", "a=b".getBytes()));
            headers.put("empty", null);
            channel.confirmSelect();
            channel.basicPublish(
                "",
                queue,
                new AMQP.BasicProperties.Builder().headers(headers).priority(3).build(),
                null);
            channel.waitForConfirmsOrDie();
            var received = channel.basicGet(queue, true).getProps();
            return headers.size()
                + " "
                + received.getPriority()
                + received.getHeaders().containsKey("empty")
                + received.getHeaders().get("baggage").getClass().getSimpleName();
          }
        });
    addUse(
        "mongoleaksamelarge",
        r -> {
          List<Document> documents = new ArrayList<>();
          for (int index = 0; index < 300; index++) {
            documents.add(
                new Document("shop", r.id)
                    .append("content", "x".repeat(20_000))
                    .append("number", Double.NaN));
          }
          try (var session = Request.getMongo().startSession()) {
            return session.withTransaction(
                () ->
                    r.getCollection().insertMany(session, documents).getInsertedIds().size()
                        + " "
                        + r.getCollection()
                            .find(session, eq("shop", r.id))
                            .batchSize(7)
                            .into(new ArrayList<>())
                            .size());
          }
        });
  }
}
