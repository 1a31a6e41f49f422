package io.raceproof.replay.proof;

import io.raceproof.checker.ProofChecker;
import io.raceproof.oracle.Judgment;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.schedule.Feasibility;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.SliceEscapedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Judges the suspect runs of one plan, and reproduces the race that they show. A search ends early
 * only with a proof that production witnessed. Not thread-safe.
 */
final class SuspectJudge {
  private static final int MAX_REJECTION_COUNT = 8;
  private static final int MAX_ANOMALY_COUNT = 3;
  private static final String RETRY_REMEDY =
      "refuse a request whose last attempt fails, and undo its other writes";

  private final RunContext context;
  private final ReplayPlan plan;
  private final ReferenceRuns references;
  private final Reproduction reproduction;
  private final Exploration.Options options;
  private final Clearance clearance;
  private final OtherRaces otherRaces;
  private final List<ProofChecker.Rejection> rejections = new ArrayList<>();
  private @Nullable TrialJudge trial;

  /** The runs whose harm belongs to another signature. */
  private final List<TrialJudge.JudgedRun> foreignHarms = new ArrayList<>();

  /** One run for each lasting outcome that is accepted, or for which no proof holds. */
  private final List<TrialJudge.JudgedRun> anomalies = new ArrayList<>();

  /** The first reproduced race whose proof the checker dropped or production did not witness. */
  private @Nullable Proof fallback;

  private TrialJudge.@Nullable JudgedRun reproducedRun;
  private boolean harmShown;

  SuspectJudge(
      RunContext context,
      Runner runner,
      ReferenceRuns references,
      Exploration.Options options,
      Clearance clearance) {
    this.context = context;
    this.references = references;
    this.options = options;
    this.clearance = clearance;
    plan = context.plan();
    otherRaces = new OtherRaces(plan, options.goal().rerunProof());
    reproduction = new Reproduction(context, runner, references, options);
  }

  /** Runs production's order on processes that have served no request. */
  void runCold() throws IOException {
    reproduction.runProductionOrder();
  }

  /** Returns the first harmful run of the race in {@link #completeVerdict}. */
  TrialJudge.@Nullable JudgedRun getReproducedRun() {
    return reproducedRun;
  }

  /** Whether a proof holds, and only a witnessed one could improve on it. */
  boolean hasUnwitnessedProof() {
    return fallback != null;
  }

  /**
   * Prefers any reproduced race to {@code searched}. A search whose races the checker rejected
   * refutes nothing.
   */
  Verdict completeVerdict(Verdict searched) throws IOException {
    Verdict verdict =
        searched instanceof Verdict.Reproduced
            ? searched
            : fallback != null
                ? new Verdict.Reproduced(fallback)
                : reproduceAnomaly().orElse(searched);
    if (verdict.dismissesWitness()) {
      reproduction.checkClearance();
    }
    if (!(verdict instanceof Verdict.Reproduced) && !rejections.isEmpty()) {
      verdict = rejections.get(0).toVerdict();
    }
    if (trial != null) {
      trial.logTrial(verdict.getClass().getSimpleName() + " " + verdict.describeReason());
    }
    return verdict;
  }

  /**
   * Lists the races that remain once no proof holds for the contested key, that key's own first.
   * Another signature's race is left out only if a report is known to hold it. A rerun asks for one
   * particular harm.
   */
  private List<TrialJudge.JudgedRun> listRemainingRaces() {
    boolean takesOtherRaces = options.recordedBuild();
    return Stream.concat(
            anomalies.stream()
                .filter(
                    run -> foreignHarms.isEmpty() || !belongsToAnotherSignature(run.getAnomaly())),
            foreignHarms.stream()
                .filter(
                    run ->
                        takesOtherRaces
                            && (options.variant() != null || !hasReport(run.getAnomaly()))))
        .sorted(
            Comparator.comparing(
                    (TrialJudge.JudgedRun run) -> belongsToAnotherSignature(run.getAnomaly()))
                .thenComparing(run -> !run.getAnomaly().isProven() && isAccepted(run.getAnomaly()))
                .thenComparingInt(run -> -run.getAnomaly().assessment().score()))
        .limit(MAX_ANOMALY_COUNT)
        .toList();
  }

  private boolean hasReport(Judgment.Anomalous harmful) {
    return options.provenCauses().containsAll(harmful.diagnosis(), plan.liveSet().getOrigins());
  }

  private Optional<Verdict> reproduceAnomaly() throws IOException {
    Optional<Verdict> failure = Optional.empty();
    for (TrialJudge.JudgedRun anomaly : listRemainingRaces()) {
      try {
        Optional<Proof> proof = reproduceRace(anomaly, first -> true);
        if (proof.isPresent()) {
          reproducedRun = anomaly;
          return proof.map(Verdict.Reproduced::new);
        }
      } catch (SandboxException e) {
        failure = failure.or(() -> Optional.of(e.toVerdict()));
      }
    }
    return failure;
  }

  boolean hasShownHarm() {
    return harmShown;
  }

  boolean hasRejectedProof() {
    return !rejections.isEmpty();
  }

