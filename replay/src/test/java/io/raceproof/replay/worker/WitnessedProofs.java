package io.raceproof.replay.worker;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.ScheduleStep.Mark;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates proofs of two actors whose suspect run has given events, of which the first two are
 * marked.
 */
final class WitnessedProofs {
  private WitnessedProofs() {}

  static Proof createProof(
      Declarations declarations,
      List<Event> events,
      ProofKind kind,
      Certificate.@Nullable Claim claim) {
    StoreState empty = new StoreState(List.of());
    Run run =
        new Run(
            List.of(0, 1),
            events.stream()
                .map(
                    event ->
                        new RunStep(
                            event.position().traceId() == events.get(0).position().traceId()
                                ? 0
                                : 1,
                            "",
                            event,
                            RunStep.Execution.RECORDED))
                .toList(),
            empty);
    Map<Integer, Mark> marks = Map.of(0, Mark.NONE, 1, Mark.DUPLICATE_EFFECT);
    return new Proof(
            new Diagnosis(Harm.DUPLICATE_EFFECT, Severity.HIGH, "", List.of(), List.of()),
            null,
            new Certificate(
                declarations,
                empty,
                List.of(),
                List.of(),
                run,
                List.of(),
                marks,
                List.of(),
                run,
                run,
                claim),
            Evidence.OBSERVED,
            List.of(),
            List.of(),
            new Outcome("", List.of(), List.of(), List.of()),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of())
        .withAssessment(
            new Assessment(
                List.of(kind), null, 0, false, new OutcomeKey("", "", "", List.of()), ""));
  }
}
