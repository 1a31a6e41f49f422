package io.raceproof.oracle;

import io.raceproof.oracle.comparison.Acceptance;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Context;
import io.raceproof.oracle.comparison.Refusal;
import io.raceproof.oracle.comparison.cause.Effects;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.hidden.HiddenDifferences;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.NoiseLabel;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.oracle.proof.Proofs;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Judges the suspect runs of one trial, by experiments and declarations only. docs/harms.md states
 * the gates and the proofs. Not thread-safe.
 */
public final class HarmOracle {
  private final Context context;
  private final OutcomeJudge judge;
  private final Exemptions exemptions;

  /** Many schedules end alike, and their experiments need not be repeated. */
  private final Map<Observation, Judgment> judgmentsByOutcome = new LinkedHashMap<>();

  private final Map<Subject, Judgment> judgmentsBySubject = new HashMap<>();

  public HarmOracle(Trial trial, Declarations declarations, Laboratory laboratory) {
    this(trial, declarations, laboratory, Exemptions.NONE);
  }

  public HarmOracle(
      Trial trial, Declarations declarations, Laboratory laboratory, Exemptions exemptions) {
    this(trial, declarations, laboratory, Proofs.ALL, exemptions);
  }

  HarmOracle(
      Trial trial,
      Declarations declarations,
      Laboratory laboratory,
      Proofs proofs,
      Exemptions exemptions) {
    this(
        new Context(
            trial,
            declarations,
            laboratory,
            new Observer(trial, laboratory, declarations, /* measuresNoise= */ true)),
        proofs,
        exemptions);
  }

  private HarmOracle(Context context, Proofs proofs, Exemptions exemptions) {
    this.exemptions = exemptions;
    this.context = context;
    judge = new OutcomeJudge(context, proofs);
  }

  /**
   * Returns an oracle for which every value is data, which saves the repetitions of all runs. It
   * can only confirm a proof on cells whose noise another trial has measured.
   */
  public HarmOracle withoutNoiseMasks() {
    return new HarmOracle(
        context.withObserver(
            new Observer(
                context.trial(),
                context.laboratory(),
                context.declarations(),
                /* measuresNoise= */ false)),
        Proofs.ALL,
        exemptions);
  }

  /**
   * An anomaly's rank is provisional, and its certificate may be that of an earlier run with the
   * same outcome.
   */
  public Judgment judgeRun(Subject.Suspect suspect) {
    Judgment judgment = judgeRun(suspect, /* reusesJudgments= */ true);
    judgmentsBySubject.put(suspect, judgment);
    return judgment;
  }

  /**
   * Returns the judgment that a finding shows, with the certificate of {@code suspect} itself and
   * the ranker's experiments.
   */
  public Judgment completeJudgment(Subject.Suspect suspect) {
    Judgment judgment =
        judgmentsBySubject.get(suspect) instanceof Judgment.Anomalous known
                && known
                    .certificate()
                    .suspect()
                    .equals(context.observer().observeRaw(suspect).getRun())
            ? known
            : judgeRun(suspect, /* reusesJudgments= */ false);
    judgmentsBySubject.put(suspect, judgment);
    return judgment instanceof Judgment.Anomalous anomaly && !anomaly.isProven()
        ? judge.rankAnomaly(anomaly)
        : judgment;
  }

  private Judgment judgeRun(Subject.Suspect suspect, boolean reusesJudgments) {
    if (context.trial().listFullOrders().isEmpty()) {
      return new Judgment.Undecided(
          "The requests cannot run one after the other, so there is no reference outcome", "");
    }
    // Unmasked answers cannot show a refusal, so only full orders are references until masking.
    Comparison raw = new Comparison(context, suspect, context.observer()::observeRaw);
    raw.addReferences(Set.of());
    Judgment judgment = judgeCells(suspect, raw, reusesJudgments);
    if (judgment instanceof Judgment.Harmless || judgment instanceof Judgment.Benign) {
      judgment = judgeHiddenDifference(judge, suspect, raw).orElse(judgment);
    } else if (exemptions.accepts(judgment)) {
      judgment =
          findHarmBesideAcceptance(judge.withoutProofOf(judgment), suspect, raw).orElse(judgment);
    }
    return isProven(judgment)
            || judgment instanceof Judgment.Harmless
            || judgment instanceof Judgment.Benign
        ? judgment
        : proveTimedOutEffect(raw).orElse(judgment);
  }

  /** Searches where {@link #judgeOutcome} does not: in no cell, and in the accepted cells. */
  private Optional<Judgment> findHarmBesideAcceptance(
      OutcomeJudge applied, Subject.Suspect suspect, Comparison raw) {
    return Optional.ofNullable(exemptions.reportedHarm())
        .flatMap(harm -> judge.findProvenHarm(compareMasked(context, suspect), harm))
        .filter(exemptions::outweighsAcceptance)
        .or(
            () ->
                judgeHiddenDifference(applied, suspect, raw)
                    .filter(exemptions::outweighsAcceptance));
  }

  private Optional<Judgment> judgeHiddenDifference(
      OutcomeJudge applied, Subject.Suspect suspect, Comparison raw) {
    List<Judgment> found = new ArrayList<>();
    Ternary result =
        context
            .observer()
            .evaluate(
                () ->
                    new HiddenDifferences(raw, createHiddenJudge(applied, suspect))
                        .judgeDifference()
                        .map(found::add)
                        .isPresent());
    return result == Ternary.UNKNOWN
        ? Optional.of(
            new Judgment.Undecided(
                "The stores end as after a serial order, but an experiment on the run's answers or generated values could not run",
                "add the services that the requests and their readers call to services"))
        : found.stream().findFirst();
  }

