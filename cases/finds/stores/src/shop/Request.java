package shop;

import com.mongodb.client.*;
import java.sql.*;
import java.util.*;
import java.util.regex.*;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.bson.Document;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPool;

/**
 * A request's arguments and connections. A flow's name prefixes its keys, tables and collections.
 */
final class Request implements AutoCloseable {
  private static final JedisPool POOL =
      new JedisPool("127.0.0.1", Integer.parseInt(System.getenv("REDIS_PORT")));
  private static MongoClient mongo;
  private static com.rabbitmq.client.Connection rabbit;
  private static KafkaProducer<String, String> producer;

  final String flow;
  final long id;
  final String body;
  private Jedis redis;
  private Jedis cacheRedis;
  private Connection connection;

  Request(String flow, String id, String body) {
    this.flow = flow;
    this.id = Long.parseLong(id);
    this.body = body;
  }

  static synchronized MongoClient getMongo() {
    return mongo == null ? mongo = MongoClients.create(System.getenv("MONGO_URL")) : mongo;
  }

  static synchronized com.rabbitmq.client.Connection getRabbit() throws Exception {
    var factory = new com.rabbitmq.client.ConnectionFactory();
    factory.setHost("127.0.0.1");
    factory.setPort(Integer.parseInt(System.getenv("RABBIT_PORT")));
    return rabbit == null ? rabbit = factory.newConnection() : rabbit;
  }

  static synchronized KafkaProducer<String, String> getProducer() {
    String serializer = "org.apache.kafka.common.serialization.StringSerializer";
    return producer == null
        ? producer =
            new KafkaProducer<>(
                Map.of(
                    "bootstrap.servers",
                    System.getenv("KAFKA_ADDRESS"),
                    "key.serializer",
                    serializer,
                    "value.serializer",
                    serializer))
        : producer;
  }

  String getText(String name) {
    Matcher matcher = Pattern.compile("\"" + name + "\"\\s*:\\s*\"?([^\",}]*)").matcher(body);
    return matcher.find() ? matcher.group(1) : null;
  }

  int getAmount() {
    return Integer.parseInt(getText("amount"));
  }

  String toKey(String kind) {
    return flow + ":" + kind + ":" + id;
  }

  Jedis getRedis() {
    return redis == null ? redis = POOL.getResource() : redis;
  }

  /** Returns a connection to database 3, which holds only a cache. */
  Jedis getCacheRedis() {
    return cacheRedis == null
        ? cacheRedis = new Jedis("redis://127.0.0.1:" + System.getenv("REDIS_PORT") + "/3")
        : cacheRedis;
  }

  MongoCollection<Document> getCollection() {
    return getMongo().getDatabase("shop").getCollection(flow);
  }

  Connection getConnection() throws SQLException {
    String url = System.getenv(flow.startsWith("maria") ? "MARIADB_URL" : "JDBC_URL");
    return connection == null ? connection = DriverManager.getConnection(url) : connection;
  }

  /**
   * Returns the first row's first column, or the update count. {@code #} stands for the flow's
   * table.
   */
  Object executeSql(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = getConnection().prepareStatement(sql.replace("#", flow))) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      if (!statement.execute()) {
        return statement.getUpdateCount();
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getObject(1) : null;
    }
  }

  int queryNumber(String sql, Object... parameters) throws SQLException {
    return ((Number) executeSql(sql, parameters)).intValue();
  }

  /** Stands for the work between a read and its write. */
  <T> T delayValue(T value) throws InterruptedException {
    Thread.sleep(350);
    return value;
  }

  @Override
  public void close() throws SQLException {
    if (redis != null) {
      redis.close();
    }
    if (cacheRedis != null) {
      cacheRedis.close();
    }
    if (connection != null) {
      connection.close();
    }
  }
}
