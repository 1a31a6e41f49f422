package shop.set9;

import java.sql.SQLException;
import shop.Context;
import shop.set8.Rows;

/** SQL writes that may lose to a concurrent request. */
final class Statements {
  private Statements() {}

  /** Applies {@code assignments} to the entity's row, or rejects unless {@code condition} holds. */
  static void requireUpdate(Context context, String table, String assignments, String condition)
      throws SQLException {
    context.require(Rows.updateWhere(context, table, assignments, condition), table + "_conflict");
  }

  /** Inserts into a record table. A unique conflict returns false and aborts no transaction. */
  static boolean insertOnce(Context context, String table, String kind, long amount)
      throws SQLException {
    return context.update(
            "insert into @"
                + table
                + " (parent_id, actor, kind, amount) values (:id, :user, ?, ?) on conflict do nothing",
            kind,
            amount)
        == 1;
  }
}
