package io.raceproof.agent.hook.jdbc;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What JDBC does not offer, through each driver's own members. Thread-safe. */
final class DriverInternals {
  private static final int IN_TRANSACTION_FLAG = 1;
  private static final Map<Class<?>, Optional<Rewinder>> REWINDERS = new ConcurrentHashMap<>();

  private static final Map<Class<?>, Optional<Method>> STATE_GETTERS = new ConcurrentHashMap<>();

  private DriverInternals() {}

  /**
   * Moves a forward-only result set before its first row. Returns false, with no effect, unless the
   * driver has buffered all rows.
   */
  static boolean rewindRows(ResultSet rows) throws ReflectiveOperationException, SQLException {
    // With several hosts in its URL, MySQL's driver returns a proxy.
    ResultSet target = Proxy.isProxyClass(rows.getClass()) ? rows.unwrap(ResultSet.class) : rows;
    Optional<Rewinder> rewinder =
        REWINDERS.computeIfAbsent(target.getClass(), DriverInternals::findRewinder);
    return rewinder.isPresent() && rewinder.get().rewindRows(target);
  }

  /** Whether PostgreSQL will answer a commit by rolling back, which its driver does not report. */
  static boolean isTransactionAborted(Connection connection) {
    try {
      Optional<Method> getState =
          STATE_GETTERS.computeIfAbsent(connection.getClass(), DriverInternals::findStateGetter);
      return getState.isPresent() && getState.get().invoke(connection).toString().equals("FAILED");
    } catch (ReflectiveOperationException unsupportedVersion) {
      return false;
    }
  }

  /** Whether the {@code initSql} of MariaDB's driver has left a new connection in a transaction. */
  static boolean hasLoginTransaction(Connection connection) throws SQLException {
    if (connection.getAutoCommit()) {
      return false;
    }
    try {
      Method getContext = connection.getClass().getMethod("getContext");
      Method getStatus = getContext.getReturnType().getMethod("getServerStatus");
      return ((int) getStatus.invoke(getContext.invoke(connection)) & IN_TRANSACTION_FLAG) != 0;
    } catch (ReflectiveOperationException versionWithoutInitSql) {
      return false;
    }
  }

  private static Optional<Method> findStateGetter(Class<?> type) {
    return Stream.of(type.getMethods())
        .filter(
            method ->
                type.getName().startsWith("org.postgresql.")
                    && method.getName().equals("getTransactionState"))
        .findFirst();
  }

  private static Optional<Rewinder> findRewinder(Class<?> type) {
    try {
      return Optional.ofNullable(
          switch (type.getSimpleName()) {
            case "PgResultSet" -> createPostgresqlRewinder(type);
            case "ResultSetImpl" -> createMysqlRewinder(type);
            case "JDBC4ResultSet", "JDBC42ResultSet" ->
                createMysql5Rewinder(
                    Class.forName("com.mysql.jdbc.ResultSetImpl", false, type.getClassLoader())
                        .getDeclaredField("rowData"));
            case "CompleteResult" -> createMariadbRewinder(type.getSuperclass());
            default -> null;
          });
    } catch (ReflectiveOperationException unsupportedVersion) {
      return Optional.empty();
    }
  }

  private static Rewinder createPostgresqlRewinder(Class<?> type) throws NoSuchFieldException {
    Field cursor = type.getDeclaredField("cursor");
    Field currentRow = type.getDeclaredField("currentRow");
    Optional<Field> wasNull = findMember(type.getDeclaredFields(), "wasNullFlag");
    cursor.setAccessible(true);
    currentRow.setAccessible(true);
    return rows -> {
      boolean buffered = cursor.get(rows) == null;
      if (buffered) {
        currentRow.setInt(rows, -1);
        if (wasNull.isPresent()) {
          wasNull.get().setBoolean(rows, false);
        }
      }
      return buffered;
    };
  }

  private static Rewinder createMysqlRewinder(Class<?> type) throws NoSuchMethodException {
    Method getRows = type.getMethod("getRows");
    Optional<Method> updateValidity =
        findMember(type.getDeclaredMethods(), "setRowPositionValidity");
    Method beforeFirst = getRows.getReturnType().getMethod("beforeFirst");
    return rows -> {
      Object buffer = getRows.invoke(rows);
      boolean buffered = buffer.getClass().getName().endsWith(".ResultsetRowsStatic");
      if (buffered) {
        beforeFirst.invoke(buffer);
        if (updateValidity.isPresent()) {
          updateValidity.get().invoke(rows);
        }
      }
      return buffered;
    };
  }

  /** Also clears the state from which {@code wasNull} answers, where the version has it. */
  private static Rewinder createMariadbRewinder(Class<?> resultType) {
    Optional<Field> length = findMember(resultType.getDeclaredFields(), "fieldLength");
    Optional<Field> nullBitmap = findMember(resultType.getDeclaredFields(), "nullBitmap");
    Optional<Method> setter =
        length.flatMap(field -> findMember(field.getType().getMethods(), "set"));
    return rows -> {
      rows.beforeFirst();
      if (setter.isPresent()) {
        setter.get().invoke(length.orElseThrow().get(rows), 0);
      }
      if (nullBitmap.isPresent() && nullBitmap.get().get(rows) instanceof byte[] bits) {
        Arrays.fill(bits, (byte) 0);
      }
      return true;
    };
  }

  private static <T extends AccessibleObject & Member> Optional<T> findMember(
      T[] members, String name) {
    return Stream.of(members)
        .filter(member -> member.getName().equals(name) && member.trySetAccessible())
        .findFirst();
  }

  private static Rewinder createMysql5Rewinder(Field rowData) {
    rowData.setAccessible(true);
    return rows -> {
      boolean buffered = rowData.get(rows).getClass().getName().endsWith(".RowDataStatic");
      if (buffered) {
        rows.beforeFirst();
      }
      return buffered;
    };
  }

  private interface Rewinder {
    boolean rewindRows(ResultSet rows) throws ReflectiveOperationException, SQLException;
  }
}
