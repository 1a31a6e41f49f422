package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.weave.Advice;

/** Counts XA transaction branches, whose boundaries bypass the methods of a JDBC connection. */
final class XaAdvice {
  private XaAdvice() {}

  @Advice.Before(
      type = {"org.postgresql.xa.PGXAConnection", "com.mysql.*.MysqlXAConnection"},
      method = "start(",
      optional = true)
  static void countBranch() {
    SqlCommand.countUnwatched("outcome of an XA transaction");
  }
}
