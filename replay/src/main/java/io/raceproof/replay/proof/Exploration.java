package io.raceproof.replay.proof;

import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.oracle.comparison.SerialHarm;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.OutsideCauses;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan's references and suspect schedules, and has the oracle judge them. Not thread-safe.
 */
final class Exploration {
  private static final int MAX_RUN_COUNT = 160;

  /** Bounds the search for requests with hundreds of operations, such as batch jobs. */
  private static final int MAX_OPERATION_COUNT = 8_000;

  private static final Verdict.Inconclusive NO_HARM =
      new Verdict.Inconclusive("No schedule did harm", "");

  private final RunContext context;
  private final ReplayPlan plan;
  private final Runner runner;

  private final Options options;
  private final ReferenceRuns references;
  private final SuspectJudge judge;
  private final Clearance clearance;
  private final PathCoverage coverage;
  private final RetryExhaustion retries;
  private int operationCount;

  /**
   * An unknown value that one actor reads only after the other's single command. Nothing can
   * interleave with what follows it, so it matters only if its run is needed as a reference.
   */
  private Verdict.@Nullable Inconclusive serialDoubt;

  Exploration(RunContext context, Options options) throws IOException {
    this.context = context;

    this.options = options;
    plan = context.plan();
    runner = new Runner(context, options.reuse);
    references = new ReferenceRuns(runner);
    clearance = new Clearance(context, runner, references, options);
    judge = new SuspectJudge(context, runner, references, options, clearance);
    coverage = new PathCoverage(plan, options.goal.rerunProof);
    retries = new RetryExhaustion(context, runner, references, coverage);
  }

  /** Throws {@link StateLeakException} if warm processes turn out to remember earlier runs. */
  Verdict explore() throws IOException {
    if (options.variant == null) {
      prepareProcesses();
    }
    Verdict verdict = judge.completeVerdict(searchSchedules());
    return verdict.dismissesWitness()
        ? findSerialHarm().or(this::findOmittedCallerDoubt).orElse(verdict)
        : verdict;
  }

  private Optional<Verdict> findOmittedCallerDoubt() {
    return Optional.ofNullable(options.goal.rerunProof)
        .flatMap(proof -> new InnerEntries(plan, proof).findDoubt(runner.getHistory()));
  }

  private Optional<Verdict> findSerialHarm() {
    return Optional.ofNullable(options.goal.rerunProof)
        .map(Proof::certificate)
        .flatMap(
            certificate ->
                new SerialHarm(certificate, plan.declarations(), StoreDrivers::getPattern)
                    .findSerialOrder(references.listRuns()))
        .map(
            order ->
                new Verdict.Inconclusive(
                    "The new build needs no overlap for the reported outcome: "
                        + order.stream()
                            .map(StepText::formatActor)
                            .collect(Collectors.joining(" then "))
                        + " ends like the report's harmful run",
                    "restore the check that the change removed or, if that outcome is now intended, delete the report"));
  }

  /** Returns the harmful run of the proof that {@link #explore} found. */
  TrialJudge.@Nullable JudgedRun getHarmfulRun() {
    return judge.getReproducedRun();
  }

  /** Whether a feasible run had a lasting difference, which {@link #explore} tried to reproduce. */
  boolean hasShownHarm() {
    return judge.hasShownHarm();
  }

  RunHistory getHistory() {
    return runner.getHistory();
  }

  /** Whether {@link #explore} found no harm and no doubt, but the actors omitted recorded work. */
  boolean lacksOnlyWork() {
    return clearance.hasOnlyCoverageGap() && !judge.hasRejectedProof();
  }

  private void prepareProcesses() throws IOException {
    if (options.reuse == ProcessReuse.WARM
        && plan.recording().hasBorrowedEvents()
        && !context.testbed().hasFreshProcesses()) {
      // The replay that lacked those events may have left a wrong value in a cache.
      context.testbed().restartProcesses();
    }
    if (options.recordedBuild()
        && options.reuse == ProcessReuse.WARM
        && context.testbed().hasFreshProcesses()) {
      judge.runCold();
    }
  }

  private Verdict searchSchedules() throws IOException {

    List<List<Integer>> orders =
        ScheduleSearch.listOrders(plan.listActors()).stream()
            .filter(order -> order.size() > 1 && followsPublishers(order))
            .toList();
    runReferences(orders.stream().filter(new OutsideCauses(plan)::allowsOrder).toList());
    Optional<Verdict.Inconclusive> doubt = clearance.findDoubt();
    if (doubt.isPresent()) {
      return doubt.get();
    }
    ScheduleSearch search = startSearch(orders);
    if (options.variant != null) {
      search.addFirstSchedule(options.variant.schedule);
    }
    int runCount = 0;
    for (Optional<Schedule> next = search.takeSchedule();
        next.isPresent();
        next = search.takeSchedule()) {
      if (runCount >= getMaxRunCount() || operationCount > MAX_OPERATION_COUNT) {
        addCutoff(runCount);
        break;
      }
      runCount++;
      Optional<Proof> proof = runSuspect(search, next.get());
      if (proof.isPresent()) {

        return new Verdict.Reproduced(proof.get());
      }
      if (judge.hasUnwitnessedProof() && search.hasRunProductionOrder()) {
        break;
      }
    }
    if (!options.recordedBuild() && serialDoubt == null && clearance.findDoubt().isEmpty()) {
      runPausedSchedules();
      runContendedSchedules();
    }
    // A variant counts only with a proof, so nothing rests on its clearance.
    return options.variant == null
        ? clearance.decideVerdict(runCount)
        : clearance.findDoubt().orElse(NO_HARM);
  }

