package io.raceproof.oracle;

import dev.cel.runtime.CelEvaluationException;
import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Context;
import io.raceproof.oracle.comparison.benign.BenignDifferences;
import io.raceproof.oracle.comparison.benign.TimedLimits;
import io.raceproof.oracle.comparison.cause.Attribution;
import io.raceproof.oracle.comparison.cause.DoubleWins;
import io.raceproof.oracle.comparison.cause.Effects;
import io.raceproof.oracle.comparison.cause.LostWrites;
import io.raceproof.oracle.comparison.cause.Question;
import io.raceproof.oracle.comparison.cause.Reversals;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.cause.WriteCycles;
import io.raceproof.oracle.comparison.probe.UntestedRepairs;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.proof.BrokenInvariant;
import io.raceproof.oracle.proof.Proofs;
import io.raceproof.oracle.proof.ProvenHarm;
import io.raceproof.oracle.ranking.Ranker;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.ProofKind;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one comparison with noise masked. It takes the lasting violations in turn, and returns the
 * first for which a proof holds, or else the first as an anomaly. Not thread-safe.
 */
final class OutcomeJudge {
  private final Context context;
  private final Proofs proofs;
  private final List<InvariantEvaluator> invariants;
  private final IdentityHashMap<Judgment, Race> races;

  private record Race(Comparison comparison, Violation violation, @Nullable ProvenHarm proof) {}

  OutcomeJudge(Context context, Proofs proofs) {
    this.context = context;
    this.proofs = proofs;
    invariants = context.declarations().invariants().stream().map(InvariantEvaluator::of).toList();
    races = new IdentityHashMap<>();
  }

  private OutcomeJudge(OutcomeJudge parent, Proofs proofs) {
    context = parent.context;
    this.proofs = proofs;
    invariants = parent.invariants;
    races = parent.races;
  }

  /**
   * Returns a judge of the other differences in the run of {@code accepted}. An oversell is a
   * statement about the whole run, so it would hold again for each of them.
   */
  OutcomeJudge withoutProofOf(@Nullable Judgment accepted) {
    return accepted instanceof Judgment.Anomalous anomaly
            && anomaly.assessment().proofs().contains(ProofKind.OVERSELL)
        ? new OutcomeJudge(this, proofs.withoutKind(ProofKind.OVERSELL))
        : this;
  }

  /** {@code ordered} has only the issue order as its reference, if there is one. */
  Judgment judgeComparison(
      Comparison comparison, Optional<Comparison> ordered, boolean withProofs) {
    Proofs applied = withProofs ? proofs : new Proofs(Set.of());
    BenignDifferences benign = new BenignDifferences(context);
    Optional<Race> reversal = ordered.flatMap(each -> findReversal(each, benign, applied));
    if (reversal.filter(race -> race.proof != null).isPresent()
        && (comparison.matchesReference() || comparison.listFullRuns().size() == 1)) {
      return judgeRace(reversal.get(), /* withRanking= */ false);
    }
    try {
      // An outcome that no order at all explains is named by its cycle.
      Stream<Race> races =
          comparison.listFullRuns().size() == 1
              ? Stream.concat(reversal.stream(), findRace(comparison, benign, applied).stream())
              : Stream.concat(findRace(comparison, benign, applied).stream(), reversal.stream());
      Optional<Race> strongest = races.min(Comparator.comparing(race -> race.proof == null));
      return findUncheckedInvariant(comparison, strongest)
          .or(() -> strongest.map(race -> judgeRace(race, /* withRanking= */ false)))
          .orElseGet(
              () ->
                  benign
                      .findReason()
                      .<Judgment>map(Judgment.Benign::new)
                      .orElseGet(Judgment.Harmless::new));
    } catch (CelEvaluationException e) {
      return new Judgment.Undecided(
          "An invariant cannot be evaluated on a key that it covers: " + e.getMessage(),
          "correct the invariant's expression or keys");
    }
  }

