package com.woodvale.sql;

import com.woodvale.util.Address;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.hibernate.SessionFactory;
import org.jspecify.annotations.Nullable;

/** A process's connection pool for the fleet's database. Thread-safe. */
public final class SqlDatabase {
  private static final int MAX_POOL_SIZE = 32;
  private static final Map<Address, SqlDatabase> DATABASES = new ConcurrentHashMap<>();
  private final SqlEngine engine;
  private final HikariDataSource pool;
  private @Nullable SessionFactory sessionFactory;

  private SqlDatabase(SqlEngine engine, Address address) {
    this.engine = engine;
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(engine.formatUrl(address, SqlEngine.DATABASE));
    config.setUsername(SqlEngine.USER);
    config.setMinimumIdle(4);
    config.setMaximumPoolSize(MAX_POOL_SIZE);
    pool = new HikariDataSource(config);
  }

  public static SqlDatabase getDatabase(SqlEngine engine, Address address) {
    return DATABASES.computeIfAbsent(address, unused -> new SqlDatabase(engine, address));
  }

  public DataSource getPool() {
    return pool;
  }

  /** Makes later Hibernate repositories use {@code factory}, which must use this pool. */
  public synchronized void setSessionFactory(SessionFactory factory) {
    sessionFactory = factory;
  }

  public synchronized Repository createRepository(SqlLibrary library, SqlNames names) {
    return switch (library) {
      case JDBC -> new Repository(new JdbcClient(pool, names), engine);
      case JDBC_TEMPLATE -> new Repository(new JdbcTemplateClient(pool, names), engine);
      case MYBATIS -> new Repository(new MybatisClient(pool, names), engine);
      case HIBERNATE -> {
        if (sessionFactory == null) {
          sessionFactory = HibernateClient.createFactory(pool);
        }
        yield new EntityRepository(new HibernateClient(sessionFactory, names), engine);
      }
    };
  }
}
