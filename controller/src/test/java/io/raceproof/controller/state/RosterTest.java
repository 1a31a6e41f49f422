package io.raceproof.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.event.Origin;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RosterTest {
  private static final long SHUTDOWN_MICROS = 50_000_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "one of two replicas has stopped, old, 20000000, true",
    "the only instance has restarted, old, 60000000, false",
    "the only instance's successor started early, new, 49000000, false"
  })
  void countsInstancesThatRanOneBuildTogether(
      String description, String digest, long startMicros, boolean expected) {
    Roster roster = new Roster();
    roster.applyUpdate(
        new StateCommand.UpdateRoster(
            List.of(
                new EmitterRegistration(new Origin(1, "wallet", "first", "old"), 10_000_000, ""),
                new EmitterRegistration(
                    new Origin(2, "wallet", "second", digest), startMicros, "")),
            List.of(new Retirement(1, Retirement.Cause.SHUTDOWN, SHUTDOWN_MICROS)),
            List.of(),
            List.of()));

    assertThat(roster.hasSeveralInstances("wallet")).as(description).isEqualTo(expected);
  }
}
