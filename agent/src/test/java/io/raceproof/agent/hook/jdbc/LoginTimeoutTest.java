package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoginTimeoutTest {
  @ParameterizedTest
  @CsvSource({
    "jdbc:mysql://localhost/shop?connectTimeout=500, 0",
    "jdbc:mariadb://localhost/shop?connectTimeout=500, 500",
    "jdbc:postgresql://localhost/shop?connectTimeout=5, 0",
    "jdbc:postgresql://localhost/shop?loginTimeout=5, 5000"
  })
  void usesOnlyAnOptionThatBoundsTheLogin(String url, int expectedMillis) {
    assertThat(LoginTimeout.findMillis(Objects.requireNonNull(JdbcUrl.parseUrl(url)), null))
        .isEqualTo(expectedMillis);
  }
}