  /** An invariant that may fail in production outweighs a {@code race} without a proof. */
  private Optional<Judgment> findUncheckedInvariant(Comparison comparison, Optional<Race> race) {
    return invariants.stream()
        .filter(unused -> race.filter(found -> found.proof != null).isEmpty())
        .flatMap(
            evaluator ->
                new BrokenInvariant(comparison, evaluator)
                        .findPlaceholder()
                        .<Judgment>map(
                            cell ->
                                new Judgment.Undecided(
                                    race.map(found -> found.violation.summary() + ". ").orElse("")
                                        + "Invariant %s cannot be checked, because the recording does not show %s %s"
                                            .formatted(
                                                evaluator.invariant().name(),
                                                cell.key(),
                                                cell.field()),
                                    "have the requests select "
                                        + cell.field()
                                        + ", or remove the invariant to decide the race as an anomaly"))
                        .stream())
        .findFirst();
  }

  Judgment judgeViolation(Comparison comparison, Violation violation) {
    return judgeRace(createRace(comparison, violation, proofs), /* withRanking= */ false);
  }

  /** Finds a proven violation of the kind {@code harm}, although another may outrank it. */
  Optional<Judgment> findProvenHarm(Comparison comparison, Harm harm) {
    new BenignDifferences(context).removeHarmlessDifferences(comparison);
    return listSearches(comparison).stream()
        .flatMap(search -> search.get().stream())
        .filter(violation -> violation.kind().getHarm() == harm)
        .map(violation -> createRace(comparison, violation, proofs))
        .filter(race -> race.proof != null)
        .findFirst()
        .map(race -> judgeRace(race, /* withRanking= */ false));
  }

  /** Returns {@code judgment} with the ranker's experiments included. */
  Judgment rankAnomaly(Judgment.Anomalous judgment) {
    return judgeRace(getRace(judgment), /* withRanking= */ true);
  }

  List<Cell> listCells(Judgment.Anomalous judgment) {
    return getRace(judgment).violation.cells();
  }

  /** Whether an invariant fails, or cannot be evaluated. */
  boolean breaksInvariant(Comparison comparison) {
    try {
      return findBrokenInvariant(comparison).isPresent();
    } catch (CelEvaluationException e) {
      return true;
    }
  }

  private Race getRace(Judgment judgment) {
    return Objects.requireNonNull(races.get(judgment));
  }

  private Optional<Race> findReversal(
      Comparison ordered, BenignDifferences benign, Proofs applied) {
    List<Integer> order = context.trial().issueOrder();
    Reversals reversals = new Reversals(ordered, order.get(0), order.get(1));
    if (reversals.findViolation().isEmpty()) {
      return Optional.empty();
    }
    benign.removeHarmlessDifferences(ordered);
    return findLastingRace(
        ordered, benign, applied, List.of(() -> reversals.findViolation().stream().toList()));
  }

  private Optional<Race> findRace(Comparison comparison, BenignDifferences benign, Proofs applied)
      throws CelEvaluationException {
    Optional<Race> effect =
        new Effects(comparison)
            .findViolation()
            .map(violation -> createRace(comparison, violation, applied));
    Optional<Race> declared =
        effect.filter(race -> race.proof != null && race.proof.claim().kind().isDeclared());
    if (declared.isEmpty()) {
      declared = findBrokenInvariant(comparison);
    }
    if (declared.isPresent() || effect.filter(race -> race.proof != null).isPresent()) {
      return declared.or(() -> effect);
    }
    benign.removeHarmlessDifferences(comparison);
    Optional<Race> named = findLastingRace(comparison, benign, applied, listSearches(comparison));
    return named
        .filter(race -> race.proof != null)
        .or(() -> effect)
        .or(() -> named)
        .or(
            () ->
                benign
                    .findRemainder(comparison)
                    .map(violation -> createRace(comparison, violation, applied)));
  }

