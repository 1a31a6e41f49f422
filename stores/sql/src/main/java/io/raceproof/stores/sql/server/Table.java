package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table's definition. Names are lower-case, except in {@code quotedName}.
 *
 * @param keyPrefix the name in resource keys, qualified if another schema has a table of this name
 * @param uniqueKeys the primary key comes first
 * @param transactional false if a write takes effect at once and survives a rollback, as on MyISAM
 * @param caseInsensitiveColumns the columns whose collation or type ignores case
 */
record Table(
    String schema,
    String name,
    String quotedName,
    String keyPrefix,
    List<Column> columns,
    List<List<String>> uniqueKeys,
    List<ForeignKey> foreignKeys,
    boolean transactional,
    Set<String> caseInsensitiveColumns,
    Spellings spellings) {
  /** Tables are keys of maps in each run, and hashing all columns would dominate those. */
  @Override
  public int hashCode() {
    return quotedName.hashCode();
  }

  Column getColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name.equals(columnName))
        .findFirst()
        .orElseThrow();
  }

  boolean isUnique(String columnName) {
    return uniqueKeys.stream().anyMatch(key -> key.contains(columnName));
  }

  /** Returns the form in which the server compares a value of {@code columnName}. */
  SqlValue foldValue(String columnName, SqlValue value) {
    return caseInsensitiveColumns.contains(columnName) ? value.foldCase() : value;
  }

  Row foldRow(Row row) {
    return caseInsensitiveColumns.isEmpty() ? row : row.mapCells(this::foldValue);
  }

  List<String> listColumnNames() {
    return columns.stream().map(Column::name).toList();
  }

  /** Returns the cells that a row gets if its INSERT omits them, where they are constants. */
  Row getDefaults() {
    return new Row(columns.stream().collect(Collectors.toMap(Column::name, Column::defaultValue)));
  }

  boolean hasColumn(String columnName) {
    return columns.stream().anyMatch(column -> column.name.equals(columnName));
  }

  /** Returns the columns that name a row; empty if the table has no key. */
  List<String> getRowKey() {
    return uniqueKeys.isEmpty() ? List.of() : uniqueKeys.get(0);
  }

  String formatRowKey(Row row) {
    return formatPredicateKey(row.selectColumns(getRowKey()));
  }

  String formatPredicateKey(Row values) {
    return SqlKeys.formatKey(
        keyPrefix,
        values
            .mapCells(
                (column, value) ->
                    caseInsensitiveColumns.contains(column)
                        ? spellings.getSpelling(keyPrefix + "." + column, value)
                        : value)
            .cells());
  }

  /** Whether the rows agree on all columns of some unique key. */
  boolean isSameRow(Row first, Row second) {
    return uniqueKeys.stream()
        .anyMatch(
            key ->
                first.hasValues(key)
                    && foldRow(second.selectColumns(key))
                        .includes(foldRow(first.selectColumns(key))));
  }

  /** Whether the rows disagree on a column of some unique key. */
  boolean isDifferentRow(Row first, Row second) {
    return uniqueKeys.stream()
        .anyMatch(
            key ->
                foldRow(first.selectColumns(key)).contradicts(foldRow(second.selectColumns(key))));
  }

  /**
   * @param type a {@link Types} constant
   * @param constraints the CHECK constraints and enum labels that mention the column
   */
  record Column(
      String name,
      String quotedName,
      int type,
      String typeName,
      int size,
      Fallback fallback,
      SqlValue defaultValue,
      List<String> constraints) {}

  /** What a column holds if an INSERT omits it. */
  enum Fallback {
    NONE,
    NULL,
    DEFAULT,
    SEQUENCE,
    /** The server computes it, and no INSERT may set it. */
    COMPUTED
  }

  record ForeignKey(
      List<String> columns, String parentSchema, String parentTable, List<String> parentColumns) {
    Row getParentCells(Row child) {
      return new Row(
          IntStream.range(0, columns.size())
              .boxed()
              .collect(
                  Collectors.toMap(
                      parentColumns::get, index -> child.getValue(columns.get(index)))));
    }
  }
}
