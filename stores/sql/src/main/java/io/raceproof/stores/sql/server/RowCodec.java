package io.raceproof.stores.sql.server;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.SqlValue;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts between the rows that share a key and their value in a snapshot. Not thread-safe. */
final class RowCodec {
  private static final int MAX_REMEMBERED_ROW_COUNT = 50_000;

  /** The text of a row without a key cannot be parsed, so the latest ones are remembered. */
  private final Map<Bytes, StoredValue> rowsByText = new LinkedHashMap<>(16, 0.75f, true);

  StoredValue encodeRows(Table table, List<Row> rows) {
    if (!table.getRowKey().isEmpty() && rows.size() == 1) {
      return encodeRow(rows.get(0));
    }
    return new StoredValue(
        StoredValue.Shape.SEQUENCE,
        rows.stream()
            .map(this::describeRow)
            .sorted()
            .map(text -> new StoredValue.Element(Bytes.EMPTY, Bytes.ofUtf8(text)))
            .toList());
  }

  /** Each element of a {@code SEQUENCE} must come from a snapshot. */
  List<Row> decodeRows(Table table, StoredValue value) {
    if (value.shape() != StoredValue.Shape.SEQUENCE) {
      return List.of(decodeRow(table, value));
    }
    List<Row> rows = new ArrayList<>();
    for (StoredValue.Element element : value.elements()) {
      StoredValue row = rowsByText.get(element.value());
      if (row == null) {
        throw new IllegalArgumentException(
            "no snapshot of table " + table.name() + " holds the row " + element.value().toUtf8());
      }
      rows.add(decodeRow(table, row));
    }
    return rows;
  }

  private String describeRow(Row row) {
    StoredValue value = encodeRow(row);
    String text = DisplayText.describeValue(value);
    rowsByText.put(Bytes.ofUtf8(text), value);
    if (rowsByText.size() > MAX_REMEMBERED_ROW_COUNT) {
      rowsByText.remove(rowsByText.keySet().iterator().next());
    }
    return text;
  }

  private static StoredValue encodeRow(Row row) {
    return new StoredValue(
        StoredValue.Shape.FIELDS,
        row.cells().entrySet().stream()
            .filter(cell -> !cell.getValue().isNull())
            .map(
                cell ->
                    new StoredValue.Element(
                        Bytes.ofUtf8(cell.getKey()), Bytes.ofUtf8(cell.getValue().text())))
            .toList());
  }

  private static Row decodeRow(Table table, StoredValue value) {
    Map<String, String> texts = new HashMap<>();
    value.elements().forEach(cell -> texts.put(cell.name().toUtf8(), cell.value().toUtf8()));
    Map<String, SqlValue> cells = new HashMap<>();
    for (Table.Column column : table.columns()) {
      String text = texts.get(column.name());
      cells.put(column.name(), text == null ? SqlValue.NULL : decodeCell(column, text));
    }
    return new Row(cells);
  }

  /** Both engines convert text to any other column type. */
  private static SqlValue decodeCell(Table.Column column, String text) {
    if (column.type() == Types.BIT || column.type() == Types.BOOLEAN) {
      return SqlValue.ofText(text)
          .toNumber()
          .map(SqlValue::ofNumber)
          .orElse(SqlValue.ofBoolean(Boolean.parseBoolean(text)));
    }
    return new SqlValue(
        JdbcValues.isBinaryType(column.type()) ? SqlValue.Type.BINARY : SqlValue.Type.TEXT, text);
  }
}
