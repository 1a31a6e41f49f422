package io.raceproof.replay.stub;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.replay.plan.Events;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The declared effects that stubs accepted in one run. A third party that does not accept a repeat
 * keeps state, and may also refuse a call because of another one, as a void after a capture. Not
 * thread-safe.
 */
public final class EffectAnswers {
  private record Acceptance(int actor, Event call, boolean borrowed, boolean repeatable) {
    /** The oracle judges a repeat of one route, by its replies and its idempotency keys. */
    boolean mayExclude(Acceptance other) {
      return actor != other.actor
          && call.operation().target().equals(other.call.operation().target())
          && !Events.describeRoute(call).equals(Events.describeRoute(other.call));
    }
  }

  private final Declarations declarations;
  private final List<Acceptance> acceptances = new ArrayList<>();

  public EffectAnswers(Declarations declarations) {
    this.declarations = declarations;
  }

  public void addAnswer(int actor, Event call, StubReplies.Reply reply) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    Operation recorded = reply.recordedCall().operation();
    if (recorded.completion() == Completion.REPLIED
        && RecordedResponse.decode(recorded.response()).status() < 400) {
      declarations
          .findDependency(request.method(), call.operation().target() + request.getPath())
          .filter(dependency -> dependency.kind() == Dependency.Kind.EFFECT)
          .ifPresent(
              effect ->
                  acceptances.add(
                      new Acceptance(actor, call, reply.borrowed(), effect.repeatable())));
    }
  }

  /**
   * Returns a doubt if production did not show that the third party accepts these calls together.
   */
  public Optional<Verdict.Inconclusive> findDoubt() {
    return acceptances.stream()
        .filter(acceptance -> acceptance.borrowed && !acceptance.repeatable)
        .flatMap(
            borrowed ->
                acceptances.stream()
                    .filter(borrowed::mayExclude)
                    .map(other -> createDoubt(borrowed.call, other.call)))
        .findFirst();
  }

  private static Verdict.Inconclusive createDoubt(Event borrowed, Event other) {
    RecordedRequest request = RecordedRequest.decode(borrowed.operation().request());
    return new Verdict.Inconclusive(
        "The recording does not show that the third party accepts "
            + Events.describeRoute(borrowed)
            + " together with "
            + Events.describeRoute(other),
        "dependencies: [{match: \"%s *%s\", kind: effect, repeatable: true}]"
            .formatted(request.method(), KeyPattern.inferGlob(request.getPath())));
  }
}
