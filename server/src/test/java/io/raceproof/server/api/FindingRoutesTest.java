package io.raceproof.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.server.testing.SampleReports;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindingRoutesTest {
  private static final List<Resource> KEYS = List.of(StartupCalls.getResource("checkout"));

  private final List<Trace> proven = SampleReports.createCandidate(1, "wallet:1").traces();
  private final List<Trace> current = SampleReports.createCandidate(2, "wallet:2").traces();

  @Test
  void onlyAFixedReportIsExportedWithTheCurrentStartupCalls() throws IOException {
    assertThat(exportCalls(FindingState.FIXED, current)).isEqualTo(current);
    assertThat(exportCalls(FindingState.FIXED, List.of())).isEqualTo(proven);
    assertThat(exportCalls(FindingState.CONFIRMED, current)).isEqualTo(proven);
  }

  private List<Trace> exportCalls(FindingState state, List<Trace> recorded) throws IOException {
    Proof proof =
        SampleReports.createProof("wallet:1")
            .withFetchedEvidence(List.of(), List.of(new ReaderExamples(KEYS, proven)));
    Bundle bundle =
        new Bundle(
            SampleReports.createDetail(proof).finding().withState(state, ""),
            SampleReports.createCandidate(1, "wallet:1"),
            proof,
            List.of());
    return FindingRoutes.listStartupCalls(bundle, keys -> recorded).get(0).traces();
  }
}
