package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.CatalogSession;
import io.raceproof.stores.sql.model.SqlDialect;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The relations whose rows belong to other tables. All names are lower-case.
 *
 * @param tablesByView is empty for a view whose definition the user may not see
 * @param cascadingTables those from which a DELETE changes referencing rows
 */
record TableLinks(
    Map<String, String> parentsByPartition,
    Map<String, Set<String>> tablesByView,
    Set<String> cascadingTables) {
  static final TableLinks NONE = new TableLinks(Map.of(), Map.of(), Set.of());

  // Each query returns a kind, a relation, and a linked table or a view's definition.
  private static final String POSTGRESQL_QUERY =
      """
      SELECT 'PARTITION', c.relname::text, p.relname::text
      FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid JOIN pg_class p ON p.oid = inhparent
      WHERE c.relispartition AND c.relkind IN ('r', 'p')
      UNION ALL
      SELECT DISTINCT 'VIEW', v.relname::text, t.relname::text
      FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class
      JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass
      JOIN pg_class t ON t.oid = refobjid
      WHERE v.relkind = 'v' AND v.oid >= 16384 AND t.oid <> v.oid
      UNION ALL
      SELECT 'CASCADE', relname::text, '' FROM pg_constraint JOIN pg_class c ON c.oid = confrelid
      WHERE confdeltype IN ('c', 'n', 'd')
      """;
  private static final String MYSQL_QUERY =
      """
      SELECT 'DEFINITION', table_name, view_definition FROM information_schema.views WHERE table_schema = ?
      UNION ALL
      SELECT 'CASCADE', referenced_table_name, '' FROM information_schema.referential_constraints
      WHERE constraint_schema = ? AND delete_rule NOT IN ('RESTRICT', 'NO ACTION')
      """;

  /** The server stores a view's definition with each table qualified and quoted. */
  private static final Pattern MYSQL_SOURCE =
      Pattern.compile("(?:from|join) \\(*`[^`]+`\\.`([^`]+)`");

  /** Reads the links of the MySQL database {@code schema}, or of all PostgreSQL schemas. */
  static TableLinks readLinks(CatalogSession session, String schema) throws SQLException {
    TableLinks links = new TableLinks(new HashMap<>(), new HashMap<>(), new HashSet<>());
    boolean mysql = session.getDialect() == SqlDialect.MYSQL;
    session.readRows(
        mysql ? MYSQL_QUERY : POSTGRESQL_QUERY,
        mysql ? List.of(schema, schema) : List.of(),
        rows ->
            links.addLink(
                rows.getString(1),
                rows.getString(2).toLowerCase(Locale.ROOT),
                String.valueOf(rows.getString(3)).toLowerCase(Locale.ROOT)));
    return links;
  }

  private void addLink(String kind, String relation, String target) {
    switch (kind) {
      case "PARTITION" -> parentsByPartition.put(relation, target);
      case "CASCADE" -> cascadingTables.add(relation);
      case "VIEW" -> tablesByView.computeIfAbsent(relation, unused -> new TreeSet<>()).add(target);
      default -> {
        Set<String> tables = tablesByView.computeIfAbsent(relation, unused -> new TreeSet<>());
        for (Matcher source = MYSQL_SOURCE.matcher(target); source.find(); ) {
          tables.add(source.group(1));
        }
      }
    }
  }

  boolean isLinked(String relation) {
    return parentsByPartition.containsKey(relation) || tablesByView.containsKey(relation);
  }

  /** Returns the names under which other statements may access the rows of {@code relation}. */
  Set<String> listNames(String relation) {
    Set<String> names = new LinkedHashSet<>();
    addNames(relation, names);
    names.removeIf(name -> !parentsByPartition.getOrDefault(name, name).equals(name));
    return names.isEmpty() ? Set.of(relation) : names;
  }

  private void addNames(String relation, Set<String> names) {
    if (names.add(relation)) {
      addNames(parentsByPartition.getOrDefault(relation, relation), names);
      tablesByView.getOrDefault(relation, Set.of()).forEach(table -> addNames(table, names));
    }
  }
}
