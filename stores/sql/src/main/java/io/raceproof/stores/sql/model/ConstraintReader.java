package io.raceproof.stores.sql.model;

import static java.util.Objects.requireNonNullElse;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Glob;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads a schema's constraints from the server's catalog. A description survives a dump and
 * restore, a renamed index, and a move between MySQL and MariaDB, so that production's can be
 * compared with a sandbox's.
 */
public final class ConstraintReader {
  private static final int MAX_DEFINITION_LENGTH = 100;
  private static final int MYSQL_UNKNOWN_TABLE = 1109;

  /**
   * A condition on {@code pg_attribute}. PostgreSQL 11 lacks the column {@code
   * collisdeterministic}.
   */
  public static final String POSTGRESQL_IGNORES_CASE =
      """
      (atttypid IN (SELECT oid FROM pg_type WHERE typname = 'citext') OR attcollation IN (
        SELECT oid FROM pg_collation l WHERE oid >= 16384 AND to_jsonb(l) ->> 'collisdeterministic' = 'false'))
      """;

  private static final String POSTGRESQL_CHILD_QUERY =
      """
      WITH RECURSIVE tree (root, child) AS (
        SELECT inhparent, inhrelid FROM pg_inherits
        UNION SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = child)
      SELECT lower(r.relname), lower(c.relname), c.relispartition, c.relkind = 'r'
      FROM tree JOIN pg_class r ON r.oid = root JOIN pg_class c ON c.oid = child WHERE c.relkind IN ('r', 'p')
      """;

