package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Injects {@code kinds} in shuffled rounds for {@code duration}, while races occur. */
public record RandomFaults(List<FaultKind> kinds, Duration duration) implements Scenario {
  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    FaultInjector injector = new FaultInjector(deployment);
    Instant end = Instant.now().plus(duration);
    List<FaultKind> round = new ArrayList<>();
    try (RaceStream unused = new RaceStream(deployment.races())) {
      do {
        if (round.isEmpty()) {
          round.addAll(kinds);
          Collections.shuffle(round, deployment.random());
        }
        Polling.sleepMillis(deployment.random().nextInt(3000, 6000));
      } while (injector.injectFault(round.remove(0)) && Instant.now().isBefore(end));
    }
    return List.of();
  }
}
