package io.raceproof.analysis.trace;

import static io.raceproof.analysis.trace.HopEvents.createAccess;
import static io.raceproof.analysis.trace.HopEvents.createCandidate;
import static io.raceproof.analysis.trace.HopEvents.createExchange;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.W3cTraceIds;
import io.raceproof.protocol.witness.Candidate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntrySlicesTest {
  private static final String W3C_TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";

  @Test
  void entryPointsBecomeTheRootsOfTheirOwnTraces() {
    Candidate slices = EntrySlices.sliceCandidate(createCheckouts()).orElseThrow();

    assertThat(slices.traces())
        .hasSize(2)
        .allSatisfy(
            trace -> {
              assertThat(trace.findRootEntry().orElseThrow().origin().service()).isEqualTo("stock");
              assertThat(trace.events()).hasSize(2);
            });
    assertThat(slices.findEvent(slices.witness().first())).isPresent();
    assertThat(slices.findEvent(slices.witness().second())).isPresent();
  }

  @Test
  void callerThatUsesTheKeyIsNotCutOff() {
    assertThat(
            EntrySlices.sliceCandidate(
                createCheckouts(createAccess(1, "2", "shop", AccessType.INCREMENT, 600))))
        .isEmpty();
  }

  @Test
  void sliceKeepsTheW3cTraceIdOfItsClient() {
    Candidate slices = EntrySlices.sliceCandidate(createCheckouts()).orElseThrow();

    assertThat(slices.traces())
        .map(trace -> trace.findRootEntry().flatMap(W3cTraceIds::findId).orElse(""))
        .containsOnly(W3C_TRACE_ID);
  }

  private static Event createRoot(long traceId) {
    Event root = createExchange(EventKind.ENTRY, traceId, "0", "shop", "/pay", 0, 900);
    Operation operation = root.operation();
    Bytes hint = W3cTraceIds.encodeHint("00-" + W3C_TRACE_ID + "-00f067aa0ba902b7-01");
    return root.withOperation(
        operation.withContent(operation.request(), operation.response(), hint));
  }

  private static Candidate createCheckouts(Event... extraEvents) {
    List<Event> others = new ArrayList<>(List.of(extraEvents));
    for (long traceId = 1; traceId <= 2; traceId++) {
      others.add(createRoot(traceId));
      others.add(createExchange(EventKind.CALL, traceId, "1", "shop", "/hop", 100, 500));
      others.add(createExchange(EventKind.ENTRY, traceId, "1.1.0", "stock", "/buy", 150, 400));
    }
    return createCandidate(
        createAccess(1, "1.1.1", "stock", AccessType.WRITE, 200),
        createAccess(2, "1.1.1", "stock", AccessType.WRITE, 300),
        others.toArray(Event[]::new));
  }
}
