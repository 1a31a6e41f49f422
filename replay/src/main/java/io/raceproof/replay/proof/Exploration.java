package io.raceproof.replay.proof;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.PatternUsage;
import io.raceproof.replay.oracle.HarmOracle;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import io.raceproof.sandbox.testbed.SandboxLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan's references and suspect schedules, and has the oracle judge them. Not thread-safe.
 */
final class Exploration {
  private static final String SETTINGS_REMEDY =
      "give the services in the catalog the settings and credentials that they need";

  private final RunContext context;
  private final ReplayPlan plan;
  private final Runner runner;
  private final HarmOracle oracle;
  private final Options options;
  private final ReferenceRuns references;
  private final SuspectJudge judge;
  private Verdict.@Nullable Inconclusive firstDoubt;

  Exploration(RunContext context, HarmOracle oracle, Options options) throws IOException {
    this.context = context;
    this.oracle = oracle;
    this.options = options;
    plan = context.plan();
    runner = new Runner(context, options.reuse);
    references = new ReferenceRuns(context, runner, oracle, options);
    judge = new SuspectJudge(context, runner, references, options, this::addDoubt);
  }

  /** Throws {@link StateLeakException} if warm processes turn out to remember earlier runs. */
  Verdict explore() throws IOException {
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
    return options.reuse == ProcessReuse.SCREENING ? screenSchedules() : searchSchedules();
  }

  /** Returns a refutation, or throws {@link StateLeakException}. */
  private Verdict screenSchedules() throws IOException {
    try {
      Verdict verdict = searchSchedules();
      for (int actor : plan.listActors()) {
        references.checkRepeatable(List.of(actor));
      }
      if (verdict instanceof Verdict.Refuted && !judge.hasScreeningFailed()) {
        return verdict;
      }
      throw new StateLeakException(ProcessReuse.NONE, judge.getHarmlessSchedules());
    } catch (SandboxException e) {
      SandboxLog.printLine("host", e);
      throw new StateLeakException(ProcessReuse.NONE);
    }
  }

  private Verdict searchSchedules() throws IOException {
    for (int actor : plan.listActors()) {
      runReference(List.of(actor));
    }
    references.checkRepeatable(List.of(0));
    checkConflictReached();
    List<List<RunStep>> operations = listSoloOperations();
    ScheduleSearch search = new ScheduleSearch(operations);
    List<Schedule> schedules = listSchedules(operations, search);
    for (List<Integer> order :
        schedules.isEmpty()
            ? List.<List<Integer>>of()
            : ScheduleSearch.listOrders(plan.listActors())) {
      if (order.size() > 1
          && order.stream()
              .allMatch(
                  actor ->
                      plan.findPublisher(actor).map(order::indexOf).orElse(-1)
                          < order.indexOf(actor))) {
        runReference(order);
      }
    }
    if (firstDoubt != null) {
      return firstDoubt;
    }
    int plannedCount = schedules.size();
    for (int index = 0; index < schedules.size(); index++) {
      Schedule schedule = schedules.get(index);
      if (options.screenedSchedules.contains(schedule)) {
        continue;
      }
      try {
        RunResult suspect = runner.execute(schedule);
        if (suspect.wasGuarded() && index < plannedCount) {
          search.listEarlierPreemptions(schedule).stream()
              .filter(earlier -> !schedules.contains(earlier))
              .forEach(schedules::add);
        }
        Optional<Proof> proof = judge.proveHarm(schedule, suspect);
        if (proof.isPresent()) {
          return new Verdict.Confirmed(proof.get());
        }
      } catch (SandboxException e) {
        addDoubt(e.toVerdict());
      }
    }
    findRejectedRequest().ifPresent(this::addDoubt);
    if (schedules.isEmpty() && !attemptsWrite()) {
      addDoubt(
          new Verdict.Inconclusive(
              "In the sandbox, neither request writes " + plan.contested().key(), SETTINGS_REMEDY));
    }
    return firstDoubt != null
        ? firstDoubt
        : new Verdict.Refuted(
            schedules.isEmpty()
                ? "Every interleaving of these requests equals a serial order"
                : "No schedule did harm (" + schedules.size() + " tried)");
  }

  private List<List<RunStep>> listSoloOperations() {
    return plan.listActors().stream()
        .map(
            actor ->
                references.getResult(List.of(actor)).operations().stream()
                    .filter(step -> step.actorIndex() == actor)
                    .toList())
        .toList();
  }

  private List<Schedule> listSchedules(List<List<RunStep>> operations, ScheduleSearch search) {
    List<Schedule> schedules = new ArrayList<>();
    if (!plan.issueOrder().isEmpty() || hasMonotonicInvariant(operations)) {
      Stream.of(List.of(1, 0), List.of(0, 1))
          .filter(order -> order.size() == plan.actors().size())
          .forEach(order -> schedules.add(new Schedule(Schedule.Mode.SUSPECT, List.of(), order)));
    }
    schedules.addAll(search.listSchedules(context.counterparts()));
    return schedules;
  }

  private boolean hasMonotonicInvariant(List<List<RunStep>> operations) {
    return oracle.constrainsWriteOrder(
        operations.stream().flatMap(List::stream).map(RunStep::event).toList());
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
    return references
        .streamSteps()
        .flatMap(step -> step.event().accesses().stream())
        .anyMatch(
            access ->
                access.type() != AccessType.READ
                    && (!options.recordedBuild || plan.isContested(access.resource().key())));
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
    if (result.doubt() != null) {
      addDoubt(result.doubt());
    }
  }

  private void addDoubt(Verdict.Inconclusive doubt) {
    firstDoubt = firstDoubt == null ? doubt : firstDoubt;
  }

  /**
   * How to explore.
   *
   * @param recordedBuild whether this is the first proof, on the recorded build, as opposed to a
   *     rerun
   */
  record Options(
      List<PatternUsage> patternUsages,
      boolean recordedBuild,
      ProvenCauses provenCauses,
      ProcessReuse reuse,
      Set<Schedule> screenedSchedules) {
    Options withLessReuse(StateLeakException leak) {
      return new Options(
          patternUsages,
          recordedBuild,
          provenCauses,
          leak.getNextReuse(),
          leak.getHarmlessSchedules());
    }
  }
}
