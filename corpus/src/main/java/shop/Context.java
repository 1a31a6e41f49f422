package shop;

import com.google.gson.annotations.JsonAdapter;
import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisPooled;
import redis.clients.jedis.params.SetParams;

/**
 * One request's input and its access to stores and other services. Confined to one thread.
 *
 * <p>In SQL, "@" expands to the flow's table prefix, and :id, :user and :amount bind the input.
 */
public class Context {
  public record Input(@JsonAdapter(Ids.JsonForm.class) long id, String user, long amount) {}

  public interface Block {
    void run() throws Exception;
  }

  /** Ends a request with a 4xx status. */
  public static final class RejectedException extends RuntimeException {
    public final int status;

    public RejectedException(int status, String message) {
      super(message);
      this.status = status;
    }
  }

  static final HikariDataSource DATABASE = createDataSource();
  private static final JedisPooled REDIS = createRedisClient();
  // The first Proxy in front of the services. Only the Driver's process has this property.
  private static final Integer PROXY_PORT = Integer.getInteger("shop.proxyPort");
  private static final Pattern PARAMETER = Pattern.compile(":(id|user|amount)\\b|\\?");
  private static final String UNLOCK_SCRIPT =
      "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0";

  public final JedisPooled redis = REDIS;
  public final Flow flow;
  public final long id;
  public final String user;
  public final long amount;
  private Connection transaction;

  public Context(Flow flow, Input input) {
    this.flow = flow;
    id = input.id();
    user = input.user();
    amount = input.amount();
  }

  private static HikariDataSource createDataSource() {
    HikariDataSource source = new HikariDataSource();
    source.setJdbcUrl("jdbc:postgresql://127.0.0.1:" + Service.POSTGRES_PORT + "/shop");
    source.setUsername("shop");
    source.setMaximumPoolSize(16);
    source.setMinimumIdle(4);
    return source;
  }

  private static JedisPooled createRedisClient() {
    ConnectionPoolConfig pool = new ConnectionPoolConfig();
    pool.setMaxTotal(32);
    return new JedisPooled(pool, "127.0.0.1", Service.REDIS_PORT);
  }

  /** Opens a dedicated connection, for WATCH and MULTI. */
  public Jedis openJedis() {
    return new Jedis("127.0.0.1", Service.REDIS_PORT);
  }

  /** Opens a connection to the Redis replica, which runs for set 4 only. */
  public Jedis openReplica() {
    return new Jedis("127.0.0.1", Service.REDIS_REPLICA_PORT);
  }

  public String toKey(String part) {
    return flow.name + ":" + part + ":" + Ids.formatId(id);
  }

  public String getString(String part) {
    return redis.get(toKey(part));
  }

  public long getLong(String part) {
    return parseLong(getString(part));
  }

  public long getField(String part, String field) {
    return parseLong(redis.hget(toKey(part), field));
  }

  public static long parseLong(String value) {
    return value == null ? 0 : Long.parseLong(value);
  }

  public void setValue(String part, Object value) {
    redis.set(toKey(part), value.toString());
  }

  public long incrementBy(String part, long delta) {
    return redis.incrBy(toKey(part), delta);
  }

  public boolean setIfAbsent(String part, String value, long ttlSeconds) {
    return redis.set(toKey(part), value, SetParams.setParams().nx().ex(ttlSeconds)) != null;
  }

  public long evalScript(String script, String part, Object... arguments) {
    return (Long)
        redis.eval(
            script, List.of(toKey(part)), Arrays.stream(arguments).map(Object::toString).toList());
  }

  /** Returns the cached value of {@code part}, which {@code loader} computes on a miss. */
  public String getCached(String part, long ttlSeconds, Callable<Object> loader) throws Exception {
    String value = getString(part);
    if (value == null) {
      value = String.valueOf(loader.call());
      simulateWork();
      redis.setex(toKey(part), ttlSeconds, value);
    }
    return value;
  }

  /**
   * Runs {@code block} under the entity's Redis lock, or rejects after {@code attemptCount}
   * attempts.
   */
  public void runLocked(int attemptCount, Block block) throws Exception {
    String token = UUID.randomUUID().toString();
    for (int attempt = 1; !setIfAbsent("lock", token, 120); attempt++) {
      require(attempt < attemptCount, "busy");
      Thread.sleep(40);
    }
    try {
      block.run();
    } finally {
      evalScript(UNLOCK_SCRIPT, "lock", token);
    }
  }

