package io.raceproof.collector.candidate;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The {@code calls} of a trace that lead to no entry in it. Most went to third parties. */
record AbsentCallees(List<Event> calls) {
  static AbsentCallees of(Trace trace) {
    Set<StepPath> paths = trace.events().stream().map(Event::getPath).collect(Collectors.toSet());
    return new AbsentCallees(
        trace.events().stream()
            .filter(event -> event.kind() == EventKind.CALL)
            .filter(call -> !paths.contains(call.getPath().appendStep(0)))
            .toList());
  }

  /** Describes the first entry that exists, because an instrumented callee sent the reply. */
  Optional<String> findMissingEntry() {
    return calls.stream()
        .filter(AbsentCallees::hasInstrumentedCallee)
        .findFirst()
        .map(call -> "the entry of " + call.operation().target() + " at step " + call.getPath());
  }

  /** Whether a call got no reply, or an error that a proxy may have sent for a stalled callee. */
  boolean hasUnknownCallee() {
    return calls.stream()
        .filter(call -> !hasInstrumentedCallee(call))
        .filter(call -> !call.operation().seedHints().equals(Operation.THIRD_PARTY_HINT))
        .anyMatch(
            call ->
                isAbandoned(call)
                    || decodeResponse(call)
                        .filter(reply -> reply.status() >= HttpURLConnection.HTTP_BAD_GATEWAY)
                        .isPresent());
  }

  /** Returns the end of the last call that got no reply and whose callee may still run, or 0. */
  long getAbandonedCallMicros() {
    return calls.stream()
        .filter(AbsentCallees::isAbandoned)
        .mapToLong(call -> call.position().endMicros())
        .max()
        .orElse(0);
  }

  private static boolean isAbandoned(Event call) {
    return call.operation().completion() != Completion.REPLIED;
  }

  private static boolean hasInstrumentedCallee(Event call) {
    return call.operation().seedHints().equals(Operation.INSTRUMENTED_CALLEE_HINT)
        || decodeResponse(call)
            .filter(reply -> reply.body().equals(HttpBody.AT_CALLEE))
            .isPresent();
  }

  /** An emitter without the agent may record any bytes. */
  private static Optional<RecordedResponse> decodeResponse(Event call) {
    try {
      return Optional.of(call.operation().response())
          .filter(bytes -> !bytes.isEmpty())
          .map(RecordedResponse::decode);
    } catch (FormatException otherFormat) {
      return Optional.empty();
    }
  }
}
