package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Races whose requests call a service that shares no key pattern with them. */
class AbsentCalleeTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;
  private final SimulatedEmitter caller = cluster.emitters.get(0);
  private SimulatedEmitter callee = cluster.addEmitter("billing");

  enum Reply {
    BODIES_AT_CALLEE,
    BODIES_AT_CALLER,
    TIMEOUT,
    PROXY_TIMEOUT,
    THIRD_PARTY,
    THIRD_PARTY_ERROR,
    THIRD_PARTY_TIMEOUT;

    boolean isThirdParty() {
      return compareTo(THIRD_PARTY) >= 0;
    }
  }

  @BeforeEach
  void registerCalleePattern() {
    simulation.workload.emitRead(callee, "invoice:", Bytes.EMPTY);
    cluster.queue.runFor(3 * SECOND);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "THIRD_PARTY.*")
  void candidateWaitsForADelayedCallee(Reply reply) {
    assertThat(runRace(reply, 9))
        .isNotEmpty()
        .allSatisfy(
            candidate -> {
              assertThat(candidate.missingEvidence()).isEmpty();
              assertThat(candidate.traces())
                  .flatMap(Trace::events)
                  .filteredOn(event -> event.origin().equals(callee.origin))
                  .hasSize(2);
            });
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "THIRD_PARTY.*")
  void lateCalleeMakesTheCandidateIncomplete(Reply reply) {
    assertThat(runRace(reply, 25))
        .isNotEmpty()
        .allSatisfy(
            candidate ->
                assertThat(candidate.missingEvidence())
                    .map(MissingEvidence::emitterId)
                    .contains(callee.origin.emitterId()));
  }

  @Test
  void calleeThatNeverConnectedMakesTheCandidateIncomplete() {
    callee = cluster.addEmitter("billing");
    assertThat(runRace(Reply.BODIES_AT_CALLEE, 60))
        .isNotEmpty()
        .noneMatch(candidate -> candidate.missingEvidence().isEmpty());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "THIRD_PARTY.*")
  void thirdPartyReplyNeedsNoUnrelatedEmitter(Reply reply) {
    assertThat(runRace(reply, 60)).isNotEmpty().flatMap(Candidate::missingEvidence).isEmpty();
  }

  @Test
  void candidateWaitsForADelayedConsumer() {
    assertThat(runRace(this::emitMessage, 12))
        .isNotEmpty()
        .allSatisfy(
            candidate -> {
              assertThat(candidate.missingEvidence()).isEmpty();
              assertThat(candidate.omissions()).isEmpty();
              assertThat(candidate.traces()).hasSize(4);
            });
  }

  @Test
  void silentConsumerPreventsARefutationButNoReport() {
    assertThat(runRace(this::emitMessage, 60))
        .isNotEmpty()
        .allSatisfy(
            candidate -> {
              assertThat(candidate.missingEvidence()).isEmpty();
              assertThat(candidate.omissions()).singleElement().asString().contains("billing");
            });
  }

  private List<Candidate> runRace(Reply reply, int calleeDelaySeconds) {
    return runRace((trace, callMicros) -> emitCall(trace, callMicros, reply), calleeDelaySeconds);
  }

  private List<Candidate> runRace(
      ObjLongConsumer<TraceBuilder> secondStep, int calleeDelaySeconds) {
    callee.setDisconnected(true);
    cluster.queue.scheduleTask(calleeDelaySeconds * SECOND, () -> callee.setDisconnected(false));
    long startMicros = caller.readMicros();
    List<TraceBuilder> traces =
        LongStream.of(1, 2).mapToObj(id -> new TraceBuilder(id, startMicros, "POST /pay")).toList();
    traces.forEach(trace -> emitAccess(trace, 1, AccessType.READ));
    for (TraceBuilder trace : traces) {
      long callMicros = caller.readMicros();
      cluster.queue.runFor(SECOND / 10);
      secondStep.accept(trace, callMicros);
      emitAccess(trace, 3, AccessType.WRITE);
      caller.emitEvent(
          trace.createMessage(EventKind.ENTRY, Workload.endStep(caller, startMicros, 0)));
    }
    cluster.queue.runFor(40 * SECOND);
    return cluster.history.candidates;
  }

  private void emitCall(TraceBuilder trace, long callMicros, Reply reply) {
    if (!reply.isThirdParty()) {
      callee.emitEvent(
          trace.createMessage(EventKind.ENTRY, Workload.endStep(callee, callMicros, 2, 0)));
    }
    caller.emitEvent(
        trace
            .createMessage(EventKind.CALL, Workload.endStep(caller, callMicros, 2))
            .withOperation(createCall(reply)));
  }

  private void emitMessage(TraceBuilder trace, long publishMicros) {
    List<MessageLink> links = List.of(new MessageLink(100 + trace.traceId(), 0));
    caller.emitEvent(
        trace.createEvent(
            EventKind.COMMAND,
            Workload.endStep(caller, publishMicros, 2),
            Bytes.EMPTY,
            List.of(),
            links));
    callee.emitEvent(
        new TraceBuilder(10 + trace.traceId(), publishMicros, "payments")
            .createEvent(
                EventKind.ENTRY,
                Workload.endStep(callee, publishMicros, 0),
                Bytes.EMPTY,
                List.of(),
                links));
  }

  private void emitAccess(TraceBuilder trace, int step, AccessType type) {
    caller.emitEvent(
        trace.createCommand(Workload.endStep(caller, caller.readMicros(), step), "stock:1", type));
  }

  private static Operation createCall(Reply reply) {
    HttpBody empty = HttpBody.of(Bytes.EMPTY);
    return switch (reply) {
      case BODIES_AT_CALLEE -> createRepliedCall(200, HttpBody.AT_CALLEE, Bytes.EMPTY);
      case BODIES_AT_CALLER -> createRepliedCall(200, empty, Operation.INSTRUMENTED_CALLEE_HINT);
      case TIMEOUT ->
          new Operation(
              Protocol.HTTP, "billing:80", Bytes.EMPTY, Bytes.EMPTY, Completion.TIMED_OUT);
      case PROXY_TIMEOUT -> createRepliedCall(504, empty, Bytes.EMPTY);
      case THIRD_PARTY_ERROR -> createRepliedCall(503, empty, Operation.THIRD_PARTY_HINT);
      case THIRD_PARTY_TIMEOUT ->
          createCall(Reply.TIMEOUT)
              .withContent(Bytes.EMPTY, Bytes.EMPTY, Operation.THIRD_PARTY_HINT);
      case THIRD_PARTY -> createRepliedCall(200, empty, Bytes.EMPTY);
    };
  }

  private static Operation createRepliedCall(int status, HttpBody body, Bytes hints) {
    Bytes response = new RecordedResponse(status, List.of(), body).encode();
    return new Operation(
        Protocol.HTTP, "billing:80", Bytes.EMPTY, response, Completion.REPLIED, hints);
  }
}
