package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import java.util.Optional;

/**
 * Finds a request that succeeded in production but fails authentication or crashes in every serial
 * run. Its handler did not run, so the absence of a harm refutes nothing.
 */
final class RejectedRequests {
  private RejectedRequests() {}

  /** An injected entry has the id of the recorded one. */
  static Optional<Verdict.Inconclusive> findDoubt(List<Event> recorded, List<Event> injected) {
    for (Event entry : recorded) {
      if (hasResponse(entry) && getStatus(entry) < 400) {
        List<Integer> statuses =
            injected.stream()
                .filter(event -> event.getId().equals(entry.getId()) && hasResponse(event))
                .map(RejectedRequests::getStatus)
                .toList();
        if (!statuses.isEmpty()
            && statuses.stream()
                .allMatch(status -> status == 401 || status == 403 || status >= 500)) {
          String service = entry.origin().service();
          return Optional.of(
              new Verdict.Inconclusive(
                  "%s answers %s with %d in the sandbox, but with %d in production"
                      .formatted(
                          service, entry.site().endpoint(), statuses.get(0), getStatus(entry)),
                  "give services."
                      + service
                      + " the env or credentials that it needs; RACEPROOF_SANDBOX_LOG=1 logs its output"));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasResponse(Event event) {
    return event.kind() == EventKind.ENTRY
        && event.operation().protocol() == Protocol.HTTP
        && event.operation().completion() == Completion.REPLIED;
  }

  private static int getStatus(Event entry) {
    return RecordedResponse.decode(entry.operation().response()).status();
  }
}
