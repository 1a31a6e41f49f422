package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Injects {@code kinds} in shuffled rounds for {@code duration}, up to {@code overlap} at a time,
 * while races occur.
 */
public record RandomFaults(List<FaultKind> kinds, int overlap, Duration duration)
    implements Scenario {
  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    FaultInjector injector = new FaultInjector(deployment);
    Instant end = Instant.now().plus(duration);
    List<FaultKind> round = new ArrayList<>();
    try (BackgroundLoop unused = BackgroundLoop.plantConflicts(deployment.races())) {
      do {
        if (round.isEmpty()) {
          round.addAll(kinds);
          Collections.shuffle(round, deployment.random());
        }
        Polling.sleepMillis(deployment.random().nextInt(3000, 6000));
      } while (injector.injectFaults(takeGroup(round)) && Instant.now().isBefore(end));
    }
    return List.of();
  }

  /** Removes the next faults that may overlap from {@code round}. */
  private List<FaultKind> takeGroup(List<FaultKind> round) {
    List<FaultKind> group = new ArrayList<>();
    for (Iterator<FaultKind> iterator = round.iterator();
        iterator.hasNext() && group.size() < overlap; ) {
      FaultKind kind = iterator.next();
      if (!kind.isExclusive() || group.stream().noneMatch(FaultKind::isExclusive)) {
        group.add(kind);
        iterator.remove();
      }
    }
    group.sort(Comparator.comparingInt(FaultKind::getStartOrder));
    return group;
  }
}
