package io.raceproof.agent.hook.jdbc;

import io.raceproof.redaction.SiblingNames;
import io.raceproof.redaction.sql.SchemaNames;
import io.raceproof.stores.sql.model.CatalogSession;
import io.raceproof.stores.sql.model.SqlDialect;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** Reads {@link SchemaNames} from a server's catalog. */
final class SchemaNamesReader {

  // Each query returns whether the owner is a table, the owner, a name and its position from 1.
  // An invisible column, which takes no positional value, has a null name.
  private static final String POSTGRESQL_QUERY =
      """
      WITH s AS (SELECT oid FROM pg_namespace WHERE nspname = ?)
      SELECT true, relname::text, attname::text, row_number() OVER (PARTITION BY c.oid ORDER BY attnum), c.oid
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
      WHERE relkind IN ('r', 'p', 'v', 'f') AND attnum > 0 AND NOT attisdropped AND c.oid >= 16384
        AND (relnamespace IN (TABLE s) OR pg_table_is_visible(c.oid) AND NOT EXISTS (
          SELECT FROM pg_class o WHERE o.relname = c.relname AND o.relnamespace IN (TABLE s)))
      UNION ALL
      SELECT false, proname::text, name, row_number() OVER (PARTITION BY p.oid ORDER BY n), p.oid
      FROM pg_proc p, unnest(proargnames, proargmodes) WITH ORDINALITY a (name, mode, n)
      WHERE p.oid >= 16384 AND (pronamespace IN (TABLE s) OR pg_function_is_visible(p.oid))
        AND (prokind = 'p' OR coalesce(mode, 'i') NOT IN ('o', 't'))
      ORDER BY 1, 5, 4
      """;

  private static final String MYSQL_QUERY =
      """
      SELECT true, table_name, IF(extra LIKE '%INVISIBLE%', NULL, column_name), ordinal_position
      FROM information_schema.columns WHERE table_schema = ?
      UNION ALL
      SELECT false, specific_name, parameter_name, ordinal_position
      FROM information_schema.parameters WHERE specific_schema = ? AND ordinal_position > 0
      ORDER BY 1, 2, 4
      """;

  private SchemaNamesReader() {}

  /**
   * Reads the catalog of {@code schema}, and keeps labels, their values, and the names that {@code
   * filter} accepts.
   */
  static SchemaNames readNames(CatalogSession session, String schema, Predicate<String> filter)
      throws SQLException {
    Map<String, Map<Integer, String>> tables = new HashMap<>();
    Map<String, Map<Integer, String>> routines = new HashMap<>();
    boolean mysql = session.getDialect() == SqlDialect.MYSQL;
    int[] index = {0};
    session.readRows(
        mysql ? MYSQL_QUERY : POSTGRESQL_QUERY,
        mysql ? List.of(schema, schema) : List.of(schema),
        rows -> {
          Map<Integer, String> names =
              (rows.getBoolean(1) ? tables : routines)
                  .computeIfAbsent(
                      rows.getString(2).toLowerCase(Locale.ROOT), unused -> new HashMap<>());
          String name = rows.getString(3);
          index[0] = rows.getInt(4) == 1 ? 0 : index[0];
          if (name != null
              && (filter.test(name)
                  || SiblingNames.isLabelField(name)
                  || SiblingNames.isValueField(name))) {
            names.put(index[0], name);
          }
          index[0] += name == null ? 0 : 1;
        });
    routines.values().removeIf(Map::isEmpty);
    tables.replaceAll((table, names) -> Map.copyOf(names));
    return new SchemaNames(tables, routines);
  }
}
