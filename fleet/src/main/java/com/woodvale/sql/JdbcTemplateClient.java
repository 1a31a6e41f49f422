package com.woodvale.sql;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Spring's JdbcTemplate and transaction manager. */
final class JdbcTemplateClient implements SqlClient {
  private final JdbcTemplate template;
  private final DataSourceTransactionManager transactionManager;
  private final SqlNames names;

  JdbcTemplateClient(DataSource pool, SqlNames names) {
    this.names = names;
    template = new JdbcTemplate(pool);
    transactionManager = new DataSourceTransactionManager(pool);
  }

  @Override
  public <T> T runTransaction(int isolationLevel, Supplier<T> body) {
    TransactionTemplate transaction = new TransactionTemplate(transactionManager);
    transaction.setIsolationLevel(isolationLevel);
    return requireNonNull(transaction.execute(status -> body.get()));
  }

  @Override
  public List<List<Long>> queryRows(String sql, Object... parameters) {
    return template.query(
        names.rewriteStatement(sql), (rows, rowIndex) -> SqlClient.readRow(rows), parameters);
  }

  @Override
  public int executeUpdate(String sql, Object... parameters) {
    return template.update(names.rewriteStatement(sql), parameters);
  }
}
