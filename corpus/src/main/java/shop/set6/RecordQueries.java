package shop.set6;

import java.sql.SQLException;
import shop.Context;

/** Queries on the entity's rows in a record table. */
final class RecordQueries {
  private RecordQueries() {}

  static long countKind(Context context, String table, String kind) throws SQLException {
    return context.queryLong(
        "select count(*) from @" + table + " where parent_id = :id and kind = ?", kind);
  }
}