  /** Judges {@code suspect}, and records a doubt if it is undecided. */
  Optional<Proof> proveHarm(Schedule schedule, RunResult suspect) throws IOException {
    if (plan.liveSet().getScope() == Scope.SINGLE_KEY && suspect.doubt() == null) {
      // The search has checked that the run equals a serial one.
      return Optional.empty();
    }
    TrialJudge trial = obtainTrial();
    if (hasSerialContestedState(suspect)
        && foreignHarms.stream()
            .anyMatch(
                known ->
                    trial.hasSameCause(
                        known, schedule, suspect, key -> plan.isContested(key.key())))) {
      return Optional.empty();
    }
    TrialJudge.JudgedRun first = trial.judgeRun(schedule, suspect);
    Judgment judgment = first.judgment();
    if (judgment instanceof Judgment.Harmless || judgment instanceof Judgment.Benign) {
      runRepeatedCalleesLive(suspect);
    }
    if (suspect.doubt() != null
        && (options.recordedBuild()
            || references.hasUnfinishedEntry(suspect)
            || !(judgment instanceof Judgment.Harmless))) {
      clearance.addDoubt(suspect.doubt());
    } else if (judgment instanceof Judgment.Benign harmless) {
      clearance.addBenignRun(harmless.reason());
    } else if (judgment instanceof Judgment.Undecided undecided) {
      runSurplusCalleesLive(suspect);
      clearance.addDoubt(new Verdict.Inconclusive(undecided.reason(), undecided.remedy()));
    } else if (judgment instanceof Judgment.Anomalous anomaly
        && (options.recordedBuild() || !trial.isAccepted(anomaly))) {
      if (!anomaly.isProven()) {
        runSurplusCalleesLive(suspect);
      }
      Optional<Verdict.Inconclusive> doubt =
          findAssumption(anomaly, schedule).or(() -> findOrderDoubt(first));
      doubt.ifPresent(clearance::addDoubt);
      return doubt.isPresent() ? Optional.empty() : addRace(first);
    }
    return Optional.empty();
  }

  /** A race that production's record shows is feasible, whatever the clocks leave in doubt. */
  private Optional<Verdict.Inconclusive> findOrderDoubt(TrialJudge.JudgedRun harmful) {
    return harmful.result().feasibility() == Feasibility.UNCERTAIN
            && ProofChecker.findWitnessGap(
                    plan.recording().listTraces(),
                    Objects.requireNonNull(trial)
                        .completeJudgment(harmful)
                        .getAnomaly()
                        .certificate())
                .isPresent()
        ? Optional.of(
            new Verdict.Inconclusive(
                "Clock uncertainty leaves each request possibly waiting for the other",
                "wait for a later occurrence"))
        : Optional.empty();
  }

  /** Describes what the race of {@code anomaly} needs that no recording shows. */
  private Optional<Verdict.Inconclusive> findAssumption(
      Judgment.Anomalous anomaly, Schedule schedule) {
    CheckedCounter.Limit limit = options.goal().limit();
    String summary = anomaly.diagnosis().summary();
    if (limit != null && !limit.recorded()) {
      return Optional.of(
          new Verdict.Inconclusive(
              limit.describeAssumption() + summary, "wait for an occurrence at that value"));
    }
    return schedule.pause().isZero() || belongsToAnotherSignature(anomaly)
        ? Optional.empty()
        : Optional.of(
            new Verdict.Inconclusive(
                "If a request works on the data for %d ms, as it did in production, its lease or the other's wait ends first: %s"
                    .formatted(schedule.pause().toMillis(), summary),
                "lengthen the lease, and refuse a request that does not get the lock"));
  }

  private boolean isAccepted(Judgment.Anomalous anomaly) {
    return Objects.requireNonNull(trial).isAccepted(anomaly);
  }

  /** Returns a proof only if no other schedule can improve on it. */
  private Optional<Proof> addRace(TrialJudge.JudgedRun run) throws IOException {
    Judgment.Anomalous anomaly = run.getAnomaly();
    Proof earlier = options.goal().rerunProof();

    boolean repeats = earlier != null || options.variant() != null;
    if ((anomaly.isProven() || earlier != null) && belongsToAnotherSignature(anomaly)) {
      foreignHarms.add(run);
      clearance.addForeignHarm(anomaly.diagnosis().resources().get(0));
    } else if (earlier != null
        && !earlier.isRepeatedBy(anomaly.diagnosis(), anomaly.assessment())) {
      clearance.addDoubt(
          new Verdict.Inconclusive(
              "The recorded outcome did not recur, but this build has another anomaly: "
                  + anomaly.diagnosis().summary(),
              "run this build in production, decide the anomaly that it shows there, and retry this report"));
    } else if (!repeats && (!anomaly.isProven() || isAccepted(anomaly))) {
      if (!belongsToAnotherSignature(anomaly)) {
        // No further schedule could clear the race in this scope.
        SliceEscapedException.requireProvingScope(plan);
      }
      if (anomalies.stream().noneMatch(known -> known.judgment().equals(anomaly))) {
        anomalies.add(run);
      }
    } else if (rejections.size() < MAX_REJECTION_COUNT) {
      Optional<Proof> proof = reproduceRace(run, first -> fallback == null || isReport(first));
      boolean finished = proof.filter(found -> repeats || isReport(found)).isPresent();
      if (finished || (proof.isPresent() && fallback == null)) {
        reproducedRun = run;
        fallback = proof.get();
      }
      return proof.filter(unused -> finished);
    }
    return Optional.empty();
  }

