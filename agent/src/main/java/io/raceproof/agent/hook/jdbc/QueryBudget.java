package io.raceproof.agent.hook.jdbc;

/** A token bucket for one process's share of an account's hourly queries. Thread-safe. */
final class QueryBudget {
  /** Upper bounds for the queries of one login's probes, and of one schema's catalog read. */
  private static final int PROBE_QUERY_COUNT = 10;

  private static final int CATALOG_QUERY_COUNT = 30;

  private static final double QUOTA_SHARE = 0.01;
  private static final double HOUR_MILLIS = 3_600_000;

  private double usedCount;
  private long updateMillis;
  private boolean readReserved;

  /** The logins of a starting pool leave enough queries for the first catalog read. */
  synchronized boolean tryReserveProbes(long hourlyQuota, long nowMillis) {
    boolean awaitsRead = !readReserved && hourlyQuota * QUOTA_SHARE >= CATALOG_QUERY_COUNT;
    return tryReserveQueries(
        PROBE_QUERY_COUNT, awaitsRead ? CATALOG_QUERY_COUNT : 0, hourlyQuota, nowMillis);
  }

  synchronized boolean tryReserveRead(long hourlyQuota, long nowMillis) {
    boolean reserved = tryReserveQueries(CATALOG_QUERY_COUNT, 0, hourlyQuota, nowMillis);
    readReserved |= reserved;
    return reserved;
  }

  /**
   * An {@code hourlyQuota} of 0 is unlimited. The share of any quota covers one login's probes, so
   * that a change of the quota is noticed.
   */
  private boolean tryReserveQueries(
      int queryCount, int spareCount, long hourlyQuota, long nowMillis) {
    if (hourlyQuota == 0) {
      return true;
    }
    double capacity = Math.max(PROBE_QUERY_COUNT, hourlyQuota * QUOTA_SHARE);
    if (usedCount > 0) {
      usedCount = Math.max(0, usedCount - capacity * (nowMillis - updateMillis) / HOUR_MILLIS);
    }
    updateMillis = nowMillis;
    if (usedCount + queryCount + spareCount > capacity) {
      return false;
    }
    usedCount += queryCount;
    return true;
  }
}
