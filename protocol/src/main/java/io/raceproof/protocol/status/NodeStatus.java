package io.raceproof.protocol.status;

import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.Role;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node, as the leader sees it.
 *
 * @param isolation null without a live sandbox worker
 * @param ingestion null without a live collector
 */
public record NodeStatus(
    String id,
    Set<Role> roles,
    long pid,
    String api,
    String dataAddress,
    State state,
    boolean leader,
    int partitionCount,
    @Nullable String isolation,
    CollectorStatus.@Nullable Ingestion ingestion) {
  /** A {@code DRAINED} collector can be stopped without losing a copy of any batch. */
  public enum State {
    UP,
    DRAINING,
    DRAINED,
    DOWN
  }
}
