package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import java.util.Optional;

/**
 * Finds a request or delivery that succeeded in production but fails in every run. Its handler did
 * not run to its end, so the absence of a harm refutes nothing.
 */
final class RejectedRequests {
  private RejectedRequests() {}

  /** An injected entry has the id of the recorded one. */
  static Optional<Verdict.Inconclusive> findDoubt(List<Event> recorded, List<Event> injected) {
    for (Event entry : recorded) {
      if (hasEnded(entry) && findFailure(entry).isEmpty()) {
        List<Optional<String>> failures =
            injected.stream()
                .filter(event -> event.getId().equals(entry.getId()) && hasEnded(event))
                .map(RejectedRequests::findFailure)
                .toList();
        if (!failures.isEmpty() && failures.stream().allMatch(Optional::isPresent)) {
          String service = entry.origin().service();
          return Optional.of(
              new Verdict.Inconclusive(
                  "%s answers %s with %s in the sandbox, but %s in production"
                      .formatted(
                          service,
                          entry.site().endpoint(),
                          failures.get(0).orElseThrow(),
                          Messages.decodeResponse(entry)
                              .filter(response -> entry.operation().protocol() == Protocol.HTTP)
                              .map(response -> "with " + response.status())
                              .orElse("succeeds")),
                  "give services."
                      + service
                      + " the env or credentials that it needs; RACEPROOF_SANDBOX_LOG=1 logs its output"));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasEnded(Event event) {
    return event.kind() == EventKind.ENTRY && event.operation().completion() != Completion.PENDING;
  }

  private static Optional<String> findFailure(Event entry) {
    Optional<RecordedResponse> response = Messages.decodeResponse(entry);
    return response
        .map(RecordedResponse::status)
        .filter(status -> status >= 400)
        .map(Object::toString)
        .or(
            () ->
                response
                    .flatMap(each -> HttpHeader.findValue(each.headers(), "grpc-status"))
                    .filter(status -> !status.equals("0"))
                    .map(status -> "gRPC status " + status))
        .or(
            () ->
                Optional.of("a failure")
                    .filter(unused -> entry.operation().completion() != Completion.REPLIED));
  }
}
