package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.proof.DismissalStore;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.replay.proof.Prover;
import io.raceproof.sandbox.isolation.RunConfined;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The verdicts on a real service, and the number of process starts that each takes. */
@ExtendWith(RunConfined.class)
class ProcessReuseIT {
  private static final Origin STOCK = new Origin(1, "stock", "stock-1", "");

  private record Result(Verdict verdict, long startCount) {}

  @Test
  void newCauseTakesExactlyOneFreshProcessAndAProvenCauseNone() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(STOCK);
    Candidate candidate = recordRace(fixture, "/sell");

    Result cold = proveCandidate(fixture, candidate, ProvenCauses.NONE);
    Result warm = proveCandidate(fixture, candidate, ProvenCauses.NONE);
    assertThat(cold.verdict).isInstanceOf(Verdict.Reproduced.class);
    Result proven =
        proveCandidate(
            fixture,
            candidate,
            ProvenCauses.NONE.withProof(((Verdict.Reproduced) cold.verdict).proof()));

    assertThat(List.of(warm, proven))
        .extracting(Result::verdict)
        .hasOnlyElementsOfType(Verdict.Reproduced.class);
    assertThat(List.of(cold, warm, proven))
        .extracting(Result::startCount)
        .containsExactly(1L, 1L, 0L);
  }

  @Test
  void warmProcessOutlivesAProofAndAReportedProofNeedsNoOther() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(STOCK);
    ProcessPool pool = fixture.getTestbed().getProcessPool();
    Candidate candidate = recordRace(fixture, "/sell");
    var first = (Verdict.Reproduced) proveCandidate(fixture, candidate, ProvenCauses.NONE).verdict;
    ServiceProcess warm = pool.getProcess(STOCK);

    assertThat(proveCandidate(fixture, candidate, ProvenCauses.NONE).startCount).isOne();
    assertThat(pool.listProcesses(ServiceProcess::isAlive)).containsExactly(warm);

    Result reported =
        proveCandidate(
            fixture,
            candidate,
            ProvenCauses.NONE.withReportedProofs(List.of(first.proof().hashFinding())));
    assertThat(reported.verdict).isInstanceOf(Verdict.Reproduced.class);
    assertThat(reported.startCount).isZero();
  }

  @Test
  void serviceWithASequenceNeedsNoRestartPerRun() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(STOCK);
    Result atomic =
        proveCandidate(fixture, recordRace(fixture, "/atomic/receipt"), ProvenCauses.NONE);
    assertThat(atomic.verdict).isInstanceOf(Verdict.Refuted.class);
    assertThat(atomic.startCount).isOne();

    fixture.beginNextRun();
    Result racy = proveCandidate(fixture, recordRace(fixture, "/sell/receipt"), ProvenCauses.NONE);
    assertThat(racy.verdict).isInstanceOf(Verdict.Reproduced.class);
    assertThat(racy.startCount).as("the sequence is noise, so one fresh process suffices").isOne();
  }

  @Test
  void serviceThatRemembersItsRequestsIsConfirmedOnlyOnFreshProcesses() throws IOException {
    TestbedFixture fixture = TestbedFixture.startRun(STOCK);

    Result result = proveCandidate(fixture, recordRace(fixture, "/sell/once"), ProvenCauses.NONE);

    assertThat(result.verdict).isInstanceOf(Verdict.Reproduced.class);
    assertThat(result.startCount)
        .as("four references and three reproductions")
        .isGreaterThanOrEqualTo(7);
  }

  /** Records two requests whose commands alternate, and ends the process that served them. */
  private static Candidate recordRace(TestbedFixture fixture, String path) {
    LocalTestbed testbed = fixture.getTestbed();
    fixture.injectRequest(STOCK, 1, path + "?501");
    fixture.injectRequest(STOCK, 2, path + "?502");
    while (!testbed.listGates().isEmpty()) {
      testbed.releaseGate(testbed.listGates().get(0));
    }
    List<Event> events = testbed.takeCompletedEvents();
    testbed.endRun();
    testbed.getProcessPool().listProcesses(process -> true).forEach(ServiceProcess::kill);

    List<Event> commands =
        events.stream().filter(event -> event.kind() == EventKind.COMMAND).toList();
    Witness witness =
        new Witness(
            Signature.of(0, 0, 0),
            0,
            Anomaly.NONE,
            commands.get(0).accesses().get(0).resource().hashKey(),
            commands.get(0).getId(),
            commands.get(3).getId(),
            List.of(),
            0,
            0);
    List<Trace> traces =
        Stream.of(1L, 2L)
            .map(
                id ->
                    new Trace(
                        id,
                        events.stream().filter(event -> event.position().traceId() == id).toList()))
            .toList();
    return new Candidate(witness, traces, List.of());
  }

  private static Result proveCandidate(
      TestbedFixture fixture, Candidate candidate, ProvenCauses causes) {
    ProcessPool pool = fixture.getTestbed().getProcessPool();
    long previousCount = pool.countLaunches();
    Verdict verdict =
        new Prover(
                fixture.getTestbed(),
                fixture.getStores(),
                Declarations.NONE,
                causes,
                ReaderSource.NONE,
                DismissalStore.NONE)
            .proveCandidate(candidate);
    return new Result(verdict, pool.countLaunches() - previousCount);
  }
}
