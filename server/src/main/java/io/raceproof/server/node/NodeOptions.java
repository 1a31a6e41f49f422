package io.raceproof.server.node;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.replay.worker.SandboxOptions;
import io.raceproof.server.security.Credentials;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node process runs.
 *
 * @param controllers the voters, whose addresses are API URLs
 * @param sandbox null without the sandbox role
 */
public record NodeOptions(
    Member member,
    Network network,
    List<Voter> controllers,
    Path dataDirectory,
    CollectorSettings collector,
    @Nullable SandboxOptions sandbox) {
  /**
   * Where the node listens.
   *
   * @param credentials null for plain connections without tokens, which only loopback allows
   */
  public record Network(
      InetAddress bindAddress, int apiPort, int dataPort, @Nullable Credentials credentials) {
    public Network {
      if (credentials == null && !bindAddress.isLoopbackAddress()) {
        throw new IllegalArgumentException(
            "bind address "
                + bindAddress.getHostAddress()
                + " is not loopback, so it needs tokens and TLS: pass --credentials with a directory from `raceproof credentials create`");
      }
    }
  }
}
