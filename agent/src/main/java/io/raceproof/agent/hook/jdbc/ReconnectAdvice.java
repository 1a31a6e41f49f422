package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.sql.CatalogThread;
import io.raceproof.agent.weave.Advice;

/** With several hosts in its URL, a driver moves a connection to another without a login. */
final class ReconnectAdvice {
  private ReconnectAdvice() {}

  @Advice.After(
      type = {
        "org.mariadb.jdbc.client.impl.MultiPrimaryClient",
        "com.mysql.*.MultiHostConnectionProxy"
      },
      method = {"reConnect(", "createConnectionForHost("},
      optional = true)
  static void noteReconnect() {
    if (!CatalogThread.isCurrent()) {
      ServerMonitor.noteReconnect();
    }
  }
}
