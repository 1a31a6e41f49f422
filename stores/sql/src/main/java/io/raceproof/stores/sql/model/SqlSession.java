package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.Bytes;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The circumstances of a SQL operation, stored as its seed hints.
 *
 * @param transactionId unique within the process; 0 for a statement in autocommit mode
 * @param snapshotReads whether non-locking reads see the state at the transaction's first read
 * @param constraints production's constraints on the tables that the operation writes; null if it
 *     writes none, in a sandbox, and from an agent that predates them
 */
public record SqlSession(
    Server server,
    long transactionId,
    boolean snapshotReads,
    @Nullable SchemaConstraints constraints) {
  /** Names the line that holds the schema's digest. Two lines for each table follow it. */
  private static final String CONSTRAINTS_VERSION = "constraints1";

  /** Names the line that holds the address. One line with the rest of the route follows it. */
  private static final String ROUTE_VERSION = "route1";

  /** Names the line that holds the SQL mode. One line with the two time zone offsets follows it. */
  private static final String DEFAULTS_VERSION = "defaults1";

  /** The user that a private server accepts without a password. */
  public static final String SANDBOX_USER = "root";

  public SqlSession(Server server, long transactionId, boolean snapshotReads) {
    this(server, transactionId, snapshotReads, null);
  }

  public static SqlSession fromBytes(Bytes bytes) {
    LineReader reader = new LineReader(bytes.toUtf8());
    List<String> fields = reader.readFields(6);
    List<Setting> settings = new ArrayList<>();
    SchemaConstraints constraints = null;
    SqlRoute route = SqlRoute.DIRECT;
    SessionDefaults defaults = null;
    while (reader.hasLine()) {
      List<String> setting = reader.readFields(2);
      if (setting.get(0).equals(CONSTRAINTS_VERSION)) {
        constraints = new SchemaConstraints(setting.get(1), readTables(reader));
      } else if (setting.get(0).equals(ROUTE_VERSION)) {
        List<String> rest = reader.readFields(3);
        route =
            new SqlRoute(
                setting.get(1), rest.get(0), SqlRoute.Role.valueOf(rest.get(1)), rest.get(2));
      } else if (setting.get(0).equals(DEFAULTS_VERSION)) {
        List<String> offsets = reader.readFields(2);
        defaults =
            new SessionDefaults(
                ZoneOffset.of(offsets.get(0)), ZoneOffset.of(offsets.get(1)), setting.get(1));
      } else {
        settings.add(new Setting(setting.get(0), setting.get(1)));
      }
    }
    return new SqlSession(
        new Server(
            fields.get(0),
            fields.get(1),
            fields.get(2),
            settings,
            Integer.parseInt(fields.get(5)),
            route,
            defaults),
        Long.parseLong(fields.get(3)),
        Boolean.parseBoolean(fields.get(4)),
        constraints);
  }

  public Bytes toBytes() {
    LineWriter writer =
        new LineWriter()
            .writeFields(
                server.hostName,
                server.product,
                server.schema,
                transactionId,
                snapshotReads,
                server.networkId);
    server.settings.forEach(setting -> writer.writeFields(setting.name, setting.value));
    SessionDefaults defaults = server.defaults;
    if (defaults != null) {
      writer
          .writeFields(DEFAULTS_VERSION, defaults.sqlMode())
          .writeFields(defaults.serverOffset(), defaults.clientOffset());
    }
    SqlRoute route = server.route;
    writer
        .writeFields(ROUTE_VERSION, route.address())
        .writeFields(route.alias(), route.role().name(), route.instance());
    if (constraints != null) {
      writer.writeFields(CONSTRAINTS_VERSION, constraints.digest());
      constraints
          .byTable()
          .forEach(
              (table, descriptions) ->
                  writer.writeFields(table).writeFields(descriptions.toArray()));
    }
    return writer.toBytes();
  }

  private static Map<String, List<String>> readTables(LineReader reader) {
    Map<String, List<String>> byTable = new HashMap<>();
    while (reader.hasLine()) {
      byTable.put(reader.readFields(1).get(0), reader.readFields());
    }
    return byTable;
  }

  /**
   * What a new connection found out about its server.
   *
   * @param product {@code postgresql}, {@code mariadb} or {@code mysql}
   * @param schema the schema of unqualified table names; empty on MySQL
   * @param settings the server's defaults that affect concurrency, such as the isolation level
   * @param networkId identifies the client's network if the server's address is loopback; else 0
   * @param defaults null on PostgreSQL, and from an agent that predates them
   */
  public record Server(
      String hostName,
      String product,
      String schema,
      List<Setting> settings,
      int networkId,
      SqlRoute route,
      @Nullable SessionDefaults defaults) {
    public Server(
        String hostName, String product, String schema, List<Setting> settings, int networkId) {
      this(hostName, product, schema, settings, networkId, SqlRoute.DIRECT, null);
    }

    /** A reported identity makes the client's network irrelevant. */
    public Server withRoute(SqlRoute replacement) {
      return new Server(
          hostName,
          product,
          schema,
          settings,
          replacement.role() == SqlRoute.Role.UNKNOWN ? networkId : 0,
          replacement,
          defaults);
    }

    public Server withSchema(String replacement) {
      return new Server(hostName, product, replacement, settings, networkId, route, defaults);
    }
  }

  public record Setting(String name, String value) {}
}
