package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.codec.Bytes;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the agent reaches the database of one of the service's connections.
 *
 * @param connector null if the agent cannot repeat the connection's transport security
 * @param connectNanos when the service opened its connection
 */
record ProbeRoute(Login login, @Nullable ProbeConnector connector, long connectNanos) {
  /**
   * Routes with equal logins share one {@link ProbeConnection}.
   *
   * @param credentials the arguments of {@code AUTH}; empty if the service sent none
   */
  record Login(InetSocketAddress address, int database, List<Bytes> credentials) {
    @Override
    public String toString() {
      return address + "/" + database;
    }
  }
}
