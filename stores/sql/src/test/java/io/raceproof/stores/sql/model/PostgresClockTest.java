package io.raceproof.stores.sql.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresClockTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT now()",
        "/* hint */ delete from t where expires < NOW ( )",
        "update t set at = current_timestamp(3)",
        "with old as (select localtimestamp) table old",
        "create table t (); insert into t values (pg_catalog.clock_timestamp())",
        "(select extract(day from current_date))"
      })
  void replacesAClockFunction(String sql) {
    assertThat(PostgresClock.replaceFunctions(sql))
        .containsOnlyOnce("current_setting('raceproof.now'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select 'now()', \"current_date\", $$ now() $$ -- now()",
        "select snow(), shop.now(), current_dates, t.current_date, 1 as current_date",
        "select {fn now()}",
        "insert into t values (1); create table u (at timestamp default now())"
      })
  void keepsAnyOtherText(String sql) {
    assertThat(PostgresClock.replaceFunctions(sql)).isEqualTo(sql);
  }
}