  // Each query returns a table, a kind, a definition and a trigger's body.
  private static final String POSTGRESQL_QUERY =
      """
      WITH t AS (
        SELECT c.oid, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p')
          AND (relispartition OR nspname = ? OR nspname = ANY (current_schemas(false))))
      SELECT relname, '', '', '' FROM t
      UNION ALL
      SELECT relname, 'UNIQUE', regexp_replace(pg_get_indexdef(indexrelid), '^.* USING \\w+ ', ''), ''
      FROM t JOIN pg_index ON indrelid = t.oid WHERE indisunique AND indisready
      UNION ALL
      SELECT relname, CASE contype WHEN 'c' THEN 'CHECK' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'EXCLUDE' END,
        regexp_replace(pg_get_constraintdef(k.oid), '^[^(]*|(?<=REFERENCES )[^(]*\\.| NOT VALID$', '', 'g'), ''
      FROM t JOIN pg_constraint k ON conrelid = t.oid WHERE contype IN ('c', 'f', 'x') AND conislocal
      UNION ALL
      SELECT t.relname, 'REFERENCE FROM', child.relname::text, ''
      FROM t JOIN pg_constraint ON confrelid = t.oid JOIN pg_class child ON child.oid = conrelid WHERE conislocal
      UNION ALL
      SELECT relname, 'TRIGGER', tgname::text, prosrc
      FROM t JOIN pg_trigger ON tgrelid = t.oid JOIN pg_proc p ON p.oid = tgfoid
      WHERE NOT tgisinternal AND tgenabled <> 'D'
      UNION ALL SELECT relname, 'RULE', rulename::text, ''
        FROM t JOIN pg_rewrite ON ev_class = t.oid WHERE ev_enabled <> 'D'
      UNION ALL SELECT relname, 'DOMAIN', attname || ' ' || regexp_replace(pg_get_constraintdef(k.oid), ' NOT VALID$', ''), ''
        FROM t JOIN pg_attribute ON attrelid = t.oid JOIN pg_type y ON y.oid = atttypid
        JOIN pg_constraint k ON contypid IN (y.oid, typbasetype)
        WHERE NOT attisdropped AND typtype = 'd' AND contype = 'c'
      UNION ALL SELECT relname, 'POLICY', polname::text, ''
        FROM t JOIN pg_class c USING (oid, relname) JOIN pg_policy ON polrelid = t.oid WHERE relrowsecurity
      UNION ALL SELECT relname, 'COLLATION', attname || ' ignores case', ''
      FROM t JOIN pg_attribute ON attrelid = t.oid WHERE NOT attisdropped AND
      """
          + POSTGRESQL_IGNORES_CASE;
  private static final List<String> MYSQL_QUERIES =
      List.of(
          """
          SELECT table_name, IF(engine = 'InnoDB', '', 'ENGINE'), engine, '' FROM information_schema.tables
          WHERE table_schema = ? AND table_type = 'BASE TABLE'
          """,
          """
          SELECT table_name, 'UNIQUE',
            group_concat(concat_ws(':', coalesce(column_name, 'expression'), sub_part) ORDER BY seq_in_index), ''
          FROM information_schema.statistics WHERE table_schema = ? AND non_unique = 0 GROUP BY table_name, index_name
          """,
          """
          SELECT table_name, 'UNSIGNED', column_name, '' FROM information_schema.columns
          WHERE table_schema = ? AND column_type LIKE '%unsigned%' AND column_key <> 'PRI'
          """,
          """
          SELECT table_name, 'FOREIGN KEY', concat(column_name, ' references ', referenced_table_name), ''
          FROM information_schema.key_column_usage WHERE table_schema = ? AND referenced_table_name IS NOT NULL
          """,
          """
          SELECT referenced_table_name, 'REFERENCE FROM',
            concat(table_name, IF(delete_rule IN ('RESTRICT', 'NO ACTION'), '', concat(' on delete ', delete_rule))), ''
          FROM information_schema.referential_constraints WHERE constraint_schema = ?
          """,
          """
          SELECT table_name, 'COLLATION', concat(column_name, ' respects case'), '' FROM information_schema.columns
          JOIN information_schema.tables USING (table_schema, table_name)
          WHERE table_schema = ? AND table_type = 'BASE TABLE' AND data_type LIKE '%char' AND collation_name NOT LIKE '%ci'
          """,
          """
          SELECT event_object_table, 'TRIGGER', trigger_name, action_statement
          FROM information_schema.triggers WHERE event_object_schema = ?
          """);
  private static final String MARIADB_CHECK_QUERY =
      """
      SELECT table_name, 'CHECK', check_clause, '' FROM information_schema.check_constraints
      WHERE constraint_schema = ? AND check_clause NOT REGEXP '^json_valid[(][^()]*[)]$'
      """;
  private static final String MYSQL_CHECK_QUERY =
      MARIADB_CHECK_QUERY.replace(
          "WHERE",
          "JOIN information_schema.table_constraints USING (constraint_schema, constraint_name) WHERE");

  /** Casts, character set introducers and quotes. */
  private static final Pattern DECORATION =
      Pattern.compile("::(character varying|\\w+)(\\[])?|\\b_[a-z\\d]+(?=\\\\?')|[`\"\\\\]");

  private static final Pattern SEPARATOR = Pattern.compile("[()\\s]+");
  private static final Pattern PADDED_SYMBOL = Pattern.compile(" ?([^\\w ]) ?");

  private static final Pattern EXTENDED_KIND =
      Pattern.compile(
          "^("
              + String.join(
                  "|",
                  SchemaConstraints.COLLATION,
                  SchemaConstraints.INDIRECT,
                  SchemaConstraints.HIDDEN_TRIGGERS)
              + ")");

  /** The kinds that only the third part of a digest covers. */
  private static final Pattern LATEST_KIND = Pattern.compile("^(INDIRECT )?(RULE|DOMAIN|POLICY) ");

  private static final Pattern TRIGGER_GRANT =
      Pattern.compile("GRANT .*\\b(?:ALL PRIVILEGES|TRIGGER)\\b.* ON (\\S+)\\.(\\S+) TO ");
  private static final Pattern MARIADB_WITH_TRIGGER_NAMES =
      Pattern.compile("\\b(10\\.11|1[1-9]\\.\\d+)\\.\\d+-MariaDB");

  private final CatalogSession session;
  private final SqlDialect dialect;
  private final String schema;
  private final Map<String, Set<String>> descriptions = new TreeMap<>();

