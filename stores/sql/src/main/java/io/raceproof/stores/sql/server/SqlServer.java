package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SessionDefaults;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlValue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** A private database server on loopback, which accepts {@link #USER} without a password. */
interface SqlServer extends Closeable {
  String USER = SqlSession.SANDBOX_USER;

  void createDatabase(String name, String schema) throws SQLException;

  Connection openConnection(String database) throws SQLException;

  /** Makes {@code connection} skip foreign key checks, and bounds its lock waits. */
  void configureControlConnection(Connection connection) throws SQLException;

  /** Makes {@code setting} the default of new connections. */
  void applySetting(SqlSession.Setting setting) throws SQLException;

  /**
   * Gives new connections the {@code defaults} of a production server that runs {@code product}.
   */
  default void applyDefaults(SessionDefaults defaults, String product) throws SQLException {}

  /**
   * Runs a script with the engine's own client, past any failed statement, and returns its output.
   */
  String runScript(String database, Path script) throws IOException;

  /**
   * Returns for each of {@code queries} an equivalent one that is cheaper to repeat on {@code
   * connection}. The results of earlier calls become invalid.
   */
  default List<String> prepareQueries(Connection connection, List<String> queries)
      throws SQLException {
    return queries;
  }

  /** Returns a query whose result changes whenever a table or index definition does. */
  String getSchemaVersionQuery();

  /** Returns a query for the rows of {@link StoredCode#of}. */
  String getStoredCodeQuery();

  /**
   * Returns the text of {@code table}'s CHECK constraints, each enum column with its labels, each
   * column with an SRID, and each index that needs a column to be an array.
   */
  List<String> listValueConstraints(Connection connection, String schema, String table)
      throws SQLException;

  List<String> listCaseInsensitiveColumns(Connection connection, String schema, String table)
      throws SQLException;

  default boolean isTransactional(Connection connection, String table) throws SQLException {
    return true;
  }

  /** Whether a column may keep the server's real clock in whole seconds. */
  default boolean storesRealSeconds(Connection connection) throws SQLException {
    return false;
  }

  /** Returns the root table of each partition, by lower-case names. */
  Map<String, String> listPartitions(Connection connection) throws SQLException;

  /**
   * Moves each sequence of the connection's database to {@link GeneratedKeys}, and on by the next
   * of {@code distances}.
   */
  void advanceSequences(Connection connection, IntSupplier distances) throws SQLException;

  /** Returns what precedes VALUES in an INSERT that sets identity columns. */
  String getIdentityOverride();

  void bindValue(PreparedStatement statement, int index, SqlValue value) throws SQLException;

  /** Creates an empty large object for each reference in {@code table} that has none. */
  default void createLargeObjects(Connection connection, Table table) throws SQLException {}
}
