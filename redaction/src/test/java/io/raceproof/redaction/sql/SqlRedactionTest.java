package io.raceproof.redaction.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.redaction.Redactor;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlTemplate;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementCache;
import io.raceproof.stores.sql.model.StatementModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each case {@link #SECRET} must get the token of a plain column, and all else must stay. */
class SqlRedactionTest {
  private static final String SECRET = "Xq7Lm2Vt";
  private static final String TOKEN =
      new String(createRedactor().redactField("password", SECRET.getBytes(UTF_8)), UTF_8);
  private static final StatementCache MODELS = new StatementCache(Runnable::run, 1 << 20);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select id from users where last_name like concat('%', 'Xq7Lm2Vt', '%') and plan = lower('gold')",
        "select id from users u where lower(u.last_name) like lower(('%'||'Xq7Lm2Vt'||'%')) escape 'x'",
        "select id from users where lower(last_name) not in ('', 'Xq7Lm2Vt') or plan = 'gold'",
        "select id from users where (plan, last_name) > ('gold', 'Xq7Lm2Vt')",
        "select id from users where (last_name, plan) in (('', 'free'), ('Xq7Lm2Vt', 'gold'))",
        "select id from users where 'Xq7Lm2Vt' = lower(last_name)",
        "select id from users where lower(last_name) between '' and 'Xq7Lm2Vt' and lower(plan) = 'gold'",
        "select id from users where last_name is distinct from 'Xq7Lm2Vt'",
        "select id from users where match (plan, last_name) against ('Xq7Lm2Vt' in boolean mode)",
        "select * from (select last_name c1 from users) d where d.c1 = 'Xq7Lm2Vt'",
        "select id from users where dob > now() - interval '18 years' or to_char(dob, 'YYYY') = ''",
        "select id from users where last_name = (select x from t where lower(plan) = 'gold')",
        "update users set last_name = coalesce(last_name, 'Xq7Lm2Vt'), plan = coalesce(plan, 'gold')",
        "update users set last_name = case plan when 'gold' then 'Xq7Lm2Vt' end",
        "update users set plan = case when last_name is null then 'free' else 'gold' end",
        "update users set doc = JSON_SET(doc, '$.plan', 'gold', '$.password', 'Xq7Lm2Vt')",
        "update users set doc = jsonb_set(doc, '{password}', to_jsonb('Xq7Lm2Vt'::text))",
        "insert into users (id, doc) values (1, jsonb_build_object('via', 'password', 'password', 'Xq7Lm2Vt', 'plan', 'gold'))",
        "select id from users where doc->>'password' = 'Xq7Lm2Vt' and doc->'password'->>'state' = 'valid'",
        "select id from users where json_unquote(json_extract(doc, '$.lastName')) = 'Xq7Lm2Vt'",
        "insert into settings (owner, value, name) values ('ann', 'dark', 'theme'), ('bob', 'Xq7Lm2Vt', 'smtp_password')",
        "update settings set setting_value = 'Xq7Lm2Vt' where setting_key = 'smtp.password' and owner = 'ann'",
        "insert into attributes (account_id, attributes_KEY, attributes) values (1, 'password', 'Xq7Lm2Vt')",
        "select a.id from accounts a join attributes t on a.id = t.account_id and t.attributes_KEY = 'password' where t.attributes = 'Xq7Lm2Vt'",
        "insert into attributes (account_id, attributes_KEY, setting) values ('ann', 'password', 'Xq7Lm2Vt')",
        "update attributes set setting = 'Xq7Lm2Vt' where account_id = 'ann' and attributes_KEY = 'password'",
        "select id from t where attributes_key = 'last_name' and lower(attributes) like lower('Xq7Lm2Vt')",
        "select id from users where locate('Xq7Lm2Vt', last_name) > 0 and instr(plan, 'gold') > 0",
        "select id from users where starts_with(lower(last_name), 'Xq7Lm2Vt')",
        "with input as (select 'Xq7Lm2Vt' as x, 'gold' as y) select id from users, input where api_key = input.x and plan = y",
        "with a(x, y) as (values ('Xq7Lm2Vt', 'gold')), b as (select x z from a) select id from users where last_name in (select z from b)",
        "select id from users, (select 'gold' y, lower('Xq7Lm2Vt') x) d where d.x = last_name",
        "select id from users, unnest(api_keys) k where k = 'Xq7Lm2Vt' and plan = 'gold'",
        "update users set note = pgp_sym_encrypt('gold', 'Xq7Lm2Vt', 'cipher-algo=aes256') where id = 1",
        "insert into users (id, note) values (1, aes_encrypt('gold', unhex('Xq7Lm2Vt')))",
        "select pgp_sym_decrypt(note, 'Xq7Lm2Vt') from users where plan = 'gold'",
        "select id from users where note = hmac('gold', 'Xq7Lm2Vt', 'sha256')",
        "select id from users where json_contains(doc, json_quote('Xq7Lm2Vt'), '$.api_key') and json_contains(doc, json_quote('gold'), '$.plan')",
        "select id from users where json_search(doc, 'one', 'Xq7Lm2Vt', null, '$.api_key') is not null",
        "select id from users where json_contains(doc->'$.api_keys', json_quote('Xq7Lm2Vt'))",
        "select id from users where 'Xq7Lm2Vt' member of (doc->'$.api_keys')",
        "create user 'ann'@'localhost' identified by 'Xq7Lm2Vt'"
      })
  void redactsOnlyTheNamedSlot(String sql) {
    assertThat(redactExecution(sql, SqlResult.ofUpdateCount(0)).statement())
        .isEqualTo(parseStatement(sql.replace(SECRET, TOKEN)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
      select s.*, u.password as h from users u, shops s; a b h; ann gold Xq7Lm2Vt
      select s.*, u.last_name h, t.* from users u, shops s, t; a b h c; ann gold Xq7Lm2Vt free
      select * from (select u.id as c0, u.password as c1 from users u) d; c0 c1; ann Xq7Lm2Vt
      select * from (select id, lower(password) from users) d; id lower; ann Xq7Lm2Vt
      select d.c0, d.c1 from (select u.id, u.password from users u) d(c0, c1); c0 c1; ann Xq7Lm2Vt
      select a.c0, b.c0 from (select id c0 from t) a, (select password c0 from users) b; c0 c0; ann Xq7Lm2Vt
      with d(i, p) as (select id, password from users), e as (select i, p q from d) select i, x.q from e x; i q; ann Xq7Lm2Vt
      (select id, plan from users) union all (select id, password from users); id plan; ann Xq7Lm2Vt
      update users set plan = null returning *, password as h; a b h; ann gold Xq7Lm2Vt
      select id, u from users u; id u; (ann) (,Xq7Lm2Vt)
      select id, doc->>'password' from users; id ?column?; ann Xq7Lm2Vt
      select owner, name, value from settings; owner name value; ann smtp_password Xq7Lm2Vt
      select t.id, t.attributes_KEY, t.attributes from t; id attributes_key attributes; ann password Xq7Lm2Vt
      select attributes from t where attributes_key = 'password'; attributes; Xq7Lm2Vt
      select t.id, t.attributes_KEY, t.setting, t.plan from t; id attributes_key setting plan; ann password Xq7Lm2Vt gold
      select setting from t where attributes_key = 'password'; setting; Xq7Lm2Vt
      select * from settings; value name; Xq7Lm2Vt smtp_password
      select s.value as v1 from settings s where s.name = 'smtp_password'; v1; Xq7Lm2Vt
      select name, value from settings where name in ('theme', 'smtp_password'); name value; theme dark
      select (select plan from users where password is null), (select count(password) from users) n; plan n; gold 12000
      select plan, k from users, unnest(api_keys) k; plan k; gold Xq7Lm2Vt
      select * from users u join lateral unnest(u.api_keys) with ordinality as k(v, n) on true; plan v; gold Xq7Lm2Vt
      select plan, value from users, jsonb_array_elements_text(doc->'api_keys'); plan value; gold Xq7Lm2Vt
      select plan, j.k from users, json_table(doc, '$.api_keys[*]' columns (k text path '$')) j; plan k; gold Xq7Lm2Vt
      select plan, k from users, unnest(tags) k where password is null; plan k; gold blue
      select value from users order by id, lower(password) desc; value; gold
      select c from users as u(a, b, c); c; Xq7Lm2Vt
      select u.c from app.users u (a, b, c); c; Xq7Lm2Vt
      select plan from users where (plan is null); plan; gold
      select settings from users; settings; "password"=>"Xq7Lm2Vt"
      select settings from users; settings; "a\\"b"=>"gold","password"=>"Xq7Lm2Vt","plan"=>"gold"
      select settings from users; settings; "plan"=>"gold","password"=>"Xq7Lm2Vt","secret"=>NULL
      select distinct on (last_name) lower(plan) from users; lower; gold
      """)
  void redactsOnlyTheNamedCell(String sql, String labels, String cells) {
    assertThat(redactExecution(sql, createResult(labels, cells)).result())
        .isEqualTo(createResult(labels, cells.replace(SECRET, TOKEN)));
  }

  @Test
  void namesARenamedColumnByItsIndexInTheCatalog() {
    SchemaNames names = new SchemaNames(Map.of("users", Map.of(2, "password")), Map.of());
    SqlStatement statement = parseStatement("select b, c from users u(a, b, c) where a = 7101");
    StatementModel model = MODELS.getModel(statement.template()).join();

    Execution redacted =
        new SqlRedaction(createRedactor(), schema -> names)
            .redactExecution(new Execution(statement, model, createResult("b c", "ann " + SECRET)));

    assertThat(redacted.statement()).isEqualTo(statement);
    assertThat(redacted.result()).isEqualTo(createResult("b c", "ann " + TOKEN));
  }

  @Test
  void acceptsAnyTokenSequence() {
    String[] tokens =
        ("( ( ) ) , , . * ; = -> [ 'a' 1 a value select from as with union case when then end"
                + " between and in returning json_set distinct on")
            .split(" ", -1);
    Random random = new Random(1);
    Stream.concat(
            Stream.of("select " + "(a = (select case ".repeat(5000) + "'a'"),
            Stream.generate(
                    () ->
                        random
                            .ints(random.nextInt(24), 0, tokens.length)
                            .mapToObj(index -> tokens[index])
                            .collect(Collectors.joining(" ")))
                .limit(20_000))
        .forEach(
            sql -> {
              Execution execution =
                  new Execution(
                      parseStatement(sql),
                      StatementModel.ofKind(StatementModel.Kind.SELECT),
                      createResult("a b c", "1 2 3"));
              assertThat(createRedaction().redactExecution(execution).result())
                  .isEqualTo(execution.result());
            });
  }

  /** Each case has one template, so that its second execution could reuse the first one's names. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "select data->>'color' from t | v | hunter2x9 | select data->>'password' from t | v | hunter2x9",
        "update t set d = json_set(d, '$.color', 'hunter2x9') | v | 1 | update t set d = json_set(d, '$.password', 'hunter2x9') | v | 1",
        "select * from t | color | hunter2x9 | select * from t | password | hunter2x9",
        "select u from users u | u | hunter2x9 | select u from users u | u | (7,hunter2x9)",
        "select value from t where name = 'color' | value | hunter2x9 | select value from t where name = 'password' | value | hunter2x9",
      })
  void anEarlierExecutionOfTheTemplateHidesNoSecret(
      String firstSql, String firstLabel, String firstCell, String sql, String label, String cell) {
    Redactor redactor = createRedactor();
    List<Execution> redacted = new ArrayList<>();
    for (List<String> parts :
        List.of(List.of(firstSql, firstLabel, firstCell), List.of(sql, label, cell))) {
      SqlStatement statement = parseStatement(parts.get(0));
      redacted.add(
          new SqlRedaction(redactor, schema -> SchemaNames.UNKNOWN)
              .redactExecution(
                  new Execution(
                      statement,
                      MODELS.getModel(statement.template()).join(),
                      createResult(parts.get(1), parts.get(2)))));
    }

    assertThat(redacted.get(0).statement() + " " + redacted.get(0).result().rows())
        .contains("hunter2x9");
    assertThat(redacted.get(1).statement() + " " + redacted.get(1).result().rows())
        .doesNotContain("hunter2x9");
  }

  private static Execution redactExecution(String sql, SqlResult result) {
    SqlStatement statement = parseStatement(sql);
    return createRedaction()
        .redactExecution(
            new Execution(statement, MODELS.getModel(statement.template()).join(), result));
  }

  private static SqlRedaction createRedaction() {
    return new SqlRedaction(createRedactor(), schema -> SchemaNames.UNKNOWN);
  }

  private static Redactor createRedactor() {
    return Redactor.createObserved(List.of(), secret -> {});
  }

  private static SqlStatement parseStatement(String sql) {
    return SqlTemplate.of(sql, SqlDialect.POSTGRESQL).bindParameters(List.of());
  }

  private static SqlResult createResult(String labels, String cells) {
    return new SqlResult(
        SqlResult.ofUpdateCount(0).errorState(),
        0,
        false,
        List.of(labels.split(" ", -1)),
        List.of(Stream.of(cells.split(" ", -1)).map(SqlValue::ofText).toList()));
  }
}
