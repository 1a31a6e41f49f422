package io.raceproof.server.local;

import io.raceproof.protocol.cluster.Role;
import java.util.List;

/** The output of {@code cluster start --json}. */
public record ClusterLayout(
    int version, String api, List<String> collectors, List<NodeProcess> nodes) {
  static final int VERSION = 1;

  /** One node's process. */
  public record NodeProcess(String id, List<Role> roles, long pid, String api) {}
}
