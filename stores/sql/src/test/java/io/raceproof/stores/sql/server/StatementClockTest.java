package io.raceproof.stores.sql.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.stores.sql.model.SqlDialect;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class StatementClockTest {
  @Test
  void startsAtTheRealTimeBeforeTheFirstReset() {
    BigDecimal startSeconds = BigDecimal.valueOf(System.currentTimeMillis(), 3);

    assertThat(
            new BigDecimal(
                new StatementClock().takeSetting(SqlDialect.MYSQL).replace("SET timestamp = ", "")))
        .isGreaterThan(startSeconds);
  }
}