  public void enqueueMessage() {
    redis.lpush(flow.name + ":queue", Http.JSON.toJson(new Input(id, user, amount)));
  }

  public void simulateWork() throws InterruptedException {
    Thread.sleep(60);
  }

  public void require(boolean condition, String message) {
    require(condition, 409, message);
  }

  public void require(boolean condition, int status, String message) {
    if (!condition) {
      throw new RejectedException(status, message);
    }
  }

  public void requireQuota(boolean available) {
    if (!available) {
      throw new RejectedException(429, "rate limit exceeded");
    }
  }

  public void runTransaction(Block block) throws Exception {
    runTransaction(Connection.TRANSACTION_READ_COMMITTED, block);
  }

  /** Runs {@code block} at {@code isolation}, and retries serialization failures. */
  public void runTransaction(int isolation, Block block) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try (Connection connection = DATABASE.getConnection()) {
        if (isolation != Connection.TRANSACTION_READ_COMMITTED) {
          connection.setTransactionIsolation(isolation);
        }
        connection.setAutoCommit(false);
        transaction = connection;
        try {
          block.run();
          connection.commit();
          return;
        } catch (Exception e) {
          connection.rollback();
          if (!(e instanceof SQLException failure && "40001".equals(failure.getSQLState()))
              || attempt == 20) {
            throw e;
          }
        } finally {
          transaction = null;
        }
      }
    }
  }

  private interface StatementFunction<T> {
    T apply(PreparedStatement statement) throws SQLException;
  }

  private <T> T executeSql(String sql, Object[] arguments, StatementFunction<T> function)
      throws SQLException {
    List<Object> values = new ArrayList<>();
    var positional = Arrays.asList(arguments).iterator();
    String text =
        PARAMETER
            .matcher(sql.replace("@", flow.name + "_"))
            .replaceAll(
                match -> {
                  values.add(
                      switch (match.group()) {
                        case ":id" -> id;
                        case ":user" -> user;
                        case ":amount" -> amount;
                        default -> positional.next();
                      });
                  return "?";
                });
    try (Connection borrowed = transaction == null ? DATABASE.getConnection() : null;
        PreparedStatement statement =
            (borrowed == null ? transaction : borrowed).prepareStatement(text)) {
      for (int index = 0; index < values.size(); index++) {
        statement.setObject(index + 1, values.get(index));
      }
      return function.apply(statement);
    }
  }

  public int update(String sql, Object... arguments) throws SQLException {
    return executeSql(sql, arguments, PreparedStatement::executeUpdate);
  }

  public List<Map<String, Object>> queryRows(String sql, Object... arguments) throws SQLException {
    return executeSql(
        sql,
        arguments,
        statement -> {
          List<Map<String, Object>> rows = new ArrayList<>();
          try (var result = statement.executeQuery()) {
            var metadata = result.getMetaData();
            while (result.next()) {
              Map<String, Object> row = new LinkedHashMap<>();
              for (int column = 1; column <= metadata.getColumnCount(); column++) {
                row.put(metadata.getColumnLabel(column), result.getObject(column));
              }
              rows.add(row);
            }
          }
          return rows;
        });
  }

  public String queryString(String sql, Object... arguments) throws SQLException {
    return executeSql(
        sql,
        arguments,
        statement -> {
          try (var result = statement.executeQuery()) {
            return result.next() ? result.getString(1) : null;
          }
        });
  }

  public long queryLong(String sql, Object... arguments) throws SQLException {
    return parseLong(queryString(sql, arguments));
  }

  public long selectLong(String table, String expression) throws SQLException {
    return queryLong("select " + expression + " from @" + table + " where id = :id");
  }

  public String selectStatus(String table) throws SQLException {
    return queryString("select status from @" + table + " where id = :id");
  }

  public long countRows(String table) throws SQLException {
    return queryLong("select count(*) from @" + table + " where parent_id = :id");
  }

  public boolean compareAndSetStatus(String table, String expected, String next)
      throws SQLException {
    return update(
            "update @" + table + " set status = ? where id = :id and status = ?", next, expected)
        == 1;
  }

  public HttpResponse<String> sendRequest(String operation, Input input) throws Exception {
    Flow.Endpoint endpoint = flow.endpoints.get(operation);
    String path = flow.getPath(operation) + Ids.formatId(id);
    if (PROXY_PORT == null) {
      return Http.sendRequest(endpoint.method(), endpoint.service().getPort(), path, input, null);
    }
    String prefix = "/" + endpoint.service().name().toLowerCase(Locale.ROOT);
    return Http.sendRequest(endpoint.method(), PROXY_PORT, prefix + path, input, null);
  }

  /** Forwards the input to {@code operation}, and returns false if its service rejects it. */
  public boolean callService(String operation) throws Exception {
    int status = sendRequest(operation, new Input(id, user, amount)).statusCode();
    if (status >= 500) {
      throw new IOException(operation + " returned status " + status);
    }
    return status / 100 == 2;
  }

  /** Returns false if the gateway declines. {@code idempotencyKey} may be null. */
  public boolean callGateway(String endpoint, long cents, String idempotencyKey) throws Exception {
    return Http.sendRequest(
                "POST",
                Service.GATEWAY_PORT,
                "/v1/" + endpoint,
                new Gateway.Payment(id, cents),
                idempotencyKey)
            .statusCode()
        == 200;
  }

  /** Returns the data of the {@link Reply} of {@code operation}, or propagates its rejection. */
  public Document fetchDocument(String operation) throws Exception {
    var response = sendRequest(operation, new Input(id, user, amount));
    require(response.statusCode() / 100 == 2, response.statusCode(), operation + "_failed");
    return Reply.parseData(response.body());
  }

  /** Returns the JSON document at {@code part}, which is empty if the key is absent. */
  public Document loadDocument(String part) {
    return Document.parseJson(getString(part));
  }

  /** Sets {@code updatedAt} in {@code document}, stores it at {@code part} and returns it. */
  public Document saveDocument(String part, Document document) {
    setValue(part, document.updateTimestamp().toJson());
    return document;
  }

  /** Applies {@code mutation} under WATCH, and repeats it after a conflict. */
  public Document updateDocument(String part, Document.Mutation mutation) throws Exception {
    try (Jedis jedis = openJedis()) {
      for (int attempt = 0; attempt < 20; attempt++) {
        jedis.watch(toKey(part));
        Document document = Document.parseJson(jedis.get(toKey(part)));
        mutation.apply(document);
        simulateWork();
        var multi = jedis.multi();
        multi.set(toKey(part), document.updateTimestamp().toJson());
        if (multi.exec() != null) {
          return document;
        }
      }
    }
    throw new RejectedException(409, "too_many_conflicts");
  }

  public List<Document> queryDocuments(String sql, Object... arguments) throws SQLException {
    return queryRows(sql, arguments).stream().map(Document::fromRow).toList();
  }

  /** Returns the first row of {@code sql}, or an empty document. */
  public Document queryDocument(String sql, Object... arguments) throws SQLException {
    return queryDocuments(sql, arguments).stream().findFirst().orElseGet(Document::new);
  }

  public Document selectRow(String table) throws SQLException {
    return queryDocument("select * from @" + table + " where id = :id");
  }

  public Document lockRow(String table) throws SQLException {
    return queryDocument("select * from @" + table + " where id = :id for update");
  }

  /**
   * Inserts into a {@linkplain Flow#addRecordTable record table}. Returns the new UUID, or null
   * after a unique conflict.
   */
  public String insertRecord(String table, String kind, long recordAmount) throws SQLException {
    UUID recordId = UUID.randomUUID();
    try {
      update(
          "insert into @"
              + table
              + " (id, parent_id, actor, kind, amount, created_at) values (?, :id, :user, ?, ?, ?)",
          recordId,
          kind,
          recordAmount,
          Timestamp.from(Instant.now()));
      return recordId.toString();
    } catch (SQLException e) {
      if ("23505".equals(e.getSQLState())) {
        return null;
      }
      throw e;
    }
  }

  public long sumRecords(String table) throws SQLException {
    return queryLong("select coalesce(sum(amount), 0) from @" + table + " where parent_id = :id");
  }
}
