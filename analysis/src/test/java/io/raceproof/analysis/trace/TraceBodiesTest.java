package io.raceproof.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class TraceBodiesTest {
  @Test
  void callReceivesTheBodiesOfItsCallee() {
    HttpBody body = HttpBody.of(Bytes.ofUtf8("{}"));
    Event entry = createEvent(EventKind.ENTRY, Label.of(1, 0), createExchange(body));
    Event call = createEvent(EventKind.CALL, Label.of(1), createExchange(HttpBody.AT_CALLEE));
    Event unanswered = createEvent(EventKind.CALL, Label.of(2), createExchange(HttpBody.AT_CALLEE));

    assertThat(TraceBodies.fillBodies(new Trace(1, List.of(entry, call, unanswered))).events())
        .containsExactly(call.withOperation(entry.operation()), entry, unanswered);
  }

  @Test
  void otherProtocolsAreUnchanged() {
    Operation operation =
        new Operation(
            Protocol.GRPC, "stock:80", Bytes.ofUtf8("x"), Bytes.EMPTY, Completion.REPLIED);
    Trace trace =
        new Trace(
            1,
            List.of(
                createEvent(EventKind.CALL, Label.of(1), operation),
                createEvent(EventKind.ENTRY, Label.of(1, 0), operation)));

    assertThat(TraceBodies.fillBodies(trace)).isEqualTo(trace);
  }

  private static Operation createExchange(HttpBody body) {
    return new Operation(
        Protocol.HTTP,
        "stock:80",
        new RecordedRequest("POST", "/", List.of(), body).encode(),
        new RecordedResponse(200, List.of(), body).encode(),
        Completion.REPLIED);
  }

  private static Event createEvent(EventKind kind, Label label, Operation operation) {
    return new Event(
        kind,
        new Origin(1, "shop", "shop-1", ""),
        Site.of("shop", "POST /", List.of()),
        new Position(1, label, 0, 0, 0),
        new TaskState(0, false, 0, 0),
        operation,
        List.of(),
        List.of());
  }
}
