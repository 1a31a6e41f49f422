package shop;

import java.sql.SQLException;

/** Gateway, service and status operations that the flows share. */
public final class Operations {
  private Operations() {}

  public static boolean chargeCard(Context context, long cents) throws Exception {
    return context.callGateway("charges", cents, null);
  }

  public static boolean refundCard(Context context, long cents) throws Exception {
    return context.callGateway("refunds", cents, null);
  }

  public static boolean sendPayout(Context context, long cents) throws Exception {
    return context.callGateway("payouts", cents, null);
  }

  /** Calls the gateway's {@code endpoint} with the entity's idempotency key. */
  public static boolean callGatewayOnce(Context context, String endpoint, long cents)
      throws Exception {
    return context.callGateway(endpoint, cents, context.toKey(endpoint));
  }

  /** Calls {@code operation} with {@code amount}, and propagates its rejection. */
  public static void sendAmount(Context context, String operation, long amount) throws Exception {
    int status =
        context
            .sendRequest(operation, new Context.Input(context.id, context.user, amount))
            .statusCode();
    context.require(status / 100 == 2, status, operation + "_failed");
  }

  public static void requireStatus(Context context, String table, String expected)
      throws SQLException {
    context.require(expected.equals(context.selectStatus(table)), "not_" + expected);
  }

  public static void requireTransition(Context context, String table, String expected, String next)
      throws SQLException {
    context.require(context.compareAndSetStatus(table, expected, next), "not_" + expected);
  }

  public static void updateRow(
      Context context, String table, String assignments, Object... arguments) throws SQLException {
    context.update("update @" + table + " set " + assignments + " where id = :id", arguments);
  }
}
