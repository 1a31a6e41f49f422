package io.raceproof.stores.sql.model;

import java.util.List;
import java.util.Set;

/**
 * One occurrence of a table in a statement. All names are lower-case and unquoted.
 *
 * @param schema empty for an unqualified name
 * @param alternatives the equalities that are no conditions: those inside disjunctions, and those
 *     whose operand is unknown
 * @param exact whether {@code conditions} and the statement's joins are the whole filter
 * @param filterColumns the columns that select, group or order its rows
 * @param valueColumns the columns whose values enter the result, or {@link #ALL_COLUMNS}. A column
 *     that is unqualified in a join is listed for every table
 */
public record TableScan(
    String schema,
    String table,
    Role role,
    List<Condition> conditions,
    List<Condition> alternatives,
    boolean exact,
    Set<String> filterColumns,
    Set<String> valueColumns) {
  public static final String ALL_COLUMNS = "*";

  public String resolveSchema(String defaultSchema) {
    return schema.isEmpty() ? defaultSchema : schema;
  }

  public boolean readsColumn(String column) {
    return filterColumns.contains(column) || returnsColumn(column);
  }

  public boolean returnsColumn(String column) {
    return valueColumns.contains(column) || valueColumns.contains(ALL_COLUMNS);
  }

  public enum Role {
    /** The table that the statement changes. */
    TARGET,
    /** Each result row comes from one of its rows. */
    INNER,
    /** The optional side of an outer join. */
    OUTER,
    /** Read by a subquery, whose result is not visible. */
    SUBQUERY
  }
}
