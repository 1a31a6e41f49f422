package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The result of one statement.
 *
 * @param errorState the SQLSTATE of a failure; empty for success
 * @param updateCount the number of affected rows, or {@link #UNKNOWN_COUNT}
 * @param truncated whether rows are missing from {@code rows}
 * @param columns lower-case column labels
 * @param rows the result set, or the generated keys of a write
 */
public record SqlResult(
    String errorState,
    long updateCount,
    boolean truncated,
    List<String> columns,
    List<List<SqlValue>> rows) {
  public static final long UNKNOWN_COUNT = -1;

  /** The SQLSTATE that stands for a duplicate key on every engine. */
  public static final String UNIQUE_VIOLATION = "23505";

  /** The SQLSTATE that stands for a violated foreign key on every engine. */
  public static final String FOREIGN_KEY_VIOLATION = "23503";

  /** The SQLSTATE that stands for a violated check on every engine. */
  public static final String CHECK_VIOLATION = "23514";

  /** The SQLSTATE of a write whose transaction did not commit. */
  public static final String TRANSACTION_ROLLBACK = "40000";

  /** The labels that the drivers of MariaDB and MySQL give a generated key, whatever its column. */
  public static final Set<String> GENERATED_KEY_LABELS = Set.of("insert_id", "generated_key");

  public static SqlResult ofUpdateCount(long updateCount) {
    return new SqlResult("", updateCount, false, List.of(), List.of());
  }

  public static SqlResult ofError(String errorState) {
    return new SqlResult(errorState, 0, false, List.of(), List.of());
  }

  public static Bytes encodeAll(List<SqlResult> results) {
    LineWriter writer = new LineWriter();
    for (SqlResult result : results) {
      writer
          .writeFields(result.errorState, result.updateCount, result.truncated, result.rows.size())
          .writeFields(result.columns.toArray());
      result.rows.forEach(writer::writeValues);
    }
    return writer.toBytes();
  }

  public static List<SqlResult> decodeAll(Bytes bytes) {
    LineReader reader = new LineReader(bytes.toUtf8());
    List<SqlResult> results = new ArrayList<>();
    while (reader.hasLine()) {
      List<String> header = reader.readFields(4);
      List<String> columns = reader.readFields();
      List<List<SqlValue>> rows = new ArrayList<>();
      for (int remaining = Integer.parseInt(header.get(3)); remaining > 0; remaining--) {
        rows.add(reader.readValues());
      }
      results.add(
          new SqlResult(
              header.get(0),
              Long.parseLong(header.get(1)),
              Boolean.parseBoolean(header.get(2)),
              columns,
              rows));
    }
    return results;
  }

  public boolean isError() {
    return !errorState.isEmpty();
  }

  /** Whether a write with this result affected a row, or may have. */
  public boolean hasAffectedRows() {
    return !isError() && updateCount != 0;
  }

  public SqlResult withUpdateCount(long count) {
    return new SqlResult(errorState, count, truncated, columns, rows);
  }

  @Override
  public String toString() {
    if (isError()) {
      return "error " + errorState;
    }
    if (updateCount != UNKNOWN_COUNT) {
      return updateCount + (updateCount == 1 ? " row" : " rows");
    }
    if (rows.isEmpty()) {
      return truncated ? "(rows not captured)" : columns.isEmpty() ? "OK" : "no rows";
    }
    // A query without ORDER BY returns equivalent results in any order.
    return rows.stream()
        .map(this::describeRow)
        .sorted()
        .collect(Collectors.joining(", ", "", truncated ? ", ..." : ""));
  }

  private String describeRow(List<SqlValue> row) {
    return IntStream.range(0, row.size())
        .mapToObj(index -> columns.get(index) + "=" + row.get(index))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
