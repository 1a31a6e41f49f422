package io.raceproof.stores.sql.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements of two services conflict however they name a row, or are counted as unwatched. */
class RowSpellingTest {
  private final List<String> unwatched = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      type = 'promo' | INSERT INTO t (id, type) VALUES (1, 'promo')
      start_time < '2031-01-02' AND end_time > '2031-01-01' | INSERT INTO t (id, start_time) VALUES (1, '2031-01-01')
      id = 7 | INSERT INTO t (id, n) SELECT a, b FROM unnest(ARRAY[7], ARRAY[1]) AS u(a, b)
      id = 7 | UPDATE t w SET n = w.n + v.n FROM (VALUES (7, 1)) AS v(id, n) WHERE w.id = v.id
      id = 7 | UPDATE t w SET n = w.n + v.n FROM (VALUES (7, 1)) AS v(id, n) WHERE v.id = w.id
      id = 7 | UPDATE t SET n = n + 1 WHERE id IN (SELECT unnest(ARRAY[6, 7]))
      id = 7 | UPDATE t SET n = n + 1 WHERE (7 IS NULL OR id = 7)
      id = 7 | DELETE FROM t WHERE (id, kind) IN ((6, 'a'), (7, 'b'))
      id = 7 | SET STATEMENT max_statement_time = 5, sort_buffer_size = 6 FOR UPDATE t SET n = 1 WHERE id = 7
      id = 0x3f2a | UPDATE t SET n = 1 WHERE id = unhex('3F2A')
      id = 0x3f2a | UPDATE t SET n = 1 WHERE id = uuid_to_bin('3f-2a')
      id = 0x4e8a7b4d3f2a9c1e9a | UPDATE t SET n = 1 WHERE id = uuid_to_bin('3f2a9c1e-7b4d-4e8a-9a', 1)
      code = 'GIFT' | UPDATE t SET n = 1 WHERE code = 'GIFT  '
      """)
  void writeConflictsWithTheQueryOfItsRow(String filter, String write) {
    assertThat(listResources(write))
        .containsAnyElementsOf(listResources("SELECT n FROM t WHERE " + filter));
    assertThat(unwatched).isEmpty();
  }

  @Test
  void longKeyListIsRecordedOrCounted() {
    assertThat(listResources(formatBulkUpdate(1000))).map(Resource::key).contains("t:id=999");
    assertThat(unwatched).isEmpty();

    listResources(formatBulkUpdate(2001));
    assertThat(unwatched).singleElement().asString().startsWith("key beyond the first 2000");
  }

  @Test
  void writeThatNamesNoRowIsCounted() {
    listResources("UPDATE t SET n = 0 WHERE state = 'due' AND day <= 5");

    assertThat(unwatched)
        .singleElement()
        .asString()
        .startsWith("write without an identifying value");
  }

  private static String formatBulkUpdate(int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(", ", "UPDATE t SET n = 0 WHERE id IN (", ")"));
  }

  /** Each statement has a classifier of its own, as in separate services. */
  private List<Resource> listResources(String sql) {
    SqlStatement statement = SqlTemplate.of(sql, SqlDialect.MYSQL).bindParameters(List.of());
    Execution execution =
        new Execution(
            statement,
            StatementParser.parseTemplate(statement.template()),
            SqlResult.ofUpdateCount(1));
    return new SqlClassifier("mysql://1/shop")
        .classifyRequest(SqlRequest.Kind.AUTOCOMMIT, List.of(execution), unwatched::add).stream()
            .map(Access::resource)
            .toList();
  }
}
