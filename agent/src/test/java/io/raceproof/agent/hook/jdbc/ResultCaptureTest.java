package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.StatementModel;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultCaptureTest {
  @ParameterizedTest
  @CsvSource({"500, true", "3000000, false"})
  void requestsGeneratedKeysOnlyForASmallInsert(int rowCount, boolean expectsRequest)
      throws Exception {
    List<String> calledMethods = new ArrayList<>();
    Statement statement =
        (Statement)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Statement.class},
                (proxy, method, arguments) -> {
                  calledMethods.add(method.getName());
                  throw new SQLException("generated keys not requested");
                });
    Execution insert =
        new Execution(
            new SqlStatement("insert into archive select * from orders", List.of()),
            StatementModel.ofKind(StatementModel.Kind.INSERT),
            SqlResult.ofUpdateCount(0));

    assertThat(new ResultCapture(statement, List.of(insert)).captureResults(rowCount, null))
        .extracting(Execution::result)
        .containsExactly(SqlResult.ofUpdateCount(rowCount));
    assertThat(calledMethods.contains("getGeneratedKeys")).isEqualTo(expectsRequest);
  }
}
