package shop.set3;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import shop.Context;
import shop.Document;

/** A loaded row with the save strategies of an object-relational mapper. */
final class Entity {
  final Document fields;
  private final Document snapshot;
  private final Context context;
  private final String table;

  private Entity(Context context, String table, Document row) {
    context.require(!row.isEmpty(), 404, table + "_not_found");
    this.context = context;
    this.table = table;
    fields = row;
    snapshot = Document.of(row);
  }

  static Entity loadRow(Context context, String table) throws SQLException {
    return new Entity(context, table, context.selectRow(table));
  }

  static Entity lockRow(Context context, String table) throws SQLException {
    return new Entity(context, table, context.lockRow(table));
  }

  /** Loads the row of {@code table}, saves only {@code column} and returns the in-memory fields. */
  static Document patchColumn(Context context, String table, String column, Object value)
      throws Exception {
    Entity entity = loadRow(context, table);
    entity.fields.set(column, value);
    context.simulateWork();
    entity.saveChanges();
    return entity.fields;
  }

  /** Adds {@code cents} to the decimal {@code column} in memory, and returns the sum. */
  BigDecimal addCents(String column, long cents) {
    BigDecimal sum = ((BigDecimal) fields.get(column)).add(BigDecimal.valueOf(cents, 2));
    fields.set(column, sum);
    return sum;
  }

  void saveAll() throws SQLException {
    updateColumns(column -> true, false);
  }

  void saveChanges() throws SQLException {
    updateColumns(column -> !Objects.equals(fields.get(column), snapshot.get(column)), false);
  }

  /** Saves every column and increments {@code version}. Returns false after a version conflict. */
  boolean saveVersioned() throws SQLException {
    fields.incrementField("version", 1);
    return updateColumns(column -> true, true);
  }

  private boolean updateColumns(Predicate<String> filter, boolean versioned) throws SQLException {
    List<String> columns =
        fields.keySet().stream().filter(column -> !column.equals("id")).filter(filter).toList();
    if (columns.isEmpty()) {
      return true;
    }
    List<Object> values = new ArrayList<>(columns.stream().map(fields::get).toList());
    String sql =
        "update @" + table + " set " + String.join(" = ?, ", columns) + " = ? where id = :id";
    if (versioned) {
      sql += " and version = ?";
      values.add(snapshot.get("version"));
    }
    return context.update(sql, values.toArray()) == 1;
  }
}
