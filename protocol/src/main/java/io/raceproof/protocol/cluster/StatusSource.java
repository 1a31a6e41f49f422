package io.raceproof.protocol.cluster;

import io.raceproof.protocol.status.ClusterStatus;
import java.io.IOException;

/** The controller's view of the whole cluster. */
public interface StatusSource {
  ClusterStatus getStatus() throws IOException;
}
