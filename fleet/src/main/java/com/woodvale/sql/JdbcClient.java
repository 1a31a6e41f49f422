package com.woodvale.sql;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Plain JDBC. */
final class JdbcClient implements SqlClient {
  private static final ThreadLocal<@Nullable Connection> TRANSACTION = new ThreadLocal<>();
  private final DataSource pool;
  private final SqlNames names;

  JdbcClient(DataSource pool, SqlNames names) {
    this.pool = pool;
    this.names = names;
  }

  @Override
  public <T> T runTransaction(int isolationLevel, Supplier<T> body) {
    // The pool rolls back a connection that returns without a commit.
    try (Connection connection = pool.getConnection()) {
      connection.setTransactionIsolation(isolationLevel);
      connection.setAutoCommit(false);
      TRANSACTION.set(connection);
      T result = body.get();
      connection.commit();
      return result;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    } finally {
      TRANSACTION.remove();
    }
  }

  @Override
  public List<List<Long>> queryRows(String sql, Object... parameters) {
    List<List<Long>> rows = new ArrayList<>();
    executeStatement(sql, parameters, rows);
    return rows;
  }

  @Override
  public int executeUpdate(String sql, Object... parameters) {
    return executeStatement(sql, parameters, new ArrayList<>());
  }

  private int executeStatement(String sql, Object[] parameters, List<List<Long>> rows) {
    Connection transaction = TRANSACTION.get();
    try (Connection borrowed = transaction == null ? pool.getConnection() : null;
        PreparedStatement statement =
            requireNonNull(transaction == null ? borrowed : transaction)
                .prepareStatement(names.rewriteStatement(sql))) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      if (statement.execute()) {
        for (ResultSet result = statement.getResultSet(); result.next(); ) {
          rows.add(SqlClient.readRow(result));
        }
      }
      return statement.getUpdateCount();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
