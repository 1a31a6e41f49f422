package io.raceproof.controller.state;

import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.ReplayInputs;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@link ReplayInputs#pinnedBuilds} of all proofs of one report, newest first. A rerun uses
 * those that have an instance. One without is kept, because it may restart.
 *
 * @param live those that had an instance when the last rerun was queued, or were proven since
 */
public record PinnedBuilds(List<DeployedBuild> live, List<DeployedBuild> ended) {
  static final PinnedBuilds NONE = new PinnedBuilds(List.of(), List.of());

  private static final int MAX_LIVE_COUNT = 256;
  private static final int MAX_ENDED_COUNT = 32;

  PinnedBuilds withProven(List<DeployedBuild> proven) {
    return new PinnedBuilds(
        Stream.concat(proven.stream().filter(build -> !live.contains(build)), live.stream())
            .distinct()
            .limit(MAX_LIVE_COUNT)
            .toList(),
        ended.stream().filter(build -> !proven.contains(build)).toList());
  }

  PinnedBuilds withDeployed(Collection<DeployedBuild> deployed) {
    return new PinnedBuilds(
        streamBuilds().filter(deployed::contains).toList(),
        streamBuilds().filter(build -> !deployed.contains(build)).limit(MAX_ENDED_COUNT).toList());
  }

  /** Whether a build has ended or returned, which needs a rerun. */
  public boolean isOutdated(Set<DeployedBuild> deployed) {
    return !deployed.containsAll(live) || ended.stream().anyMatch(deployed::contains);
  }

  private Stream<DeployedBuild> streamBuilds() {
    return Stream.concat(live.stream(), ended.stream());
  }
}