  private static List<Supplier<List<Violation>>> listSearches(Comparison comparison) {
    DoubleWins wins = new DoubleWins(comparison);
    return List.of(
        () -> wins.findViolation().stream().toList(),
        () -> new LostWrites(comparison).streamViolations().toList(),
        () -> new TimedLimits(wins).findViolation().stream().toList(),
        () -> new WriteCycles(comparison).findViolation().stream().toList());
  }

  /**
   * Runs {@code searches} in turn until a proof holds, and starts again after each key that turns
   * out to be repaired.
   */
  private Optional<Race> findLastingRace(
      Comparison comparison,
      BenignDifferences benign,
      Proofs applied,
      List<Supplier<List<Violation>>> searches) {
    Race first = null;
    for (Supplier<List<Violation>> search : searches) {
      for (Violation violation : search.get()) {
        if (comparison.areExcluded(violation.cells())) {
          continue;
        }
        Race race = createRace(comparison, violation, applied);
        if (race.proof != null) {
          return Optional.of(race);
        }
        // No repair takes back what a client was told.
        boolean answered =
            violation.kind() == Violation.Kind.DOUBLE_WIN
                && new DoubleWins(comparison).isAnswered();
        if (!answered && benign.removeRepairedKey(comparison, violation.cells())) {
          comparison.removeDifferences(violation.cells()::contains);
          return findLastingRace(comparison, benign, applied, searches);
        }
        first = first == null ? race : first;
      }
    }
    return Optional.ofNullable(first);
  }

  private Optional<Race> findBrokenInvariant(Comparison comparison) throws CelEvaluationException {
    for (InvariantEvaluator evaluator : invariants) {
      BrokenInvariant statement = new BrokenInvariant(comparison, evaluator);
      Optional<Violation> violation =
          statement.findViolation().filter(found -> !comparison.areExcluded(found.cells()));
      if (violation.isPresent()) {
        return violation.map(
            found ->
                new Race(
                    comparison,
                    found,
                    found.cells().isEmpty()
                            || new UntestedRepairs(comparison)
                                .findFailingJob(found.cells())
                                .isPresent()
                        ? null
                        : statement.createProof(found)));
      }
    }
    return Optional.empty();
  }

  private static Race createRace(Comparison comparison, Violation violation, Proofs applied) {
    return new Race(comparison, violation, applied.findProof(comparison, violation).orElse(null));
  }

  private Judgment judgeRace(Race race, boolean withRanking) {
    Attribution attribution = new Attribution(race.comparison, race.violation);
    ProvenHarm proof = race.proof;
    Optional<Observation> counterfactual =
        attribution.findCounterfactual(/* delaysSpan= */ proof != null);
    if (counterfactual.isEmpty()) {
      return new Judgment.Undecided(
          race.violation.summary()
              + (race.violation.edges().isEmpty()
                  ? ", but no conflict between the requests explains that"
                  : ", but that remains when the requests do not overlap"),
          "run raceproof doctor to find an input that is not recorded");
    }
    Ranker.Rank rank =
        proof != null
            ? new Ranker.Rank(Ranker.PROVEN_SCORE, proof.severity(), proof.consequence())
            : new Ranker(race.comparison, race.violation, withRanking).rankAnomaly();
    Diagnosis diagnosis = attribution.createDiagnosis(rank.severity());
    Question question = new Question(race.comparison, race.violation);
    OutcomeKey key = question.createOutcomeKey(diagnosis.resources().get(0), proof != null);
    Judgment judgment =
        new Judgment.Anomalous(
            diagnosis,
            attribution.createExplanation(rank.consequence()),
            attribution.createCertificate(
                counterfactual.get(), proof == null ? null : proof.claim()),
            new Assessment(
                proof == null ? List.of() : List.of(proof.claim().kind()),
                /* unwitnessedReason= */ null,
                rank.score(),
                rank.isLikely(),
                rank.untestedRepair() ? key.withUntestedRepair() : key,
                question.createText()));
    races.put(judgment, race);
    return judgment;
  }
}
