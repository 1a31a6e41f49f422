package io.raceproof.analysis.trace;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Restores the HTTP bodies that a caller left to its instrumented callee to record. */
public final class TraceBodies {
  private TraceBodies() {}

  /**
   * Returns {@code trace} with each call's bodies copied from its callee's entry, where that
   * exists.
   */
  public static Trace fillBodies(Trace trace) {
    Map<StepPath, Event> eventsByPath =
        trace.events().stream()
            .collect(
                Collectors.toMap(Event::getPath, Function.identity(), (first, second) -> first));
    return new Trace(
        trace.traceId(),
        trace.events().stream()
            .map(
                event -> {
                  Event entry =
                      event.kind() == EventKind.CALL
                              && event.operation().protocol() == Protocol.HTTP
                          ? eventsByPath.get(event.getPath().appendStep(0))
                          : null;
                  return entry == null
                      ? event
                      : event.withOperation(copyBodies(event.operation(), entry.operation()));
                })
            .toList());
  }

  private static Operation copyBodies(Operation call, Operation entry) {
    RecordedRequest request = RecordedRequest.decode(call.request());
    if (request.body().equals(HttpBody.AT_CALLEE)) {
      request =
          new RecordedRequest(
              request.method(),
              request.uri(),
              request.headers(),
              RecordedRequest.decode(entry.request()).body());
    }
    Bytes responseBytes = call.response();
    if (call.completion() == Completion.REPLIED && entry.completion() == Completion.REPLIED) {
      RecordedResponse response = RecordedResponse.decode(responseBytes);
      if (response.body().equals(HttpBody.AT_CALLEE)) {
        responseBytes =
            new RecordedResponse(
                    response.status(),
                    response.headers(),
                    RecordedResponse.decode(entry.response()).body())
                .encode();
      }
    }
    return new Operation(
        call.protocol(), call.target(), request.encode(), responseBytes, call.completion());
  }
}
