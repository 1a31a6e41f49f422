package io.raceproof.replay.stub;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EffectAnswersTest {
  @Test
  void doubtsABorrowedAcceptanceBesideAnotherActorsEffect() {
    assertThat(findDoubt(1, /* borrowed= */ true, /* repeatable= */ false))
        .hasValueSatisfying(
            doubt -> assertThat(doubt.remedy()).contains("POST */void/*", "repeatable: true"));
  }

  @Test
  void trustsRecordedAndRepeatableAcceptancesAndThoseOfOneActor() {
    assertThat(findDoubt(1, /* borrowed= */ false, /* repeatable= */ false)).isEmpty();
    assertThat(findDoubt(1, /* borrowed= */ true, /* repeatable= */ true)).isEmpty();
    assertThat(findDoubt(0, /* borrowed= */ true, /* repeatable= */ false)).isEmpty();
  }

  /** Actor 0 captures, with its recorded reply. */
  private static Optional<Verdict.Inconclusive> findDoubt(
      int voidingActor, boolean borrowed, boolean repeatable) {
    Dependency gateway =
        new Dependency(
            new Glob("*"),
            new Glob("*"),
            Dependency.Kind.EFFECT,
            Dependency.IdempotencyKey.DEFAULT,
            repeatable);
    EffectAnswers answers =
        new EffectAnswers(new Declarations(List.of(gateway), List.of(), List.of()));
    Event capture = createCall("/capture/4711");
    Event cancellation = createCall("/void/4711");
    answers.addAnswer(0, capture, new StubReplies.Reply(capture, false));
    answers.addAnswer(voidingActor, cancellation, new StubReplies.Reply(cancellation, borrowed));
    return answers.findDoubt();
  }

  private static Event createCall(String path) {
    return new TraceBuilder(1, 100, 200).addCall(110, 120, path, "accepted").getLastEvent();
  }
}
