package com.woodvale.sql;

import java.sql.Connection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.hibernate.cfg.JdbcSettings;
import org.jspecify.annotations.Nullable;

/** Hibernate sessions, one for each transaction. */
final class HibernateClient implements SqlClient {
  private static final ThreadLocal<@Nullable Session> SESSION = new ThreadLocal<>();
  private final SessionFactory factory;
  private final UnaryOperator<String> tableQualifier;

  HibernateClient(SessionFactory factory, SqlNames names) {
    this.factory = factory;
    tableQualifier = names::rewriteStatement;
  }

  static SessionFactory createFactory(DataSource pool) {
    Configuration configuration =
        new Configuration()
            .addAnnotatedClass(StockItem.class)
            .addAnnotatedClass(VersionedStockItem.class)
            .addAnnotatedClass(CustomerOrder.class);
    configuration.getProperties().put(JdbcSettings.JAKARTA_NON_JTA_DATASOURCE, pool);
    return configuration.buildSessionFactory();
  }

  @Override
  public <T> T runTransaction(int isolationLevel, Supplier<T> body) {
    try (Session session = factory.withOptions().statementInspector(tableQualifier).openSession()) {
      SESSION.set(session);
      return session.fromTransaction(
          transaction -> {
            session.doWork(connection -> connection.setTransactionIsolation(isolationLevel));
            return body.get();
          });
    } finally {
      SESSION.remove();
    }
  }

  /**
   * Applies {@code action} to the current transaction's session, or to that of a new transaction.
   */
  <T> T useSession(Function<Session, T> action) {
    Session session = SESSION.get();
    return session != null
        ? action.apply(session)
        : runTransaction(Connection.TRANSACTION_READ_COMMITTED, () -> useSession(action));
  }

  @Override
  public List<List<Long>> queryRows(String sql, Object... parameters) {
    return useSession(
        session -> {
          var query = session.createNativeQuery(sql, Object[].class);
          for (int index = 0; index < parameters.length; index++) {
            query.setParameter(index + 1, parameters[index]);
          }
          return query.getResultList().stream()
              .map(row -> Stream.of(row).map(cell -> ((Number) cell).longValue()).toList())
              .toList();
        });
  }

  @Override
  public int executeUpdate(String sql, Object... parameters) {
    return useSession(
        session -> {
          var query = session.createNativeMutationQuery(sql);
          for (int index = 0; index < parameters.length; index++) {
            query.setParameter(index + 1, parameters[index]);
          }
          return query.executeUpdate();
        });
  }
}
