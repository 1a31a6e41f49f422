package io.raceproof.oracle;

import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.oracle.anomaly.Acceptance;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Context;
import io.raceproof.oracle.anomaly.DependencyGraph;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.anomaly.RepeatedCompletion;
import io.raceproof.oracle.consequence.Decisions;
import io.raceproof.oracle.consequence.Healing;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.oracle.harm.AbandonedWrites;
import io.raceproof.oracle.harm.Compensations;
import io.raceproof.oracle.harm.DerivedWrites;
import io.raceproof.oracle.harm.DoubleWins;
import io.raceproof.oracle.harm.Effects;
import io.raceproof.oracle.harm.Invariants;
import io.raceproof.oracle.harm.LostWrites;
import io.raceproof.oracle.harm.Refusal;
import io.raceproof.oracle.harm.Remedies;
import io.raceproof.oracle.harm.Reversals;
import io.raceproof.oracle.harm.SplitClaims;
import io.raceproof.oracle.harm.SupersededRecords;
import io.raceproof.oracle.harm.SurplusAmounts;
import io.raceproof.oracle.harm.TimedLimits;
import io.raceproof.oracle.harm.ToleratedRaces;
import io.raceproof.oracle.harm.UnappliedWrites;
import io.raceproof.oracle.harm.Violation;
import io.raceproof.oracle.harm.WriteCycles;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.NoiseLabel;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the suspect runs of one trial, by experiments and declarations only. docs/harms.md states
 * the order of the evidence. Not thread-safe.
 */
public final class HarmOracle {

  private final Context context;
  private final List<InvariantEvaluator> invariants;

  /** Many schedules end alike, and their experiments need not be repeated. */
  private final Map<Observation, Judgment> judgmentsByOutcome = new LinkedHashMap<>();

  private final Map<Subject, List<Cell>> harmedCells = new HashMap<>();
  private Judgment.@Nullable Undecided openQuestion;

  public HarmOracle(Trial trial, Declarations declarations, Laboratory laboratory) {
    context =
        new Context(trial, declarations, laboratory, new Observer(trial, laboratory, declarations));
    invariants = declarations.invariants().stream().map(InvariantEvaluator::of).toList();
  }

  public Judgment judgeRun(Subject.Suspect suspect) {
    if (context.trial().listFullOrders().isEmpty()) {
      return new Judgment.Undecided(
          "The requests cannot run one after the other, so there is no reference outcome", "");
    }
    // Unmasked answers cannot show a refusal, so only full orders are references until masking.
    Comparison raw = new Comparison(context, suspect, context.observer()::observeRaw);
    raw.addReferences(Set.of());
    Judgment judgment = judgeCells(suspect, raw);
    if (judgment instanceof Judgment.Harmless || judgment instanceof Judgment.Benign) {
      HiddenDifferences.Prover prover = createProver(suspect);
      judgment =
          new HiddenDifferences(raw, prover)
              .judgeDifference()
              .or(() -> new UnappliedWrites(raw).judgeDifference(prover::judgeViolation))
              .orElse(judgment);
    }
    return judgment instanceof Judgment.Undecided
        ? proveTimedOutEffect(raw).orElse(judgment)
        : judgment;
  }

  /**
   * A caller's timeout does not cancel a declared effect, so one more such call than in any serial
   * order is a harm, unless an actor reacts to the other and may undo it.
   */
  private Optional<Judgment> proveTimedOutEffect(Comparison raw) {
    if (raw.getSuspect().getCalls().stream()
        .noneMatch(call -> call.getEvent().operation().completion() == Completion.TIMED_OUT)) {
      return Optional.empty();
    }
    Comparison presumed =
        compareMasked(
            context.withObserver(context.observer().withAcceptedTimeouts()),
            raw.getSuspect().getSubject());
    List<OutsideCall> calls = presumed.getSuspect().getCalls();
    return new Effects(presumed)
        .findViolation()
        .filter(
            unused ->
                presumed.areAllUnaware()
                    && presumed
                        .streamFullRuns()
                        .allMatch(
                            serial ->
                                OutsideCall.countUnrefused(serial.getCalls())
                                    < OutsideCall.selectAccepted(calls).size()))
        .map(violation -> judgeViolation(presumed, violation))
        .filter(Judgment.Harmful.class::isInstance);
  }

