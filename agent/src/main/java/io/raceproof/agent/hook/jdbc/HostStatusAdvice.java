package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.agent.weave.Advice;
import org.jspecify.annotations.Nullable;

/** Keeps a failed login of the agent from steering the service's logins to another host. */
final class HostStatusAdvice {
  private HostStatusAdvice() {}

  @Advice.Before(
      type = "org.postgresql.hostchooser.GlobalHostStatusTracker",
      method = "reportHostStatus",
      optional = true,
      skipBody = true)
  static @Nullable Object skipOwnReport() {
    return CatalogThread.isCurrent() ? true : null;
  }
}
