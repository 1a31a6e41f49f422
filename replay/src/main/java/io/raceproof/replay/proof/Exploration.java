package io.raceproof.replay.proof;

import io.raceproof.oracle.harm.InvariantEvaluator;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan's references and suspect schedules, and has the oracle judge them. Not thread-safe.
 */
final class Exploration {
  private static final int MAX_RUN_COUNT = 160;

  /** Bounds the search for requests with hundreds of operations, such as batch jobs. */
  private static final int MAX_OPERATION_COUNT = 8_000;

  private static final String SETTINGS_REMEDY =
      "give the services in the catalog the settings and credentials that they need";

  private final RunContext context;
  private final ReplayPlan plan;
  private final Runner runner;

  private final Options options;
  private final ReferenceRuns references;
  private final SuspectJudge judge;
  private final List<RunStep> suspectSteps = new ArrayList<>();
  private Verdict.@Nullable Inconclusive firstDoubt;
  private @Nullable Schedule harmfulSchedule;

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
    judge = new SuspectJudge(context, runner, references, options, this::addDoubt);
  }

  /** Throws {@link StateLeakException} if warm processes turn out to remember earlier runs. */
  Verdict explore() throws IOException {
    if (options.provenSchedule == null) {
      prepareProcesses();
    }
    return judge.completeVerdict(searchSchedules());
  }

  /** Returns the schedule of the proof that {@link #explore} found. */
  @Nullable Schedule getHarmfulSchedule() {
    return harmfulSchedule;
  }

  private void prepareProcesses() throws IOException {
    if (options.reuse == ProcessReuse.WARM
        && plan.recording().hasBorrowedEvents()
        && !context.testbed().hasFreshProcesses()) {
      // The replay that lacked those events may have left a wrong value in a cache.
      context.testbed().restartProcesses();
    }
    if (options.recordedBuild
        && options.reuse == ProcessReuse.WARM
        && context.testbed().hasFreshProcesses()) {
      judge.runCold();
    }
  }

  private Verdict searchSchedules() throws IOException {
    for (int actor : plan.listActors()) {
      runReference(List.of(actor));
    }
    if (options.provenSchedule == null) {
      references.checkRepeatable(List.of(0));
    }
    checkConflictReached();
    List<List<Integer>> orders =
        ScheduleSearch.listOrders(plan.listActors()).stream()
            .filter(order -> order.size() > 1 && followsPublishers(order))
            .toList();
    for (List<Integer> order : orders) {
      runReference(order);
    }
    if (firstDoubt != null) {
      return firstDoubt;
    }
    ScheduleSearch search = startSearch(orders);
    if (options.provenSchedule != null) {
      search.addFirstSchedule(options.provenSchedule);
    }
    int runCount = 0;
    for (Optional<Schedule> next = search.takeSchedule();
        next.isPresent();
        next = search.takeSchedule()) {
      if (runCount >= getMaxRunCount() || suspectSteps.size() > MAX_OPERATION_COUNT) {
        addCutoff(runCount);
        break;
      }
      runCount++;
      Optional<Proof> proof = runSuspect(search, next.get());
      if (proof.isPresent()) {
        harmfulSchedule = next.get();
        return new Verdict.Confirmed(proof.get());
      }
    }
    findRejectedRequest().ifPresent(this::addDoubt);
    if (plan.writesContestedKey() && !attemptsWrite() && !writesOnRecordedValues()) {
      addDoubt(
          new Verdict.Inconclusive(
              "In the sandbox, neither request writes " + plan.contested().key(), SETTINGS_REMEDY));
    }
    checkEffectsReached();
    return firstDoubt != null
        ? firstDoubt
        : new Verdict.Refuted("No schedule did harm (" + runCount + " tried)");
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
            orderMatters
                ? search::addSerialSuspect
                : order -> search.addRun(references.getResult(order)));
    return search;
  }

  private Optional<Proof> runSuspect(ScheduleSearch search, Schedule schedule) throws IOException {
    try {

      RunResult suspect = runner.execute(schedule);
      search.addResult(schedule, suspect);
      suspectSteps.addAll(suspect.operations());
      if (serialDoubt != null) {
        if (!suspect.isSerialPair()) {
          addDoubt(serialDoubt);
        }
        return Optional.empty();
      }
      return suspect.feasible() ? judge.proveHarm(schedule, suspect) : Optional.empty();
    } catch (SandboxException e) {
      addDoubt(e.toVerdict());
      return Optional.empty();
    }
  }

  private int getMaxRunCount() {
    return options.reuse == ProcessReuse.NONE || plan.actors().size() > 2
        ? MAX_RUN_COUNT / 4
        : MAX_RUN_COUNT;
  }

  /** The pair's search decides a witness. Further actors only add schedules to it. */
  private void addCutoff(int runCount) {
    if (plan.actors().size() == 2) {
      addDoubt(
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
                    options.recordedBuild
                        ? plan.isContested(access.resource().key())
                        : access.resource().store().startsWith(scheme));
    if (!reached && firstDoubt == null) {
      Verdict.Inconclusive doubt =
          findRejectedRequest()
              .orElse(
                  new Verdict.Inconclusive(
                      "In the sandbox, neither request reaches " + plan.contested().key(),
                      SETTINGS_REMEDY));
      throw runner.explainDivergence(doubt.reason(), doubt.remedy());
    }
  }

  /** Another build may use other keys. */
  private boolean attemptsWrite() {
    return Stream.concat(references.streamSteps(), suspectSteps.stream())
        .flatMap(step -> step.event().accesses().stream())
        .anyMatch(
            access ->
                access.type() != AccessType.READ
                    && (!options.recordedBuild || plan.isContested(access.resource().key())));
  }

  /**
   * A third request may have supplied the work, so that the actors have none on their common seed.
   */
  private boolean writesOnRecordedValues() throws IOException {
    runOnRecordedValues();
    return attemptsWrite();
  }

  private void runOnRecordedValues() throws IOException {
    for (int actor : options.recordedBuild ? plan.listActors() : List.<Integer>of()) {
      suspectSteps.addAll(
          runner
              .execute(new Schedule(Schedule.Mode.FIDELITY, List.of(), List.of(actor)))
              .operations());
    }
  }

  /**
   * An actor that never reaches its declared effect, as without a gateway's credential, refutes
   * nothing.
   */
  private void checkEffectsReached() throws IOException {
    if (firstDoubt != null || !options.recordedBuild || findUnreachedEffect().isEmpty()) {
      return;
    }
    runOnRecordedValues();
    findUnreachedEffect()
        .map(
            call ->
                new Verdict.Inconclusive(
                    "In the sandbox, %s %s never makes its recorded call to %s"
                        .formatted(
                            call.origin().service(),
                            call.site().endpoint(),
                            call.operation().target()),
                    SETTINGS_REMEDY))
        .ifPresent(this::addDoubt);
  }

  private Optional<Event> findUnreachedEffect() {
    return plan.eventsByActor().stream()
        .flatMap(List::stream)
        .filter(
            call ->
                call.kind() == EventKind.CALL
                    && plan.liveSet().contains(call)
                    && Events.findDependencyKind(call, plan.declarations())
                        == Dependency.Kind.EFFECT)
        .filter(
            call ->
                Stream.concat(references.streamSteps(), suspectSteps.stream())
                    .map(RunStep::event)
                    .noneMatch(
                        event ->
                            event.kind() == EventKind.CALL
                                && event.operation().target().equals(call.operation().target())))
        .findFirst();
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

  private void runReference(List<Integer> order) throws IOException {
    RunResult result = references.addRun(order);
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
      addDoubt(result.doubt());
    }
  }

  private boolean canSerialOrderHarm() {
    return !plan.issueOrder().isEmpty()
        || InvariantEvaluator.constrainsWriteOrder(
            plan.declarations(), references.streamSteps().map(RunStep::event).toList());
  }

  private void addDoubt(Verdict.Inconclusive doubt) {
    firstDoubt = firstDoubt == null ? doubt : firstDoubt;
  }

  /**
   * How to explore.
   *
   * @param recordedBuild whether this is the first proof, on the recorded build, as opposed to a
   *     rerun
   * @param provenSchedule if not null, the plan is a variant of one on which this schedule has been
   *     proven harmful
   */
  record Options(
      ReaderSource readers,
      boolean recordedBuild,
      ProvenCauses provenCauses,
      ProcessReuse reuse,
      @Nullable Schedule provenSchedule) {
    Options withoutReuse() {
      return new Options(readers, recordedBuild, provenCauses, ProcessReuse.NONE, provenSchedule);
    }
  }
}