  static boolean isReport(Proof proof) {
    return Reporting.PROVEN.deriveState(proof.assessment(), Decision.UNDECIDED)
        == FindingState.CONFIRMED;
  }

  /**
   * {@code condition} tests the first repetition, so that a race of no use costs no further runs.
   */
  private Optional<Proof> reproduceRace(TrialJudge.JudgedRun run, Predicate<Proof> condition)
      throws IOException {
    SliceEscapedException.requireProvingScope(plan);
    harmShown = true;
    Timeline.logStage(Timeline.Stage.PROVING);
    TrialJudge judge = obtainTrial();
    return reproduction
        .reproduceHarm(judge, judge.completeJudgment(run), condition)
        .flatMap(this::checkProof);
  }

  /**
   * The competing requests of a contended {@code schedule} are simulated, so a harm is only a
   * doubt.
   */
  void judgeExhaustedRetries(Schedule schedule, RunResult suspect) throws IOException {
    Judgment judgment = obtainTrial().judgeRun(schedule, suspect).judgment();
    String prefix = "If further requests make a request use up its retries: ";
    if (judgment instanceof Judgment.Anomalous harmful && !belongsToAnotherSignature(harmful)) {
      clearance.addDoubt(
          new Verdict.Inconclusive(prefix + harmful.diagnosis().summary(), RETRY_REMEDY));
    } else if (judgment instanceof Judgment.Undecided undecided) {
      clearance.addDoubt(new Verdict.Inconclusive(prefix + undecided.reason(), RETRY_REMEDY));
    }
  }

  private TrialJudge obtainTrial() throws IOException {
    if (trial == null) {
      trial = new TrialJudge(context, references, options, otherRaces);
    }
    return trial;
  }

  private boolean hasSerialContestedState(RunResult suspect) {
    return references.listFullOrders(plan).stream()
        .map(order -> listContestedValues(references.getResult(order)))
        .anyMatch(listContestedValues(suspect)::equals);
  }

  private List<StoredValue> listContestedValues(RunResult result) {
    return result.run().finalState().entries().stream()
        .filter(entry -> plan.isContested(entry.key().key()))
        .map(StoreState.Entry::value)
        .toList();
  }

  /** After a rejection the search goes on, because another schedule may give a valid proof. */
  private Optional<Proof> checkProof(Proof proof) {
    Optional<ProofChecker.Rejection> rejection =
        ProofChecker.findRejection(plan.recording().listTraces(), proof);
    if (rejection.isEmpty()) {
      return Optional.of(proof);
    }
    rejections.add(rejection.get());
    LoggerFactory.getLogger(SuspectJudge.class)
        .warn(
            "{} of {}: {}",
            proof.diagnosis().harm(),
            proof.listEndpoints(),
            rejection.get().toVerdict().reason());
    return Optional.empty();
  }

  private boolean belongsToAnotherSignature(Judgment.Anomalous harmful) {
    return otherRaces.contains(harmful);
  }

  /**
   * A stubbed call that some serial run omits is judged by what its real callee does. Each growth
   * repeats all runs, so all such callees start together.
   */
  private void runSurplusCalleesLive(RunResult suspect) {
    runCalleesLive(
        suspect,
        step ->
            streamSerialRuns()
                .anyMatch(serial -> !serial.listOperationKeys().contains(step.stepKey())));
  }

  /**
   * A stub does not show what a second call does, as when its callee ignores an idempotency key.
   */
  private void runRepeatedCalleesLive(RunResult suspect) {
    runCalleesLive(
        suspect,
        step ->
            step.event().kind() == EventKind.CALL
                && !Events.isReadingCall(step.event(), plan.declarations())
                && streamSerialRuns()
                    .allMatch(serial -> countCalls(serial, step) < countCalls(suspect, step)));
  }

  private static long countCalls(RunResult result, RunStep call) {
    String route = Events.describeRoute(call.event());
    return result.operations().stream()
        .map(RunStep::event)
        .filter(
            event -> event.kind() == EventKind.CALL && Events.describeRoute(event).equals(route))
        .count();
  }

  private Stream<RunResult> streamSerialRuns() {
    return references.listFullOrders(plan).stream().map(references::getResult);
  }

  private void runCalleesLive(RunResult suspect, Predicate<RunStep> stubFilter) {
    List<String> addedRoutes = new ArrayList<>();
    for (RunStep step : suspect.operations()) {
      if (step.execution() != RunStep.Execution.LIVE
          && stubFilter.test(step)
          && plan.liveSet().addCallee(step.event())) {
        addedRoutes.add(Events.describeRoute(step.event()));
      }
    }
    if (!addedRoutes.isEmpty()) {
      throw new LiveSetGrewException(String.join(", ", addedRoutes));
    }
  }
}