  private final Map<String, Set<String>> triggerWords = new TreeMap<>();

  private ConstraintReader(CatalogSession session, String schema) {
    this.session = session;
    dialect = session.getDialect();
    this.schema = schema;
  }

  /** Reads the constraints of a private server. */
  public static SchemaConstraints readConstraints(
      Connection connection, SqlIdentity identity, String schema) throws SQLException {
    return readConstraints(
        CatalogSession.forPrivateServer(connection, identity.dialect()), identity, schema);
  }

  /** On PostgreSQL, covers {@code schema} and the search path; on MySQL, the whole database. */
  public static SchemaConstraints readConstraints(
      CatalogSession session, SqlIdentity identity, String schema) throws SQLException {
    boolean postgresql = identity.dialect() == SqlDialect.POSTGRESQL;
    ConstraintReader reader =
        new ConstraintReader(session, postgresql ? schema : identity.database());
    if (postgresql) {
      reader.addDescriptions(POSTGRESQL_QUERY);
      reader.mergePartitions();
    } else {
      reader.addMysqlDescriptions();
      reader.addHiddenTriggers();
    }
    reader.addTriggerTargets();
    Map<String, List<String>> byTable = new TreeMap<>();
    Map<String, List<String>> extendedByTable = new TreeMap<>();
    Map<String, List<String>> basicByTable = new TreeMap<>();
    reader.descriptions.forEach(
        (table, own) -> {
          byTable.put(table, List.copyOf(own));
          extendedByTable.put(table, omitKinds(own, LATEST_KIND));
          basicByTable.put(table, omitKinds(omitKinds(own, LATEST_KIND), EXTENDED_KIND));
        });
    // Stored recordings may have only the first part, or the first two.
    return new SchemaConstraints(
        Stream.of(basicByTable, extendedByTable, byTable)
            .map(part -> computeDigest(part.toString()))
            .collect(Collectors.joining(".")),
        Map.copyOf(byTable));
  }

  private static List<String> omitKinds(Collection<String> descriptions, Pattern kinds) {
    return descriptions.stream().filter(kinds.asPredicate().negate()).toList();
  }

  /**
   * A constraint that all partitions have is described without their names, which change with time.
   */
  private void mergePartitions() throws SQLException {
    Map<String, List<String>> leavesByRoot = new TreeMap<>();
    Set<String> partitions = new TreeSet<>();
    session.readRows(
        POSTGRESQL_CHILD_QUERY,
        List.of(),
        rows -> {
          if (rows.getBoolean(3)) {
            partitions.add(rows.getString(2));
          }
          if (rows.getBoolean(4)) {
            leavesByRoot
                .computeIfAbsent(rows.getString(1), unused -> new ArrayList<>())
                .add(rows.getString(2));
          }
        });
    leavesByRoot.keySet().retainAll(descriptions.keySet());
    leavesByRoot.forEach(
        (root, leaves) -> {
          Map<String, List<String>> leavesByDescription = new TreeMap<>();
          for (String leaf : leaves) {
            descriptions
                .getOrDefault(leaf, Set.of())
                .forEach(
                    description ->
                        leavesByDescription
                            .computeIfAbsent(description, unused -> new ArrayList<>())
                            .add("partition " + leaf));
          }
          Set<String> own = getDescriptions(root);
          leavesByDescription.keySet().removeAll(own);
          leavesByDescription.forEach(
              (description, holders) ->
                  (holders.size() == leaves.size() ? List.of("every partition") : holders)
                      .forEach(
                          holder ->
                              own.add(
                                  SchemaConstraints.INDIRECT
                                      + " "
                                      + description
                                      + " on "
                                      + holder)));
        });
    descriptions.keySet().removeAll(partitions);
  }

