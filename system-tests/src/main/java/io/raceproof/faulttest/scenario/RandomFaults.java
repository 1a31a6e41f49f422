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
 *
 * @param longPeriod one of this many groups of faults outlasts the retention; 0 for none
 */
public record RandomFaults(List<FaultKind> kinds, int overlap, Duration duration, int longPeriod)
    implements Scenario {
  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    FaultInjector injector = new FaultInjector(deployment);
    Instant end = Instant.now().plus(duration);
    List<FaultKind> round = new ArrayList<>();
    try (BackgroundLoop unused = BackgroundLoop.plantConflicts(deployment.races())) {
      boolean recovered = true;
      for (int shortCount = 0; recovered && Instant.now().isBefore(end); ) {
        if (round.isEmpty()) {
          round.addAll(kinds);
          Collections.shuffle(round, deployment.random());
        }
        Polling.sleepMillis(deployment.random().nextInt(3000, 6000));
        List<FaultKind> group = takeGroup(round);
        // A drain's timeout also runs while the other faults block it.
        boolean prolonged =
            longPeriod > 0
                && shortCount + 1 >= longPeriod
                && !group.contains(FaultKind.DRAIN_COLLECTOR);
        shortCount = prolonged ? 0 : shortCount + 1;
        recovered = injector.injectFaults(group, prolonged);
      }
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
