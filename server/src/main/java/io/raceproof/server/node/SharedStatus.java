package io.raceproof.server.node;

import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.status.ClusterStatus;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Computes one status for all the webhooks of a round, and none if no webhook asks. */
final class SharedStatus implements StatusSource {
  private final StatusSource source;
  private @Nullable ClusterStatus status;

  SharedStatus(StatusSource source) {
    this.source = source;
  }

  @Override
  public synchronized ClusterStatus getStatus() throws IOException {
    if (status == null) {
      status = source.getStatus();
    }
    return status;
  }
}
