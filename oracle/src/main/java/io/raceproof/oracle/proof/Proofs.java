package io.raceproof.oracle.proof;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Continuation;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.protocol.finding.ProofKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tests a violation against the statements that need no declared expression. */
public record Proofs(Set<ProofKind> kinds) {
  public static final Proofs ALL = new Proofs(Set.of(ProofKind.values()));

  public Proofs withoutKind(ProofKind omitted) {
    return new Proofs(kinds.stream().filter(kind -> kind != omitted).collect(Collectors.toSet()));
  }

  /**
   * Returns the first statement that holds. Code that reacts to contention may handle it, so none
   * holds then.
   */
  public Optional<ProvenHarm> findProof(Comparison comparison, Violation violation) {
    return violation.edges().isEmpty() || comparison.hasReaction()
        ? Optional.empty()
        : Stream.of(
                ProofKind.DUPLICATE_EFFECT,
                ProofKind.OVERSELL,
                ProofKind.LOST_WRITE,
                ProofKind.STALE_FOR_GOOD)
            .filter(kinds::contains)
            .flatMap(kind -> testStatement(kind, comparison, violation).stream())
            .findFirst();
  }

  private static Optional<ProvenHarm> testStatement(
      ProofKind kind, Comparison comparison, Violation violation) {
    return switch (kind) {
      case DUPLICATE_EFFECT -> new DuplicateEffect(comparison, violation).findProof();
      case OVERSELL -> new Oversell(comparison, violation).findProof();
      case LOST_WRITE -> new LostWrite(comparison, violation).findProof();
      case STALE_FOR_GOOD -> new StaleForGood(comparison, violation).findProof();
      case INVARIANT, REJECTED_OUTCOME -> Optional.empty();
    };
  }

  /**
   * Whether a recorded job or writing request does work after the suspect run that it does after no
   * serial order, or fails only then.
   */
  static boolean hasLaterReaction(Comparison comparison, List<Cell> cells) {
    Probes probes = new Probes(comparison);
    List<Cell> all = Stream.concat(cells.stream(), comparison.listDifferences().stream()).toList();
    return probes.streamContinuations(all).anyMatch(Continuation::isReaction)
        || probes.findFailingReader(all, Probes::mayWrite).isPresent();
  }
}