  /** A trigger fails its statement if it violates a constraint of another table. */
  private void addTriggerTargets() {
    Map<String, String> digests = new TreeMap<>();
    descriptions.forEach(
        (table, own) -> digests.put(table, computeDigest(omitKinds(own, LATEST_KIND).toString())));
    triggerWords.forEach(
        (table, words) ->
            words.stream()
                .filter(word -> digests.containsKey(word) && !word.equals(table))
                .forEach(
                    target ->
                        getDescriptions(table)
                            .add(
                                SchemaConstraints.INDIRECT
                                    + " constraints "
                                    + digests.get(target)
                                    + " on the trigger's table "
                                    + target)));
  }

  private Set<String> getDescriptions(String table) {
    return descriptions.computeIfAbsent(table, unused -> new TreeSet<>());
  }

  /**
   * Without the TRIGGER privilege, MySQL lists no trigger, and MariaDB since 10.11 only their
   * names.
   */
  private void addHiddenTriggers() throws SQLException {
    boolean listsNames = MARIADB_WITH_TRIGGER_NAMES.matcher(session.getProductVersion()).find();
    Set<String> grantedTables = new TreeSet<>();
    session.readRows(
        "SHOW GRANTS",
        List.of(),
        rows -> {
          Matcher grant = TRIGGER_GRANT.matcher(rows.getString(1).replaceAll("[`\"\\\\]", ""));
          if (grant.lookingAt() && new Glob(grant.group(1).replace('%', '*')).matches(schema)) {
            grantedTables.add(grant.group(2).toLowerCase(Locale.ROOT));
          }
        });
    descriptions.forEach(
        (table, own) -> {
          boolean listed =
              own.stream()
                  .anyMatch(description -> description.startsWith(SchemaConstraints.TRIGGER));
          boolean hidden =
              listed
                  ? !triggerWords.containsKey(table)
                  : !(listsNames || grantedTables.contains("*") || grantedTables.contains(table));
          if (hidden) {
            own.add(SchemaConstraints.HIDDEN_TRIGGERS);
          }
        });
  }

  private void addMysqlDescriptions() throws SQLException {
    for (String query : MYSQL_QUERIES) {
      addDescriptions(query);
    }
    try {
      addDescriptions(session.isMariadb() ? MARIADB_CHECK_QUERY : MYSQL_CHECK_QUERY);
    } catch (SQLException e) {
      // Before 8.0.16, MySQL neither lists nor enforces checks.
      if (e.getErrorCode() != MYSQL_UNKNOWN_TABLE) {
        throw e;
      }
    }
  }

  private void addDescriptions(String query) throws SQLException {
    session.readRows(
        query,
        List.of(schema),
        rows -> {
          String table = rows.getString(1).toLowerCase(Locale.ROOT);
          Set<String> own = getDescriptions(table);
          if (!rows.getString(2).isEmpty()) {
            String description =
                rows.getString(2)
                    + " ("
                    + normalizeDefinition(requireNonNullElse(rows.getString(3), ""))
                    + ")";
            own.add(description);
            // The body is a description of its own, because MariaDB hides it from some users.
            String body = requireNonNullElse(rows.getString(4), "");
            if (!body.isEmpty()) {
              triggerWords
                  .computeIfAbsent(table, unused -> new TreeSet<>())
                  .addAll(List.of(body.toLowerCase(Locale.ROOT).split("\\W+", -1)));
              String code = SqlTemplate.of(body, dialect).bindParameters(List.of()).toString();
              own.add(description + " with body " + computeDigest(normalizeDefinition(code)));
            }
          }
        });
  }

  private static String normalizeDefinition(String definition) {
    String text = DECORATION.matcher(definition.toLowerCase(Locale.ROOT)).replaceAll("");
    text = PADDED_SYMBOL.matcher(SEPARATOR.matcher(text).replaceAll(" ")).replaceAll("$1").strip();
    return text.length() <= MAX_DEFINITION_LENGTH
        ? text
        : text.substring(0, MAX_DEFINITION_LENGTH) + "..." + computeDigest(text);
  }

  private static String computeDigest(String text) {
    return Long.toHexString(Hashing.hashText(text));
  }
}
