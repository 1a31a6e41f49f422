package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.protocol.status.ServiceCoverage;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ServiceAssessmentTest {
  @Test
  void disabledHookLeavesItsServiceUnwatched() {
    assertThat(listCauses("command OBJECT")).isEmpty();
    assertThat(listCauses("unsupported version: no member getEntry"))
        .containsExactly(ServiceCoverage.Cause.HOOK_DISABLED);
  }

  private static List<ServiceCoverage.Cause> listCauses(String description) {
    EmitterProgress progress =
        new EmitterProgress(
            1,
            0,
            0,
            new EmitterLedger(2, 2, 0, 0, 0, 0),
            2,
            List.of(),
            List.of(new UnwatchedOperation("redisson", description, 1)),
            List.of());
    EmitterStatus emitter =
        new EmitterStatus(
            EmitterStatus.formatId(1),
            "shop",
            "shop-1",
            "",
            EmitterStatus.State.LIVE,
            Instant.EPOCH,
            null,
            null,
            false,
            false,
            EventCounts.of(progress));
    return new ServiceAssessment(Set.of("shop"), List.of(progress))
        .assessServices(List.of(emitter)).get(0).problems().stream()
            .map(ServiceCoverage.Problem::cause)
            .toList();
  }
}