  /** Runs each actor alone, and then {@code serialOrders}. */
  private void runReferences(List<List<Integer>> serialOrders) throws IOException {
    // Only a run on the recorded build yields its prefixes.
    List<List<Integer>> extensions = options.recordedBuild() ? serialOrders : List.of();
    boolean checksMemory = options.variant == null && options.reuse == ProcessReuse.WARM;
    for (int actor : plan.listActors()) {
      runReference(List.of(actor), checksMemory && actor == 0 ? List.of() : extensions);
    }
    if (checksMemory) {
      references.checkRepeatable(List.of(0), extensions);
    }
    checkConflictReached();
    for (List<Integer> order : serialOrders) {
      runReference(order, extensions);
    }
  }

  private void runContendedSchedules() throws IOException {
    for (Schedule schedule : retries.listSchedules()) {
      RunResult suspect = executeSuspect(schedule);
      if (suspect.feasible()) {
        judge.judgeExhaustedRetries(schedule, suspect);
      }
    }
  }

  /** The new build may be faster than the recorded one, so a harm in these runs is only a doubt. */
  private void runPausedSchedules() throws IOException {
    CriticalSections sections = new CriticalSections(coverage);
    for (int actor : plan.listActors()) {
      List<RunStep> operations = references.getResult(List.of(actor)).operations();
      for (Schedule schedule : sections.listPausedSchedules(actor, operations)) {
        RunResult suspect = executeSuspect(schedule);
        if (suspect.feasible()) {
          CriticalSections.findForeignRelease(suspect.run())
              .or(() -> sections.findWorkWithoutLock(suspect.run()))
              .ifPresent(clearance::addDoubt);
          var unused = judge.proveHarm(schedule, suspect);
        }
      }
    }
  }

  /**
   * A thread that waits on a real timer, as in a backoff on a saturated machine, looks blocked, and
   * the search omits every schedule behind a block. So a block counts only if it recurs.
   */
  private RunResult executeSuspect(Schedule schedule) throws IOException {
    RunResult first = runner.execute(schedule);
    boolean unfinished = references.hasUnfinishedEntry(first);
    RunResult second = unfinished || first.blocked() ? runner.execute(schedule) : first;
    RunResult result = !unfinished && second.blocked() ? first : second;
    if (result.feasible() && options.variant == null) {
      clearance.addSideEffects(schedule, result);
    }
    return result;
  }

  private boolean followsPublishers(List<Integer> order) {
    return order.stream()
        .allMatch(
            actor ->
                plan.findPublisher(actor).map(order::indexOf).orElse(-1) < order.indexOf(actor));
  }

  /**
   * A reference stands for its suspect schedule, unless that order can be infeasible or harmful.
   */
  private ScheduleSearch startSearch(List<List<Integer>> orders) {
    ScheduleSearch search = new ScheduleSearch(plan, context.counterparts());
    boolean orderMatters =
        plan.actors().size() == 2 && (!context.outsideOrder().isEmpty() || canSerialOrderHarm());
    orders.stream()
        .filter(order -> order.size() == plan.actors().size())
        .forEach(
            order -> {
              if (orderMatters || !references.listOrders().contains(order)) {
                search.addSerialSuspect(order);
              } else {
                search.addRun(references.getResult(order));
              }
            });
    return search;
  }

  private Optional<Proof> runSuspect(ScheduleSearch search, Schedule schedule) throws IOException {
    try {

      RunResult suspect = executeSuspect(schedule);
      search.addResult(schedule, suspect);
      operationCount += suspect.operations().size();
      if (suspect.feasible()) {
        // No other run is judged, so no other is evidence.
        clearance.addRun(suspect.run());
      }
      if (!options.recordedBuild()) {
        retries.addRun(suspect);
        new CriticalSections(coverage)
            .findWorkWithoutLock(suspect.run())
            .ifPresent(clearance::addDoubt);
      }
      if (serialDoubt != null) {
        if (!suspect.isSerialPair()) {
          clearance.addDoubt(serialDoubt);
        }
        return Optional.empty();
      }
      return suspect.feasible() ? judge.proveHarm(schedule, suspect) : Optional.empty();
    } catch (SandboxException e) {
      clearance.addDoubt(e.toVerdict());
      return Optional.empty();
    }
  }

