package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.weave.Advice;

/** Counts PostgreSQL's COPY, which bypasses JDBC's statements. */
final class CopyAdvice {
  private CopyAdvice() {}

  @Advice.Before(
      type = "org.postgresql.core.v3.QueryExecutorImpl",
      method = "startCopy",
      optional = true)
  static void countCopy() {
    SqlCommand.countUnwatched("COPY through CopyManager");
  }
}
