package io.raceproof.stores.sql.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnmatchedValuesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT count(*) FROM t WHERE link = 'X' | 0 | true
          SELECT count(*) + 1 FROM t WHERE link = 'X' | 1 | true
          SELECT count(*) = 0 FROM t WHERE link = 'X' | 1 | true
          SELECT exists(SELECT 1 FROM t WHERE link = 'X') | 0 | true
          SELECT 1 WHERE NOT exists(SELECT 1 FROM t WHERE link = 'X') | 1 | true
          SELECT (SELECT count(*) FROM t WHERE link = 'X') | 0 | true
          SELECT n FROM (SELECT count(*) AS n FROM t WHERE link = 'X') c | 0 | true
          SELECT coalesce(max(id), 7) FROM t WHERE link = 'X' | 7 | true
          SELECT id FROM t WHERE id = 7 OR link = 'X' | 7 | true
          SELECT id FROM t WHERE link = 'X' UNION SELECT id FROM u | 7 | true
          SELECT link FROM t WHERE link IN ('X', 'Y') | Y | true
          SELECT id FROM t WHERE link <> 'X' | 7 | true
          SELECT u.id FROM u LEFT JOIN t ON t.link = 'X' | 7 | true
          SELECT 'X' FROM t WHERE id = 7 | X | true
          SELECT balance FROM t WHERE link = 'X' | 0 | false
          SELECT count(*) FROM t WHERE link = 'X' | 2 | false
          SELECT coalesce(sum(amount), 0) FROM t WHERE link = 'X' | 30 | false
          SELECT link FROM t WHERE link IN ('X', 'Y') | X | false
          SELECT u.id FROM u JOIN t ON t.id = u.id WHERE t.link = 'X' | 7 | false
          """)
  void valueIsMatchedOnlyIfTheResultRequiresARowWithIt(String sql, String cell, boolean unmatched) {
    SqlStatement statement = SqlTemplate.of(sql, SqlDialect.MYSQL).bindParameters(List.of());
    Execution query =
        new Execution(
            statement,
            StatementParser.parseTemplate(statement.template()),
            new SqlResult("", -1, false, List.of("c"), List.of(List.of(SqlValue.ofText(cell)))));

    assertThat(UnmatchedValues.listValues(query).contains(SqlValue.ofText("X")))
        .isEqualTo(unmatched);
  }
}