  private int getMaxRunCount() {
    return options.reuse == ProcessReuse.NONE || isSupplementary()
        ? MAX_RUN_COUNT / 4
        : MAX_RUN_COUNT;
  }

  /**
   * The pair's search decides a witness, and further actors only add schedules to it. A rerun has
   * them because its harm needs them.
   */
  private boolean isSupplementary() {
    return plan.actors().size() > 2 && options.recordedBuild();
  }

  private void addCutoff(int runCount) {
    if (isSupplementary()) {
      clearance.markTruncated();
    } else {
      clearance.addDoubt(
          new Verdict.Inconclusive(
              "The first " + runCount + " schedules did no harm, but the requests have more", ""));
    }
  }

  /** A request that the sandbox refuses outright, as with a missing credential, refutes nothing. */
  private void checkConflictReached() {
    // Another build may use other keys, but no access to such a store means that its hook is off.
    String scheme = plan.contested().store().split(":", 2)[0];
    boolean reached =
        references
            .streamSteps()
            .flatMap(step -> step.event().accesses().stream())
            .anyMatch(
                access ->
                    options.recordedBuild()
                        ? plan.isContested(access.resource().key())
                        : access.resource().store().startsWith(scheme));
    if (!reached && clearance.findDoubt().isEmpty()) {
      Verdict.Inconclusive doubt =
          findRejectedRequest()
              .orElse(
                  new Verdict.Inconclusive(
                      "In the sandbox, neither request reaches " + plan.contested().key(),
                      PathCoverage.SETTINGS_REMEDY));
      throw runner.explainDivergence(doubt.reason(), doubt.remedy());
    }
  }

  private Optional<Verdict.Inconclusive> findRejectedRequest() {
    List<Event> injected =
        references
            .streamSteps()
            .filter(step -> step.execution() == RunStep.Execution.INJECTED)
            .map(RunStep::event)
            .toList();
    return RejectedRequests.findDoubt(plan.recording().streamEvents().toList(), injected);
  }

  private void runReference(List<Integer> order, List<List<Integer>> extensions)
      throws IOException {
    RunResult result = references.addRun(order, extensions);
    clearance.addRun(result.run());
    if (result.doubt() == null) {
      return;
    }
    if (order.size() == 2
        && plan.actors().size() == 2
        && result.doubt().missingOperation() != null
        && result.isAtomic(order.get(0))
        && !canSerialOrderHarm()) {
      serialDoubt = result.doubt();
    } else {
      clearance.addDoubt(result.doubt());
    }
  }

  private boolean canSerialOrderHarm() {
    return !plan.issueOrder().isEmpty()
        || InvariantEvaluator.constrainsWriteOrder(
            plan.declarations(), references.streamSteps().map(RunStep::event).toList());
  }

  /**
   * What a verdict must account for.
   *
   * @param rerunProof the proof that is repeated on the catalog's build; null for a first proof, on
   *     the recorded build
   * @param explainsAnomaly whether the plan's actors showed an anomaly in production
   * @param limit if not null, the value from which the plan's {@link CheckedCounter} starts
   * @param outsideOrder if not null, it replaces the plan's own
   */
  record Goal(
      @Nullable Proof rerunProof,
      boolean explainsAnomaly,
      CheckedCounter.@Nullable Limit limit,
      @Nullable OutsideOrder outsideOrder) {
    Goal(
        @Nullable Proof rerunProof, boolean explainsAnomaly, CheckedCounter.@Nullable Limit limit) {
      this(rerunProof, explainsAnomaly, limit, null);
    }
  }

  /**
   * What the proof of a plan with other data has established.
   *
   * @param schedule its harmful schedule
   * @param unrepairedKeys the keys that no job or reader repairs
   * @param maxProcessCount the number of live processes beyond which the variant fails
   */
  record Variant(Schedule schedule, List<String> unrepairedKeys, int maxProcessCount) {}

  /**
   * How to explore.
   *
   * @param variant null unless the plan is a variant of a proven one
   */
  record Options(
      ReaderSource readers,
      Goal goal,
      ProvenCauses provenCauses,
      ProcessReuse reuse,
      @Nullable Variant variant) {
    boolean recordedBuild() {
      return goal.rerunProof == null;
    }

    /** Whether the search has the recorded build, requests and start values. */
    boolean isFirstSearch() {
      return recordedBuild() && goal.limit == null && goal.outsideOrder == null && variant == null;
    }

    Options withLimit(CheckedCounter.Limit limit) {
      return new Options(
          readers,
          new Goal(goal.rerunProof, /* explainsAnomaly= */ false, limit),
          provenCauses,
          reuse,
          variant);
    }

    Options withOutsideOrder(OutsideOrder order) {
      return new Options(
          readers,
          new Goal(goal.rerunProof, /* explainsAnomaly= */ false, goal.limit, order),
          provenCauses,
          reuse,
          variant);
    }

    Options withoutReuse() {
      return new Options(readers, goal, provenCauses, ProcessReuse.NONE, variant);
    }
  }
}
