package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginProbeTest {
  private final List<String> calls = new ArrayList<>();

  @Test
  void probeOpensNoCursor() throws SQLException {
    IdentityProbe.listRows(createStub(Connection.class), "SHOW REPLICA STATUS");

    assertThat(calls).containsSubsequence("setFetchSize 0", "executeQuery SHOW REPLICA STATUS");
  }

  /** Every result set of the stub is empty. */
  private <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              calls.add(method.getName() + (arguments == null ? "" : " " + arguments[0]));
              Class<?> resultType = method.getReturnType();
              if (resultType.isInterface()) {
                return createStub(resultType);
              }
              return resultType == boolean.class ? false : null;
            }));
  }
}