  private HiddenDifferences.Prover createProver(Subject.Suspect suspect) {
    return new HiddenDifferences.Prover() {
      @Override
      public Judgment judgeViolation(Violation violation) {
        return HarmOracle.this.judgeViolation(compareMasked(context, suspect), violation);
      }

      @Override
      public Judgment judgeIndexed(Resource key) {
        return judgeComparison(
            compareMasked(context.withObserver(context.observer().withIndexedKey(key)), suspect));
      }

      @Override
      public Judgment judgeLabeled(NoiseLabel label) {
        return judgeComparison(
            compareMasked(context.withObserver(context.observer().withNoiseLabel(label)), suspect));
      }

      @Override
      public Judgment judgeUnmasked(Set<Cell> cells) {
        return judgeComparison(
            compareMasked(
                context.withObserver(context.observer().withUnmaskedCells(cells)), suspect));
      }
    };
  }

  private static Comparison compareMasked(Context context, Subject suspect) {
    Comparison comparison = new Comparison(context, suspect, context.observer()::observeMasked);
    comparison.addReferences(Set.of(Acceptance.REFUSED));
    return comparison;
  }

  private Judgment judgeCells(Subject.Suspect suspect, Comparison raw) {
    if (isSerial(raw)) {
      return new Judgment.Harmless();
    }
    Stream.concat(
            context.trial().listActors().stream().map(List::of),
            context.trial().listExtremeOrders().stream())
        .forEach(order -> context.observer().observeMasked(new Subject.Serial(order)));
    Comparison estimate = new Comparison(context, suspect, context.observer()::observeByTemplates);

    estimate.addReferences(Set.of());
    boolean serialPaths =
        estimate
            .streamFullRuns()
            .anyMatch(
                run ->
                    estimate.listDifferences(run).isEmpty()
                        && haveSameActions(run, estimate.getSuspect()));
    if (serialPaths && isSerial(estimate)) {
      return new Judgment.Harmless();
    }
    return findKnownJudgment(estimate.getSuspect())
        .or(() -> findKnownJudgment(context.observer().observeMasked(suspect)))
        .orElseGet(() -> judgeNewOutcome(suspect));
  }

  private Judgment judgeNewOutcome(Subject.Suspect suspect) {
    Comparison comparison = compareMasked(context, suspect);
    Judgment judgment = judgeComparison(comparison);
    if (!(judgment instanceof Judgment.Harmful)) {
      judgmentsByOutcome.put(comparison.getSuspect(), judgment);
    }
    return judgment;
  }

  /**
   * Whether {@code second} does the same work as the harmful run {@code first}, and leaves the
   * harmed cells alike. Other cells may differ, as with the id of another process.
   */
  public boolean haveSameOutcome(Subject first, Subject second) {
    Observation expected = context.observer().observeMasked(first);
    List<Cell> cells = Objects.requireNonNull(harmedCells.get(first));
    return Stream.<Function<Subject, Observation>>of(
            context.observer()::observeByTemplates, context.observer()::observeMasked)
        .map(observation -> observation.apply(second))
        .anyMatch(
            actual ->
                haveSameActions(actual, expected)
                    && cells.stream()
                        .allMatch(
                            cell ->
                                (cell.element() == null || !cell.isState())
                                    ? actual.agreesOn(cell, expected)
                                        || (expected.findNumber(cell).isEmpty()
                                            && Tokens.maskDigits(actual.getValue(cell))
                                                .equals(Tokens.maskDigits(expected.getValue(cell))))
                                    : actual.countElements(cell) == expected.countElements(cell)));
  }

  private boolean haveSameActions(Observation first, Observation second) {
    return context.trial().listActors().stream()
        .allMatch(
            actor ->
                first.getBehavior(actor).actions().equals(second.getBehavior(actor).actions()));
  }

