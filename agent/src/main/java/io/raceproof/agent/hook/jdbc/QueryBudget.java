package io.raceproof.agent.hook.jdbc;

/** A token bucket for one process's share of an account's hourly queries. Thread-safe. */
final class QueryBudget {
  /** Upper bounds for the queries of one login's probes, and of one schema's catalog read. */
  static final int PROBE_QUERY_COUNT = 10;

  static final int CATALOG_QUERY_COUNT = 30;

  private static final double QUOTA_SHARE = 0.01;
  private static final double HOUR_MILLIS = 3_600_000;

  private double usedCount;
  private long updateMillis;

  /**
   * An {@code hourlyQuota} of 0 is unlimited. The share of any quota covers one login's probes, so
   * that a change of the quota is noticed.
   */
  synchronized boolean tryReserveQueries(int queryCount, long hourlyQuota, long nowMillis) {
    if (hourlyQuota == 0) {
      return true;
    }
    double capacity = Math.max(PROBE_QUERY_COUNT, hourlyQuota * QUOTA_SHARE);
    if (usedCount > 0) {
      usedCount = Math.max(0, usedCount - capacity * (nowMillis - updateMillis) / HOUR_MILLIS);
    }
    updateMillis = nowMillis;
    if (usedCount + queryCount > capacity) {
      return false;
    }
    usedCount += queryCount;
    return true;
  }
}