  private static boolean isProven(Judgment judgment) {
    return judgment instanceof Judgment.Anomalous anomaly && anomaly.isProven();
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
        .map(violation -> judge.judgeViolation(presumed, violation))
        .filter(HarmOracle::isProven);
  }

  private HiddenDifferences.Judge createHiddenJudge(OutcomeJudge applied, Subject.Suspect suspect) {
    return new HiddenDifferences.Judge() {
      @Override
      public Judgment judgeViolation(Violation violation) {
        return applied.judgeViolation(compareMasked(context, suspect), violation);
      }

      @Override
      public Judgment judgeIndexed(Resource key) {
        return judgeOutcome(
            context.observer().withIndexedKey(key), suspect, /* withProofs= */ false);
      }

      @Override
      public Judgment judgeLabeled(NoiseLabel label) {
        return judgeOutcome(
            context.observer().withNoiseLabel(label), suspect, /* withProofs= */ true);
      }

      /** A generated value is neither a client's data nor known to be a copy. */
      @Override
      public Judgment judgeUnmasked(Set<Cell> cells) {
        return judgeOutcome(
            context.observer().withUnmaskedCells(cells), suspect, /* withProofs= */ false);
      }
    };
  }

  private Judgment judgeOutcome(Observer observer, Subject suspect, boolean withProofs) {
    Set<Cell> explained = new HashSet<>();
    Judgment first = judgeUnexplained(judge, observer, suspect, explained, withProofs);
    Judgment last = first;
    Judgment accepted = null;
    while (last instanceof Judgment.Anomalous anomaly) {
      if (!exemptions.isOtherRace().test(anomaly)) {
        if (accepted == null ? !exemptions.accepts(last) : exemptions.outweighsAcceptance(last)) {
          return last;
        }
        accepted = accepted == null ? last : accepted;
      }
      if (!explained.addAll(judge.listCells(anomaly))) {
        return accepted == null ? first : accepted;
      }
      last =
          judgeUnexplained(
              judge.withoutProofOf(accepted), observer, suspect, explained, withProofs);
    }
    if (accepted != null) {
      return exemptions.outweighsAcceptance(last) ? last : accepted;
    }
    return last instanceof Judgment.Undecided ? last : first;
  }

  private Judgment judgeUnexplained(
      OutcomeJudge applied,
      Observer observer,
      Subject suspect,
      Set<Cell> explained,
      boolean withProofs) {
    Comparison comparison = compareMasked(context.withObserver(observer), suspect);
    Optional<Comparison> ordered =
        compareWithIssueOrder(suspect, context.observer()::observeMasked);
    comparison.excludeCells(explained);
    ordered.ifPresent(each -> each.excludeCells(explained));
    return applied.judgeComparison(comparison, ordered, withProofs);
  }

  private static Comparison compareMasked(Context context, Subject suspect) {
    Comparison comparison = new Comparison(context, suspect, context.observer()::observeMasked);
    comparison.addReferences(Set.of(Acceptance.REFUSED));
    return comparison;
  }

  private Judgment judgeCells(Subject.Suspect suspect, Comparison raw, boolean reusesJudgments) {
    if (isSerial(raw)) {
      return new Judgment.Harmless();
    }
    Stream.concat(
            context.trial().listActors().stream().map(context.trial()::getSoloOrder),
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
        .filter(known -> reusesJudgments)
        .orElseGet(() -> judgeNewOutcome(suspect));
  }

  private Judgment judgeNewOutcome(Subject.Suspect suspect) {
    Judgment judgment = judgeOutcome(context.observer(), suspect, /* withProofs= */ true);
    judgmentsByOutcome.put(context.observer().observeMasked(suspect), judgment);
    return judgment;
  }

  /**
   * Whether {@code second} does the same work as the harmful run {@code first}, and leaves the
   * harmed cells alike. Other cells may differ, as with the id of another process.
   */
  public boolean haveSameOutcome(Subject first, Subject second) {
    Observation expected = context.observer().observeMasked(first);
    List<Cell> cells =
        judge.listCells((Judgment.Anomalous) Objects.requireNonNull(judgmentsBySubject.get(first)));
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
                    && outcome.listDifferences(known.getKey()).isEmpty()
                    // In a write skew, runs with one outcome differ in their cause.
                    && (!(known.getValue() instanceof Judgment.Anomalous)
                        || collectContestedReads(outcome)
                            .equals(collectContestedReads(known.getKey()))))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private Set<String> collectContestedReads(Observation run) {
    String pattern = context.laboratory().getPattern(context.trial().contested());
    return run.collectStaleReads(
        key -> context.laboratory().getPattern(key.withoutField()).equals(pattern));
  }

  /** The common case, which needs no experiment. */
  private boolean isSerial(Comparison comparison) {
    return comparison.matchesReference()
        && !judge.breaksInvariant(comparison)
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

  /**
   * As {@link #haveSameOutcome}, and {@code second} has no further stale read of a selected
   * resource. In a write skew, runs with one outcome differ in these.
   */
  public boolean haveSameCause(Subject first, Subject second, Predicate<Resource> resourceFilter) {
    Observer observer = context.observer();
    return observer
            .observeRaw(first)
            .collectStaleReads(resourceFilter)
            .containsAll(observer.observeRaw(second).collectStaleReads(resourceFilter))
        && haveSameOutcome(first, second);
  }
}
