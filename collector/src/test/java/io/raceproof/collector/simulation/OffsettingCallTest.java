package io.raceproof.collector.simulation;

import static io.raceproof.collector.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.witness.OperationQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OffsettingCallTest {
  private final Simulation simulation = new Simulation(1, Mutation.NONE);
  private final SimulatedCluster cluster = simulation.cluster;

  @ParameterizedTest
  @EnumSource(names = {"CALL", "ENTRY"})
  void lookupFindsARefundBeforeThousandsOfOtherBatches(EventKind kind) {
    for (int index = 0; index < 200; index++) {
      cluster.addEmitter("other" + index);
    }
    cluster.queue.runFor(3 * SECOND);
    Event charge = emitCall(kind, "/charges");
    cluster.queue.runFor(SECOND);
    Event refund = emitCall(kind, "/charges/ch_17/refunds");
    emitCall(kind, "/charges/ch_18/refunds");
    for (int step = 0; step < 40; step++) {
      cluster.queue.runFor(SECOND / 4);
      cluster.emitters.forEach(simulation.workload::emitStatelessRequest);
    }

    CompletableFuture<List<Event>> result = new CompletableFuture<>();
    cluster
        .collectors
        .get(0)
        .node
        .getLookupClient()
        .findOperations(
            kind == EventKind.CALL
                ? OperationQuery.ofCallsWithId(charge, "ch_17")
                : OperationQuery.ofRequestsWithId(
                    charge.origin().service(), "ch_17", charge.position().startMicros()),
            charge.position().endMicros() + 30 * SECOND,
            result);
    cluster.queue.runFor(2 * SECOND);

    List<EventId> foundIds = result.getNow(List.of()).stream().map(Event::getId).toList();
    assertThat(foundIds).containsExactly(refund.getId());
  }

  @Test
  void outlineOfAnotherRequestsCallDoesNotFailTheLookupOfACall() {
    Event charge = emitCall(EventKind.CALL, "/charges");
    cluster.emitters.get(0).emitEvent(emitCall(EventKind.CALL, "/other").toOutline());
    cluster.queue.runFor(2 * SECOND);

    CompletableFuture<List<Event>> result = new CompletableFuture<>();
    cluster
        .collectors
        .get(0)
        .node
        .getLookupClient()
        .findOperations(OperationQuery.ofCall(charge), charge.position().endMicros(), result);
    cluster.queue.runFor(2 * SECOND);

    assertThat(result.getNow(List.of())).extracting(Event::getId).containsExactly(charge.getId());
  }

  @Test
  void lookupFindsAWritersCommandsOnOneKey() {
    cluster.addEmitter("shop");
    cluster.queue.runFor(3 * SECOND);
    Event eviction = emitDelete("CONSUME prices", "price:1");
    emitDelete("CONSUME prices", "price:2");
    emitDelete("POST /prices", "price:1");
    cluster.queue.runFor(2 * SECOND);
    CompletableFuture<List<Event>> result = new CompletableFuture<>();

    cluster
        .collectors
        .get(0)
        .node
        .getLookupClient()
        .findOperations(
            OperationQuery.ofWriter(
                eviction,
                /* byRoot= */ false,
                TraceBuilder.getResource("price:1"),
                eviction.position().startMicros()),
            eviction.position().endMicros() + 30 * SECOND,
            result);
    cluster.queue.runFor(2 * SECOND);

    assertThat(result.getNow(List.of())).map(Event::getId).containsExactly(eviction.getId());
  }

  private Event emitDelete(String endpoint, String key) {
    SimulatedEmitter emitter = cluster.emitters.get(0);
    long startMicros = emitter.readMicros();
    Event command =
        new TraceBuilder(cluster.queue.random.nextLong(), startMicros, endpoint)
            .createCommand(Workload.endStep(emitter, startMicros, 1), key, AccessType.DELETE);
    emitter.emitEvent(command);
    return command;
  }

  @Test
  void secondSearchForARefundReadsNoBatchAgain() {
    Event charge = emitCall(EventKind.CALL, "/charges");
    Event refund = emitCall(EventKind.CALL, "/charges/ch_17/refunds");
    cluster.queue.runFor(2 * SECOND);
    assertThat(findCallsWithId(charge, "ch_18")).isEmpty();
    cluster.collectors.forEach(collector -> collector.getDisk().readCount = 0);

    assertThat(findCallsWithId(charge, "ch_17")).containsExactly(refund.getId());
    assertThat(cluster.collectors).allMatch(collector -> collector.getDisk().readCount == 0);
  }

  @Test
  void searchAndTraceLookupsShareNoThread() {
    Event charge = emitCall(EventKind.CALL, "/charges");
    Event refund = emitCall(EventKind.CALL, "/charges/ch_17/refunds");
    cluster.queue.runFor(2 * SECOND);
    cluster.collectors.forEach(collector -> collector.lookupDelayMicros = 60 * SECOND);

    assertThat(findCallsWithId(charge, "ch_17")).containsExactly(refund.getId());
  }

  private List<EventId> findCallsWithId(Event charge, String id) {
    CompletableFuture<List<Event>> result = new CompletableFuture<>();
    cluster
        .collectors
        .get(0)
        .node
        .getLookupClient()
        .findOperations(
            OperationQuery.ofCallsWithId(charge, id),
            charge.position().endMicros() + 30 * SECOND,
            result);
    cluster.queue.runFor(2 * SECOND);
    assertThat(result).isCompleted();
    return result.join().stream().map(Event::getId).toList();
  }

  private Event emitCall(EventKind kind, String uri) {
    SimulatedEmitter emitter = cluster.emitters.get(0);
    long startMicros = emitter.readMicros();
    Event call =
        new TraceBuilder(cluster.queue.random.nextLong(), startMicros, "POST /pay")
            .createEvent(
                kind,
                Workload.endStep(emitter, startMicros, 1),
                new RecordedRequest("POST", uri, List.of(), HttpBody.of(Bytes.EMPTY)).encode(),
                List.of(),
                List.of());
    emitter.emitEvent(call);
    return call;
  }
}
