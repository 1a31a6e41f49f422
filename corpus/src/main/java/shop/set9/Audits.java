package shop.set9;

import shop.Trial;

/** Totals that the invariants of several flows compare. */
public final class Audits {
  private Audits() {}

  /** Returns the entity's charges less its refunds, as the gateway recorded them. */
  public static long getNetCharge(Trial trial) {
    return trial.sumGateway("charges") - trial.sumGateway("refunds");
  }

  /** Sums {@code field} over the successful responses of {@code operation}. */
  static long sumValues(Trial trial, String operation, String field) {
    return trial.getValues(operation, field).stream().mapToLong(Long::parseLong).sum();
  }
}
