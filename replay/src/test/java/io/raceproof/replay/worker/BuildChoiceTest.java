package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.host.HostRequest;
import io.raceproof.replay.host.RecordedBuilds;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.sandbox.build.SelectedBuild;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The builds that a worker pins and reruns. The proof ran `shop`, and stubbed `policy`. */
class BuildChoiceTest {
  private static final DeployedBuild POLICY = new DeployedBuild("policy", "a1:canary");
  private static final Candidate CANDIDATE =
      TraceBuilder.createCandidate(createRequest(1), createRequest(2))
          .withBuildDigests(
              Map.of("shop", "b1:1.0", "policy", POLICY.buildDigest()), origin -> false);
  private static final Verdict REFUTED = new Verdict.Refuted("No schedule did harm");

  @Test
  void pinsTheBuildOfAStubbedCallee() {
    SelectedBuild validated =
        new SelectedBuild(
            "policy", BuildId.parse(POLICY.buildDigest()), null, /* otherBuild= */ true);

    assertThat(
            new WorkerImages(null, Map.<String, ServiceEntry>of())
                .listPinnedBuilds(CANDIDATE, Set.of(validated)))
        .containsExactly(POLICY);
  }

  @Test
  void rerunGivesAStubbedCalleeItsRecordedBuild() {
    assertThat(listRerunBuilds(RecordedBuilds.listServiceBuilds(createBundle(), Set.of("policy"))))
        .containsExactly(POLICY);
  }

  @Test
  void rerunUsesAPinnedBuildThatItsBundleLacks() {
    DeployedBuild canary = new DeployedBuild("shop", "b2:2.0");

    assertThat(listRerunBuilds(List.of(canary))).containsExactly(canary);
  }

  @Test
  void clearanceNeedsEachPinnedBuildAndTheCurrentOne() {
    DeployedBuild second = new DeployedBuild("policy", "a2:canary");
    List<DeployedBuild> pinned = List.of(POLICY, second);
    Verdict doubt = new Verdict.Inconclusive("a harm", "");

    for (List<DeployedBuild> harmful :
        List.of(List.of(POLICY), List.of(second), List.<DeployedBuild>of())) {
      assertThat(
              PinnedRerun.decideVerdict(pinned, builds -> builds.equals(harmful) ? doubt : REFUTED))
          .as("harm on %s", harmful)
          .isEqualTo(doubt);
    }
    assertThat(PinnedRerun.decideVerdict(pinned, builds -> REFUTED)).isEqualTo(REFUTED);
  }

  private static Set<DeployedBuild> listRerunBuilds(List<DeployedBuild> requested) {
    return RecordedBuilds.listBuilds(
            new HostRequest.RerunBundle(createBundle(), Declarations.NONE, requested, List.of()))
        .entrySet()
        .stream()
        .map(entry -> new DeployedBuild(entry.getKey().service(), entry.getValue().format()))
        .collect(Collectors.toSet());
  }

  private static Bundle createBundle() {
    List<Origin> live =
        RecordedBuilds.listOrigins(CANDIDATE).stream()
            .filter(origin -> origin.service().equals("shop"))
            .toList();
    Proof proof =
        new Proof(
            new Diagnosis(Harm.LOST_UPDATE, Severity.HIGH, "", List.of(), List.of()),
            null,
            null,
            Evidence.OBSERVED,
            List.of(),
            List.of(),
            new Outcome("interleaved", List.of(), List.of(), List.of()),
            List.of(),
            live,
            List.of(),
            List.of(),
            List.of());
    return new Bundle(null, CANDIDATE, proof, List.of());
  }

  private static TraceBuilder createRequest(long traceId) {
    return new TraceBuilder(traceId, 100, 140)
        .addCall(101, 105, "/mode", "ok")
        .addCallee("policy", new TraceBuilder(traceId, 102, 104))
        .addAccess(120, AccessType.WRITE, "balance", traceId);
  }
}
