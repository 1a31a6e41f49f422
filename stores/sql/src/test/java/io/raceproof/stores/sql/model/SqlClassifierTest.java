package io.raceproof.stores.sql.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.stores.sql.model.SqlRequest.Kind;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlClassifierTest {
  private static final SqlResult ONE_ROW = SqlResult.ofUpdateCount(1);
  private final SqlClassifier classifier = new SqlClassifier("postgresql://10.0.0.1:5432/shop");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      UPDATE stock SET n = 4 WHERE id = 7 | WRITE stock:id=7
      update `Stock` s set s.n = s.n - 1 where s.id = '7' | INCREMENT stock:id=7
      UPDATE stock SET n = n - 1 WHERE id = 7.0 AND n >= 1 | CLAIM stock:id=7
      UPDATE stock SET n = 4, version = 3 WHERE id = 7 AND version = 2 | CLAIM stock:id=7
      UPDATE stock SET n = greatest(n - 1, 0) WHERE 7 = id | UPDATE stock:id=7
      DELETE FROM shop.lines WHERE cart_id IN (1, 2) AND status = 'x' | DELETE lines:cart_id=1; DELETE lines:cart_id=2
      INSERT INTO uses (code, status, at) VALUES ('A', 'new', now()), ('B', 'new', now()) | APPEND uses:code=A; APPEND uses:code=B; APPEND uses:*; APPEND uses:code=a; APPEND uses:code=b
      INSERT INTO uses (code) VALUES ('A') | APPEND uses:code=A; APPEND uses:*; APPEND uses:code=a
      SELECT 1 FROM users WHERE name = 'ann' OR (email = 'a@b' AND status = 'new') | READ users:*; READ users:name=ann; READ users:email=a@b
      INSERT INTO uses SET code = 'A' | APPEND uses:code=A; APPEND uses:*; APPEND uses:code=a
      INSERT IGNORE INTO uses (code) VALUES ('A') | CLAIM uses:code=A; APPEND uses:*; CLAIM uses:code=a
      INSERT INTO uses (code) VALUES ('A') ON CONFLICT (code) DO NOTHING | CLAIM uses:code=A; APPEND uses:*; CLAIM uses:code=a
      INSERT INTO t (id, total) VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET total = t.total + EXCLUDED.total | INCREMENT t:id=1; APPEND t:*
      INSERT INTO t (id, total) VALUES (1, 2) ON DUPLICATE KEY UPDATE total = VALUES(total) | WRITE t:id=1; APPEND t:*
      merge into m as t using (select cast(1 as bigint) id, cast(2 as numeric(38,2)) total) as s on (t.id=s.id) when not matched then insert (id, total) values (s.id, s.total) when matched and s.total is null then delete when matched then update set total = s.total | READ m:id=1; WRITE m:id=1; APPEND m:*
      merge into m as t using (select cast('a' as uuid) uuid, cast(2 as int) number, cast(3 as int) version) as s on (t.uuid=s.uuid) when not matched then insert (uuid, total, version) values (s.uuid, s.number, s.version) when matched and t.version<=s.version then update set total = s.number, version = s.version | READ m:uuid=a; CLAIM m:uuid=a; APPEND m:*
      MERGE INTO t USING (VALUES (1, 2)) s (k, n) ON k = id WHEN MATCHED THEN UPDATE SET total = total + n WHEN NOT MATCHED THEN INSERT (id, total) VALUES (k, n) | READ t:id=1; INCREMENT t:id=1; APPEND t:*
      MERGE INTO t USING (SELECT 1::int AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id) | READ t:id=1; CLAIM t:id=1; APPEND t:*
      REPLACE INTO t (id, total) VALUES (1, 2) | WRITE t:id=1; APPEND t:*
      INSERT INTO uses (code) SELECT 'A' WHERE NOT EXISTS (SELECT 1 FROM uses WHERE code = 'A') | READ uses:code=A; CLAIM uses:code=A; APPEND uses:*; READ uses:code=a; CLAIM uses:code=a
      SELECT EXISTS (SELECT 1 FROM users WHERE lower(email) = lower('a@b')) | READ users:email=a@b
      SELECT coalesce(sum(amount), 0) FROM ledger WHERE account_id = 3 AND at > now() - interval '1 day' | READ ledger:account_id=3
      SELECT * FROM jobs WHERE status = 'new' LIMIT 1 FOR UPDATE SKIP LOCKED | READ jobs:*
      select s1_0.n from stock s1_0 where s1_0.id=7 for no key update of s1_0 | READ stock:id=7
      select n from stock where id=7 lock in share mode | READ stock:id=7
      select u.id from users u where u.name='a' fetch first 1 rows only | READ users:name=a
      SELECT l.sku FROM orders o JOIN lines l ON l.order_id = o.id WHERE o.id = 9 | READ orders:id=9; READ lines:order_id=9
      UPDATE stock SET number = number - 1 WHERE uuid = 'a'::uuid | INCREMENT stock:uuid=a
      INSERT INTO returns (key, year) VALUES ('a', 2027) | APPEND returns:key=a; APPEND returns:year=2027; APPEND returns:*
      SELECT year(at), extract(year from at) FROM settings WHERE key = cast('a' as uuid) AND at > now() - interval 1 year FOR KEY SHARE | READ settings:key=a
      SELECT n FROM stock WHERE (id = 1 OR id = 2) | READ stock:id=1; READ stock:id=2
      SELECT n FROM stock WHERE id = 1 OR sku = 2 | READ stock:*; READ stock:id=1; READ stock:sku=2
      SELECT n FROM stock WHERE BINARY sku = 'a' | READ stock:sku=a
      SELECT n FROM t WHERE (a, b) IN ((1, 2)) | READ t:a=1,b=2; READ t:a=1; READ t:b=2
      INSERT INTO t () VALUES () | APPEND t:*
      """)
  void classifiesStatement(String sql, String expected) {
    assertThat(String.join("; ", classify(Kind.AUTOCOMMIT, sql, ONE_ROW))).isEqualTo(expected);
  }

  @Test
  @KnownBug("range-query")
  void sumOverARangeSharesAKeyWithAnotherRequestsUpdateOfARowInIt() {
    SqlResult sum =
        new SqlResult("", -1, false, List.of("sum"), List.of(List.of(SqlValue.ofNumber(90))));
    List<String> reads =
        classify(Kind.AUTOCOMMIT, "SELECT sum(amount) FROM ledger WHERE amount > 0", sum);
    Execution write = createExecution("UPDATE ledger SET amount = 50 WHERE id = 7", ONE_ROW);

    assertThat(
            new SqlClassifier("postgresql://10.0.0.1:5432/shop")
                .classifyRequest(Kind.AUTOCOMMIT, List.of(write)))
        .map(access -> "READ " + access.resource().key())
        .containsAnyElementsOf(reads);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      CALL reserve(1) | UNPARSED
      SET @balance = (SELECT n FROM t WHERE id = 1) | UNPARSED
      SET @held = reserve(1) | UNPARSED
      SET @tenant = 7 | SESSION
      SET STATEMENT max_statement_time = 5 FOR CALL reserve(1) | UNPARSED
      {call reserve(?)} | UNPARSED
      SELECT reserve(1) | UNPARSED
      UPDATE a SET n = 1; UPDATE b SET n = 1 | UNPARSED
      UPDATE a JOIN b ON a.id = b.id SET b.n = 1 | UNPARSED
      WITH moved AS (DELETE FROM a RETURNING *) SELECT * FROM moved | UNPARSED
      MERGE INTO t USING u s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id) | UNPARSED
      MERGE INTO t USING (VALUES (1), (2)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id) | UNPARSED
      MERGE INTO t USING (SELECT 1 AS id) s ON t.parent_id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id) | UNPARSED
      MERGE INTO t USING (SELECT 1 AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id) | UNPARSED
      MERGE INTO t USING (SELECT 1 AS id, 'a' AS n) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, last_name, label) VALUES (s.id, s.n, s.n) | UNPARSED
      SELECT FROM WHERE ( | UNPARSED
      /* ping */ SELECT 1; | SESSION
      SELECT LAST_INSERT_ID() AS id, @@identity, 'x' FROM dual | SESSION
      select nextval('orders_seq') | SEQUENCE
      SELECT pg_advisory_xact_lock(?) | SELECT
      ROLLBACK TO SAVEPOINT a | ROLLBACK_TO_SAVEPOINT
      """)
  void recognizesStatementKind(String sql, StatementModel.Kind expected) {
    assertThat(createExecution(sql, ONE_ROW).model().kind()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "where l.id=1,INNER",
    "and l.id=1,OUTER",
    "where l.id is null,OUTER",
    "where b.id=1,OUTER",
    "where seat=1,OUTER"
  })
  void filterOnTheOptionalSideMakesAJoinInner(String filter, TableScan.Role expected) {
    String sql =
        "select count(b.id) from booking b left join lesson l on l.id=b.lesson_id " + filter;

    assertThat(createExecution(sql, ONE_ROW).model().scans().get(1).role()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UPDATE a SET n = 1; DELETE FROM shop.`B` | [a:*, b:*]
      UPDATE a JOIN b ON a.id = b.id SET b.n = 1 | [a:*, b:*]
      MERGE INTO t USING u s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = s.n | [t:*]
      WITH gone AS (DELETE FROM a RETURNING *) SELECT * FROM b FOR UPDATE OF b | [a:*]
      REFRESH MATERIALIZED VIEW CONCURRENTLY totals | [totals:*]
      TRUNCATE TABLE totals | [totals:*]
      ALTER TABLE a ADD FOREIGN KEY (b) REFERENCES b ON UPDATE CASCADE | []
      TRUNCATE ONLY a, shop.b RESTART IDENTITY CASCADE | [a:*, b:*]
      DROP TABLE IF EXISTS a,b | [a:*, b:*]
      ALTER TABLE a_next RENAME TO a | [a_next:*, a:*]
      ALTER TABLE a RENAME COLUMN b TO c | []
      ALTER TABLE a TRUNCATE PARTITION p1 | [a:*]
      RENAME TABLE a TO a_old, a_next TO a | [a:*, a_old:*, a_next:*]
      CREATE TABLE a_next (LIKE a); DROP TABLE a | [a:*]
      CALL reserve(1) | []
      UPDATE a SET n = 1 WHERE id = 1 | []
      """)
  void unparsedStatementWritesTheTablesThatItNamesAsTargets(String sql, String expected) {
    assertThat(
            classifier.listUnparsedWrites(List.of(createExecution(sql, ONE_ROW))).stream()
                .map(access -> access.resource().key())
                .toList())
        .hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource({"TRUNCATE a, DELETE", "DROP TABLE a, DELETE", "REFRESH MATERIALIZED VIEW a, APPEND"})
  void unparsedStatementThatEmptiesATableIsADeletion(String sql, AccessType expected) {
    assertThat(classifier.listUnparsedWrites(List.of(createExecution(sql, ONE_ROW))))
        .map(access -> access.type())
        .containsExactly(expected);
  }

  @Test
  @KnownBug("routine-repair")
  void callOfARoutineShowsThatItMayWrite() {
    assertThat(
            classifier.listUnparsedWrites(
                List.of(createExecution("CALL rebuild_totals()", ONE_ROW))))
        .isNotEmpty();
  }

  @Test
  void writeTakesEffectAtCommit() {
    String sql = "UPDATE stock SET n = 4 WHERE id = 7";
    assertThat(classify(Kind.EXECUTE, sql, ONE_ROW)).isEmpty();
    assertThat(classify(Kind.COMMIT, sql, ONE_ROW)).containsExactly("WRITE stock:id=7");
    assertThat(classify(Kind.ROLLBACK, sql, ONE_ROW)).containsExactly("FAILED_CLAIM stock:id=7");
    assertThat(classify(Kind.COMMIT, sql, SqlResult.ofError("40001")))
        .containsExactly("FAILED_CLAIM stock:id=7");
  }

  @Test
  void rowReadByOneColumnConflictsWithUpdateByPrimaryKey() {
    var row =
        new SqlResult(
            "",
            -1,
            false,
            List.of("id", "n"),
            List.of(List.of(SqlValue.ofNumber(7), SqlValue.ofNumber(5))));
    assertThat(classify(Kind.AUTOCOMMIT, "SELECT * FROM stock WHERE sku = 'A'", row))
        .containsExactly("READ stock:sku=A", "READ stock:id=7", "READ stock:sku=a");
    assertThat(classify(Kind.AUTOCOMMIT, "UPDATE stock SET n = 4 WHERE id = 7", ONE_ROW))
        .containsExactly("WRITE stock:id=7", "WRITE stock:sku=A", "WRITE stock:sku=a");
  }

  @Test
  void insertWritesOnlyTheCheckedPredicateThatItMatches() {
    classify(Kind.AUTOCOMMIT, "SELECT count(*) FROM seats WHERE show_id = 5 AND seat = 3", ONE_ROW);
    assertThat(
            classify(Kind.AUTOCOMMIT, "INSERT INTO seats (show_id, seat) VALUES (5, 3)", ONE_ROW))
        .contains("APPEND seats:seat=3,show_id=5");
    assertThat(
            classify(Kind.AUTOCOMMIT, "INSERT INTO seats (show_id, seat) VALUES (5, 4)", ONE_ROW))
        .containsExactly("APPEND seats:seat=4", "APPEND seats:show_id=5", "APPEND seats:*");
  }

  @Test
  void outerJoinReadsTheChildrenOfTheReturnedParent() {
    var noChildren =
        new SqlResult(
            "",
            -1,
            false,
            List.of("id", "id"),
            List.of(List.of(SqlValue.ofNumber(5), SqlValue.NULL)));

    assertThat(
            classify(
                Kind.AUTOCOMMIT,
                "SELECT c.id, l.id FROM carts c LEFT JOIN items l ON c.id = l.cart_id WHERE c.user_id = 9",
                noChildren))
        .containsExactly("READ carts:user_id=9", "READ carts:id=5", "READ items:cart_id=5");
  }

  @Test
  void insertWithoutAColumnListTakesTheSchemasNames() {
    Execution insert =
        createExecution("INSERT INTO items VALUES (3, 'pen', 5)", SqlResult.ofUpdateCount(1))
            .withColumnNames(Map.of(0, "ID", 2, "cart_id"));

    assertThat(classifier.classifyRequest(Kind.AUTOCOMMIT, List.of(insert)))
        .map(access -> access.resource().key())
        .containsExactly("items:cart_id=5", "items:id=3", "items:*");
  }

  @Test
  void templateSeparatesLiteralsFromCommentsAndNames() {
    SqlStatement statement =
        SqlTemplate.of(
                "SELECT \"c1\" -- why?\r\n FROM t2 WHERE a = 'it''s?' AND b = ? AND c = $x$'$x$ AND d = 1.50;",
                SqlDialect.POSTGRESQL)
            .bindParameters(List.of(SqlValue.ofNumber(8)));
    assertThat(statement.template())
        .isEqualTo("SELECT \"c1\" FROM t2 WHERE a = '?' AND b = ? AND c = '?' AND d = ?");
    assertThat(statement.values())
        .extracting(SqlValue::text)
        .containsExactly("it's?", "8", "'", "1.50");
  }

  @Test
  void encodingPreservesSeparatorsInValues() {
    List<SqlValue> values =
        List.of(
            SqlValue.ofText("a\tb\n" + LineWriter.ESCAPE),
            SqlValue.NULL,
            SqlValue.ofArray(List.of(SqlValue.ofText("\t"), SqlValue.ofNumber(1))));
    var request = new SqlRequest(Kind.COMMIT, List.of(new SqlStatement("?, ?, ?", values)));
    assertThat(SqlRequest.fromBytes(request.toBytes())).isEqualTo(request);
    List<SqlResult> results =
        List.of(
            new SqlResult("", -1, true, List.of("a", "", "c"), List.of(values)),
            SqlResult.ofError("40001"));
    assertThat(SqlResult.decodeAll(SqlResult.encodeAll(results))).isEqualTo(results);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE a SET x = b.y + 1 FROM b WHERE b.id = a.id AND a.id = 7",
        "UPDATE a JOIN b ON b.id = a.id SET a.x = y WHERE a.id = 7",
        "UPDATE a SET x = to_jsonb(old) FROM a old WHERE old.id = a.id AND a.id = 7",
        "UPDATE a SET x = (SELECT count(*) FROM b JOIN c USING (y)) WHERE id = 7",
        "UPDATE a SET x = (SELECT max(n) FROM b, unnest(b.y) n) WHERE id = 7"
      })
  void writeReadsTheColumnsOfItsOtherTables(String sql) {
    assertThat(createExecution(sql, ONE_ROW).model().scans().get(1).readsColumn("y")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE a SET x = 1 WHERE id = 7 RETURNING (SELECT y FROM b)",
        "INSERT INTO a (id) VALUES (7) RETURNING id, (SELECT y FROM b)",
        "DELETE FROM a WHERE id = 7 ORDER BY (SELECT y FROM b)",
        "UPDATE a SET x = v.y FROM (VALUES ((SELECT y FROM b))) v (y) WHERE id = 7",
        "UPDATE a SET x = substring(x FROM (SELECT y FROM b)) WHERE id = 7",
        "SELECT x FROM a LIMIT (SELECT y FROM b)",
        "SELECT x FROM a OFFSET (SELECT y FROM b)",
        "SELECT DISTINCT ON ((SELECT y FROM b)) x FROM a"
      })
  void subqueryInAnyClauseIsModeledWithItsStatement(String sql) {
    StatementModel model = createExecution(sql, ONE_ROW).model();

    assertThat(model.kind().name()).isEqualTo(sql.substring(0, sql.indexOf(' ')));
    assertThat(model.scans()).hasSize(2);
    assertThat(model.scans().get(1).readsColumn("y")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x FROM a GROUP BY (%s)",
        "SELECT x FROM a GROUP BY x HAVING x > (%s)",
        "SELECT x FROM a FETCH FIRST (%s) ROWS ONLY",
        "SELECT sum(x) OVER (PARTITION BY (%s)) FROM a",
        "SELECT sum(x) FILTER (WHERE x > (%s)) FROM a",
        "SELECT ARRAY(%s) FROM a",
        "SELECT x FROM a, unnest(ARRAY(%s)) u",
        "SELECT x FROM a JOIN LATERAL (%s) c ON true",
        "SELECT x FROM a WHERE x = ANY (%s)",
        "SELECT x FROM a WHERE x LIKE 'k' ESCAPE (%s)",
        "SELECT x FROM a UNION %s",
        "VALUES ((%s))",
        "UPDATE a SET (x, z) = (%s) WHERE id = 7",
        "UPDATE a SET x[(%s)] = 1 WHERE id = 7",
        "UPDATE a SET x = 1 WHERE id = 7 RETURNING EXISTS (SELECT 1 UNION %s)",
        "DELETE FROM a WHERE id = 7 LIMIT (%s)",
        "INSERT INTO a (id) VALUES (7) ON CONFLICT (id) DO UPDATE SET x = 1 WHERE a.x < (%s)",
        "INSERT INTO a (id) VALUES (7) ON DUPLICATE KEY UPDATE x = (%s)",
        "WITH unused AS (%s) DELETE FROM a WHERE id = 7",
        "MERGE INTO a USING (%s) s ON a.id = s.y WHEN NOT MATCHED THEN INSERT (id) VALUES (s.y)"
      })
  void subqueryIsModeledOrLeavesItsStatementUnparsed(String template) {
    StatementModel model = createExecution(template.formatted("SELECT y FROM b"), ONE_ROW).model();

    if (model.kind() != StatementModel.Kind.UNPARSED) {
      assertThat(model.scans()).anyMatch(scan -> scan.table().equals("b") && scan.readsColumn("y"));
    }
  }

  private List<String> classify(Kind kind, String sql, SqlResult result) {
    return classifier.classifyRequest(kind, List.of(createExecution(sql, result))).stream()
        .map(access -> access.type() + " " + access.resource().key())
        .toList();
  }

  private static Execution createExecution(String sql, SqlResult result) {
    SqlStatement statement = SqlTemplate.of(sql, SqlDialect.MYSQL).bindParameters(List.of());
    return new Execution(statement, StatementParser.parseTemplate(statement.template()), result);
  }

  @Test
  void everyValueOfAKeyIsAnIdInItsPattern() {
    assertThat(KeyPattern.inferPattern("seats:name=Lee, Ann,show_id=5"))
        .isEqualTo("seats:name={},show_id={}");
  }
}