  private Optional<Judgment> findKnownJudgment(Observation outcome) {
    return judgmentsByOutcome.entrySet().stream()
        .filter(
            known ->
                context.trial().listActors().stream()
                        .allMatch(
                            actor ->
                                outcome
                                    .getBehavior(actor)
                                    .repeats(known.getKey().getBehavior(actor)))
                    && outcome.listDifferences(known.getKey()).isEmpty())
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /** The common case, which needs no experiment. */
  private boolean isSerial(Comparison comparison) {
    return comparison.matchesReference()
        && findBrokenInvariant(comparison).isEmpty()
        && Refusal.listEscaped(comparison).isEmpty()
        && compareWithIssueOrder(
                comparison.getSuspect().getSubject(), context.observer()::observeRaw)
            .stream()
            .allMatch(Comparison::matchesReference);
  }

  private Optional<Comparison> compareWithIssueOrder(
      Subject subject, Function<Subject, Observation> observation) {
    List<Integer> order = context.trial().issueOrder();
    if (!context.trial().serialOrders().contains(order)) {
      return Optional.empty();
    }
    Comparison comparison = new Comparison(context, subject, observation);
    comparison.addReference(order);
    return Optional.of(comparison);
  }

  private Judgment judgeComparison(Comparison comparison) {
    BenignDifferences benign = new BenignDifferences(context);
    Optional<Judgment> reversal =
        compareWithIssueOrder(
                comparison.getSuspect().getSubject(), context.observer()::observeMasked)
            .flatMap(
                ordered ->
                    findReversal(ordered, benign)
                        .map(violation -> judgeViolation(ordered, violation)));
    if (reversal.isPresent()
        && (comparison.matchesReference() || comparison.listFullRuns().size() == 1)) {
      return reversal.get();
    }
    // An outcome that no order at all explains is named by its cycle.
    return Stream.concat(
            findViolation(comparison, benign)
                .map(violation -> judgeViolation(comparison, violation))
                .stream(),
            reversal.stream())
        .min(Comparator.comparing(judgment -> !(judgment instanceof Judgment.Harmful)))
        .orElseGet(
            () -> {
              // One open question decides the trial, unless a later run confirms a harm.
              Judgment remainder =
                  openQuestion == null || comparison.matchesReference()
                      ? benign.judgeRemainder(comparison)
                      : openQuestion;
              openQuestion =
                  remainder instanceof Judgment.Undecided question ? question : openQuestion;
              return remainder;
            });
  }

  private Optional<Violation> findViolation(Comparison comparison, BenignDifferences benign) {
    Optional<Violation> declared =
        new Effects(comparison).findViolation().or(() -> findBrokenInvariant(comparison));
    if (declared.isPresent()) {
      return declared;
    }
    benign.removeHarmlessDifferences(comparison);
    DoubleWins wins = new DoubleWins(comparison, Refusal.listEscaped(comparison));
    return benign
        .findLasting(
            comparison,
            () ->
                wins.findViolation()
                    .or(new DerivedWrites(comparison)::findDuplicateAllocation)
                    .or(new LostWrites(comparison)::findViolation)
                    .or(new TimedLimits(wins)::findViolation)
                    .or(new WriteCycles(comparison)::findViolation)
                    .or(new DerivedWrites(comparison)::findViolation)
                    .or(new SupersededRecords(comparison)::findViolation))
        .or(() -> findDecisiveDifference(comparison, wins))
        .or(new AbandonedWrites(comparison)::findViolation)
        .or(new SurplusAmounts(comparison)::findViolation);
  }

  private Optional<Violation> findReversal(Comparison ordered, BenignDifferences benign) {
    List<Integer> order = context.trial().issueOrder();
    Reversals reversals = new Reversals(ordered, order.get(0), order.get(1));
    if (reversals.findViolation().isEmpty()) {
      return Optional.empty();
    }
    benign.removeHarmlessDifferences(ordered);
    return benign.findLasting(ordered, reversals::findViolation);
  }

  private Optional<Violation> findBrokenInvariant(Comparison comparison) {
    return invariants.stream()
        .flatMap(evaluator -> new Invariants(comparison, evaluator).findViolation().stream())
        .findFirst();
  }

  /** Any difference is a harm if it is declared to matter, or changes what a probe decides. */
  private Optional<Violation> findDecisiveDifference(Comparison comparison, DoubleWins wins) {
    if (comparison.matchesReference()) {
      return Optional.empty();
    }
    List<Cell> business = comparison.findEvidence(context::isBusiness);
    List<Cell> cells = business.isEmpty() ? comparison.findEvidence(Cell::isState) : business;
    DependencyGraph graph = comparison.getGraph();
    List<Edge> reads = graph.findAntiDependencies(cells);
    boolean clear =
        comparison
            .streamActors()
            .allMatch(actor -> comparison.getAcceptance(actor) == Acceptance.ACCEPTED);
    if (business.isEmpty()
        && (cells.isEmpty()
            || !clear
            || wins.isLimitedInTime()
            || comparison
                .streamActors()
                .noneMatch(
                    actor ->
                        graph.hasStaleRead(actor)
                            || new RepeatedCompletion(comparison).involvesActor(actor)))) {
      return Optional.empty();
    }
    Violation violation =
        new Violation(
            reads.isEmpty() ? Violation.Kind.DUAL_WRITE : Violation.Kind.STALE_INPUT,
            cells,
            reads.isEmpty() ? graph.findWriteDependencies(cells) : reads,
            Phrases.describeStaleRead(reads) + ", so " + Phrases.describeEnding(comparison, cells));
    return business.isEmpty()
        ? new Decisions(comparison).findChangedDecision(cells).map(violation::withConsequence)
        : Optional.of(violation);
  }

  private Judgment judgeViolation(Comparison comparison, Violation found) {
    if (found.doubt() == null && found.edges().isEmpty()) {
      return new Judgment.Undecided(
          found.summary() + ", but no conflict between the requests explains that",
          Remedies.declareInvariant(comparison));
    }
    boolean business =
        found.cells().stream().anyMatch(context::isBusiness)
            && found.cells().stream().allMatch(Cell::isState)
            && !found.edges().isEmpty();
    Judgment.Undecided doubt =
        business
            ? null
            : found.doubt() != null || found.kind() == Violation.Kind.BROKEN_INVARIANT
                ? found.doubt()
                : new Compensations(comparison)
                    .addDoubt(new SplitClaims(comparison).addDoubt(found))
                    .doubt();
    if (doubt != null) {
      return doubt;
    }
    Optional<Assessment> assessment =
        Optional.ofNullable(found.consequence())
            .map(Assessment::ofHigh)
            .or(
                () ->
                    business
                        ? Optional.of(Assessment.ofHigh("The key is declared as business data."))
                        : new Decisions(comparison)
                            .findDependentDecision(found.cells())
                            .map(Assessment::ofHigh));
    Optional<Site> job =
        assessment.isPresent()
            ? Optional.empty()
            : found.cells().stream()
                .filter(Cell::isState)
                .limit(BenignDifferences.MAX_REPAIRED_KEY_COUNT)
                .flatMap(cell -> new Healing(comparison).findUntestedJob(cell).stream())
                .findFirst();
    if (job.isPresent()) {
      return new Judgment.Undecided(
          found.summary()
              + ", but "
              + Phrases.describeSite(job.get())
              + " may repair that, and one run of it in the sandbox did not show whether it does",
          Remedies.declareCell(comparison, found.cells().get(0)));
    }
    Optional<Judgment.Undecided> tolerance =
        business || found.kind() == Violation.Kind.BROKEN_INVARIANT
            ? Optional.empty()
            : new ToleratedRaces(comparison, found).findDoubt(assessment.isPresent());
    if (tolerance.isPresent() && findBrokenInvariant(comparison).isEmpty()) {
      return tolerance.get();
    }
    harmedCells.put(comparison.getSuspect().getSubject(), found.cells());
    return new Attribution(comparison, found, assessment.orElse(Assessment.LOW)).createJudgment();
  }
}
