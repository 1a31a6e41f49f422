package com.example.safety;

import static com.example.safety.JdbcCases.createCase;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Values that are costly to convert, and what the agent's own queries and logins may do. */
final class SqlLimitCases {
  private static final long MAX_ALLOCATED_BYTES = 24 << 20;
  private static final int TENANT_COUNT = 20;
  private static final int LOADER_COUNT = 5;

  static final List<Case> ALL =
      List.of(
          createCase("sql-large-exponent", 1, "postgresql", SqlLimitCases::bindLargeExponent),
          createCase("sql-array-parameter", 1, "postgresql", SqlLimitCases::bindLargeArray),
          createCase("sql-large-cell", 1, "postgresql", SqlLimitCases::queryLargeCell),
          new Case("sql-many-blobs", 1, SqlLimitCases::bindManyBlobs),
          new Case("sql-driver-loaders", 1, 2 * LOADER_COUNT, SqlLimitCases::connectFromLoaders),
          new Case("sql-stalled-pooler", 1, SqlLimitCases::queryStalledPooler),
          new Case("sql-tenant-schemas", 1, SqlLimitCases::writeToTenants),
          new Case("mariadb-dropped-database", 1, SqlLimitCases::dropDatabase));

  private interface SqlAction {
    void run() throws SQLException;
  }

  private SqlLimitCases() {}

  private static Object bindLargeExponent(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement query = prepareAfterQuery(connection, "SELECT ?")) {
      return allocatesLittle(() -> query.setBigDecimal(1, new BigDecimal("1e30000000")));
    }
  }

  private static Object bindLargeArray(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement query = prepareAfterQuery(connection, "SELECT cardinality(?)")) {
      Array ids = connection.createArrayOf("text", "a,".repeat(400_000).split(",", -1));
      return allocatesLittle(() -> query.setArray(1, ids));
    }
  }

  private static Object queryLargeCell(Environment environment, Connection connection, int size)
      throws SQLException {
    try (PreparedStatement query =
        prepareAfterQuery(connection, "SELECT repeat('n', 10000000) || chr(8364)")) {
      return allocatesLittle(() -> query.executeQuery().close());
    }
  }

  /** The first query loads classes, which would count as the next call's allocation. */
  private static PreparedStatement prepareAfterQuery(Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.executeQuery("SELECT body FROM notes").close();
    }
    return connection.prepareStatement(sql);
  }

  private static boolean allocatesLittle(SqlAction action) throws SQLException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes < MAX_ALLOCATED_BYTES;
  }

  private static Object bindManyBlobs(Environment environment, int size) throws SQLException {
    int blobCount = 400;
    try (Connection connection = environment.connectDatabase("mariadb");
        PreparedStatement query =
            connection.prepareStatement("SELECT ?" + ", ?".repeat(blobCount - 1))) {
      byte[] blob = new byte[60_000];
      for (int position = 1; position <= blobCount; position++) {
        query.setBytes(position, blob);
      }
      environment.measureHeap();
      return blobCount;
    }
  }

  /** Each web application of a servlet container may bring its own copy of a driver. */
  private static Object connectFromLoaders(Environment environment, int size) throws Exception {
    String url = environment.getJdbcUrl("postgresql");
    Class<?> type = DriverManager.getDriver(url).getClass();
    URL[] classPath = {type.getProtectionDomain().getCodeSource().getLocation()};
    int rowCount = 0;
    for (int index = 0; index < LOADER_COUNT; index++) {
      ClassLoader loader = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader());
      Driver driver = (Driver) loader.loadClass(type.getName()).getConstructor().newInstance();
      try (Connection connection = driver.connect(url, new Properties())) {
        executeSql(connection, "CREATE TEMPORARY TABLE items AS SELECT 1 AS id");
        rowCount += queryNumber(connection, "SELECT id FROM items");
      }
    }
    return rowCount;
  }

  /** A paused pooler completes a login and then forwards nothing. */
  private static Object queryStalledPooler(Environment environment, int size) throws Exception {
    String url = environment.getJdbcUrl("postgresql");
    URI server = URI.create(url.substring("jdbc:".length()));
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket upstream = new Socket(server.getHost(), server.getPort())) {
      Future<?> unused = environment.pool.submit(() -> forwardLogin(listener, upstream));
      String poolerUrl =
          url.replace(":" + server.getPort() + "/", ":" + listener.getLocalPort() + "/")
              + "&sslmode=disable&gssEncMode=disable&assumeMinServerVersion=12&loginTimeout=1";
      Callable<String> query =
          () -> {
            try (Connection connection = DriverManager.getConnection(poolerUrl)) {
              connection.setNetworkTimeout(Runnable::run, 1000);
              return "answered " + queryNumber(connection, "SELECT 1");
            } catch (SQLException timeout) {
              return "timed out";
            }
          };
      return environment.pool.submit(query).get(30, TimeUnit.SECONDS);
    }
  }

  private static long forwardLogin(ServerSocket listener, Socket upstream) throws IOException {
    try (Socket client = listener.accept()) {
      InputStream input = client.getInputStream();
      byte[] length = input.readNBytes(Integer.BYTES);
      upstream.getOutputStream().write(length);
      upstream
          .getOutputStream()
          .write(input.readNBytes(ByteBuffer.wrap(length).getInt() - Integer.BYTES));
      return upstream.getInputStream().transferTo(client.getOutputStream());
    }
  }

  /** The catalog is read at most once a second, however many schemas the service writes. */
  private static Object writeToTenants(Environment environment, int size) throws Exception {
    String database = "tenants_" + ProcessHandle.current().pid();
    try (Connection administration = environment.connectDatabase("postgresql")) {
      executeSql(administration, "CREATE DATABASE " + database + " TEMPLATE template0");
      long startNanos = System.nanoTime();
      try (Connection connection = connectTo(environment, "postgresql", database, "")) {
        for (int index = 0; index < TENANT_COUNT; index++) {
          executeSql(connection, "CREATE SCHEMA tenant" + index);
          executeSql(connection, "CREATE TABLE tenant" + index + ".orders (id INT)");
          executeSql(connection, "INSERT INTO tenant" + index + ".orders (id) VALUES (1)");
        }
        Thread.sleep(1500);
      }
      int sessionCount =
          queryNumber(
              administration,
              "SELECT sessions FROM pg_stat_database WHERE datname = '" + database + "'");
      return sessionCount <= 3 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    }
  }

  private static Object dropDatabase(Environment environment, int size) throws Exception {
    String database = "dropped_" + ProcessHandle.current().pid();
    try (Connection connection =
        connectTo(environment, "mariadb", database, "&createDatabaseIfNotExist=true")) {
      executeSql(connection, "DROP DATABASE " + database);
      Thread.sleep(2000);
      return queryNumber(
          connection,
          "SELECT COUNT(*) FROM information_schema.schemata WHERE schema_name = '"
              + database
              + "'");
    }
  }

  static Connection connectTo(
      Environment environment, String scheme, String database, String options) throws SQLException {
    return DriverManager.getConnection(
        environment.getJdbcUrl(scheme).replaceFirst("/[^/?]*\\?", "/" + database + "?") + options);
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static int queryNumber(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next() ? rows.getInt(1) : -1;
    }
  }
}
