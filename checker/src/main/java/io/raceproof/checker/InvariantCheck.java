package io.raceproof.checker;

import dev.cel.runtime.CelEvaluationException;
import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.List;
import java.util.stream.Stream;

/** Evaluates the declared invariants on a certificate's final states. */
record InvariantCheck(Certificate certificate) {
  /** Whether an invariant fails after the suspect run, and holds after every serial order. */
  boolean hasBrokenInvariant() {
    int actorCount = certificate.suspect().actorOrder().size();
    return streamEvaluators(/* monotonic= */ false)
        .anyMatch(
            evaluator ->
                streamEntries(evaluator, certificate.suspect())
                    .filter(
                        entry ->
                            evaluatesTo(
                                false, evaluator, certificate.suspect(), entry, entry.value()))
                    .anyMatch(
                        broken ->
                            certificate.references().stream()
                                .filter(run -> run.actorOrder().size() == actorCount)
                                .allMatch(run -> holdsForKey(evaluator, run, broken))));
  }

  /** Whether a monotonic invariant fails between an earlier state and the suspect run's. */
  boolean hasReversedValue() {
    List<StoreState> earlierStates =
        Stream.concat(
                Stream.of(certificate.seed()),
                certificate.references().stream().map(Run::finalState))
            .toList();
    return streamEvaluators(/* monotonic= */ true)
        .anyMatch(
            evaluator ->
                streamEntries(evaluator, certificate.suspect())
                    .anyMatch(
                        entry ->
                            earlierStates.stream()
                                .flatMap(state -> state.findValue(entry.key()).stream())
                                .anyMatch(
                                    previous ->
                                        evaluatesTo(
                                            false,
                                            evaluator,
                                            certificate.suspect(),
                                            entry,
                                            previous))));
  }

  private static boolean holdsForKey(
      InvariantEvaluator evaluator, Run run, StoreState.Entry broken) {
    return streamEntries(evaluator, run)
        .filter(entry -> entry.key().equals(broken.key()))
        .allMatch(entry -> evaluatesTo(true, evaluator, run, entry, entry.value()));
  }

  /** An expression that cannot be evaluated has neither result. */
  private static boolean evaluatesTo(
      boolean expected,
      InvariantEvaluator evaluator,
      Run run,
      StoreState.Entry entry,
      StoredValue previous) {
    try {
      return evaluator.holdsFor(
              entry, previous, streamEntries(evaluator, run).map(StoreState.Entry::value).toList())
          == expected;
    } catch (CelEvaluationException e) {
      return false;
    }
  }

  private Stream<InvariantEvaluator> streamEvaluators(boolean monotonic) {
    return certificate.declarations().invariants().stream()
        .map(InvariantEvaluator::of)
        .filter(evaluator -> evaluator.usesPrevious() == monotonic);
  }

  private static Stream<StoreState.Entry> streamEntries(InvariantEvaluator evaluator, Run run) {
    return run.finalState().entries().stream()
        .filter(entry -> evaluator.invariant().keys().matches(entry.key().key()));
  }
}
