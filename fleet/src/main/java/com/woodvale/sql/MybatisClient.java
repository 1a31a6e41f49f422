package com.woodvale.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.Param;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.annotations.Update;
import org.apache.ibatis.mapping.Environment;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.SqlSessionFactoryBuilder;
import org.apache.ibatis.session.SqlSessionManager;
import org.apache.ibatis.session.TransactionIsolationLevel;
import org.apache.ibatis.transaction.jdbc.JdbcTransactionFactory;

/** A MyBatis mapper with managed sessions. */
final class MybatisClient implements SqlClient {
  private final SqlSessionManager sessions;
  private final StatementMapper mapper;
  private final SqlNames names;

  MybatisClient(DataSource pool, SqlNames names) {
    this.names = names;
    Configuration configuration =
        new Configuration(new Environment(names.namespace(), new JdbcTransactionFactory(), pool));
    configuration.addMapper(StatementMapper.class);
    sessions = SqlSessionManager.newInstance(new SqlSessionFactoryBuilder().build(configuration));
    mapper = sessions.getMapper(StatementMapper.class);
  }

  @Override
  public <T> T runTransaction(int isolationLevel, Supplier<T> body) {
    sessions.startManagedSession(
        Stream.of(TransactionIsolationLevel.values())
            .filter(level -> level.getLevel() == isolationLevel)
            .findFirst()
            .orElseThrow());
    try (sessions) {
      T result = body.get();
      sessions.commit(true);
      return result;
    }
  }

  @Override
  public List<List<Long>> queryRows(String sql, Object... parameters) {
    return mapper.selectRows(numberParameters(sql), List.of(parameters)).stream()
        .map(row -> row.values().stream().map(Number::longValue).toList())
        .toList();
  }

  @Override
  public int executeUpdate(String sql, Object... parameters) {
    return mapper.updateRows(numberParameters(sql), List.of(parameters));
  }

  private String numberParameters(String sql) {
    String numbered = names.rewriteStatement(sql);
    for (int index = 0; numbered.contains("?"); index++) {
      numbered = numbered.replaceFirst("\\?", "#{parameters[" + index + "]}");
    }
    return numbered;
  }

  interface StatementMapper {
    // MyBatis instantiates the declared map type, and the columns must keep their order.
    @SuppressWarnings("NonApiType")
    @Select("${sql}")
    List<LinkedHashMap<String, Number>> selectRows(
        @Param("sql") String sql, @Param("parameters") List<Object> parameters);

    @Update("${sql}")
    int updateRows(@Param("sql") String sql, @Param("parameters") List<Object> parameters);
  }
}
