package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.PatternUsage;
import io.raceproof.replay.oracle.HarmOracle;
import io.raceproof.replay.oracle.Judgment;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.run.Experiment;
import io.raceproof.replay.run.Run;
import io.raceproof.replay.run.RunStep;
import io.raceproof.replay.run.StoreState;
import io.raceproof.replay.sandbox.SandboxException;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import io.raceproof.replay.schedule.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan's references and suspect schedules, and has the oracle judge them. Not thread-safe.
 */
final class Exploration {
  private static final int REPRODUCTION_COUNT = 3;

  private final RunContext context;
  private final ReplayPlan plan;
  private final HarmOracle oracle;
  private final Options options;
  private final StoreState seedState;
  private final Map<List<Integer>, RunResult> references = new LinkedHashMap<>();
  private Verdict.@Nullable Inconclusive firstDoubt;

  Exploration(RunContext context, HarmOracle oracle, Options options) throws IOException {
    this.context = context;
    this.oracle = oracle;
    this.options = options;
    plan = context.plan();
    context.seed().resetStores();
    seedState = context.stores().snapshotState();
  }

  /** Throws {@link StateLeakException} if warm processes turn out to remember earlier runs. */
  Verdict explore() throws IOException {
    for (int actor : plan.listActors()) {
      runReference(List.of(actor));
    }
    checkRepeatable(List.of(0));
    checkConflictReached();
    List<Schedule> schedules = listSchedules();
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
    for (Schedule schedule : schedules) {
      try {
        Optional<Proof> proof = trySchedule(schedule);
        if (proof.isPresent()) {
          return new Verdict.Confirmed(proof.get());
        }
      } catch (SandboxException e) {
        addDoubt(e.toVerdict());
      }
    }
    return firstDoubt != null
        ? firstDoubt
        : new Verdict.Refuted(
            schedules.isEmpty()
                ? "Every interleaving of these requests equals a serial order"
                : "None of " + schedules.size() + " schedules did harm");
  }

  private List<Schedule> listSchedules() {
    List<List<RunStep>> operations =
        plan.listActors().stream()
            .map(
                actor ->
                    getReference(List.of(actor)).operations().stream()
                        .filter(step -> step.actorIndex() == actor)
                        .toList())
            .toList();
    List<Schedule> schedules = new ArrayList<>();
    if (!plan.issueOrder().isEmpty() || hasMonotonicInvariant(operations)) {
      Stream.of(List.of(1, 0), List.of(0, 1))
          .filter(order -> order.size() == plan.actors().size())
          .forEach(order -> schedules.add(new Schedule(Schedule.Mode.SUSPECT, List.of(), order)));
    }
    schedules.addAll(new ScheduleSearch(operations).listSchedules(context.counterparts()));
    return schedules;
  }

  private boolean hasMonotonicInvariant(List<List<RunStep>> operations) {
    return oracle.constrainsWriteOrder(
        operations.stream().flatMap(List::stream).map(RunStep::event).toList());
  }

  private Optional<Proof> trySchedule(Schedule schedule) throws IOException {
    RunResult suspect = execute(schedule);
    Judgment judgment = judge(suspect);
    if (suspect.doubt() != null && !(judgment instanceof Judgment.Harmless)) {
      addDoubt(suspect.doubt());
      return Optional.empty();
    }
    if (judgment instanceof Judgment.Undecided) {
      runSurplusCalleesLive(suspect);
    }
    if (judgment instanceof Judgment.Undecided undecided && options.recordedBuild) {
      addDoubt(new Verdict.Inconclusive(undecided.reason(), undecided.remedy()));
    }
    if (!(judgment instanceof Judgment.Harmful harmful)) {
      return Optional.empty();
    }
    for (List<Integer> order : references.keySet()) {
      if (order.size() == plan.actors().size()) {
        checkRepeatable(order);
      }
    }
    if (options.recordedBuild) {
      checkFidelity();
    }
    for (int count = 2; ; count++) {
      // A bundle reruns on cold processes, so one reproduction does too.
      if (count == REPRODUCTION_COUNT && options.recordedBuild && !options.freshProcesses) {
        context.testbed().restartProcesses();
      }
      RunResult repeated = execute(schedule, count == REPRODUCTION_COUNT);
      if (repeated.doubt() != null
          || !(judge(repeated) instanceof Judgment.Harmful again)
          || again.diagnosis().harm() != harmful.diagnosis().harm()) {
        if (!options.freshProcesses) {
          throw new StateLeakException();
        }
        throw new SandboxException(
            "The harm did not reproduce "
                + REPRODUCTION_COUNT
                + " times: "
                + harmful.diagnosis().summary(),
            "none: the services depend on an input that is not recorded");
      }
      if (count == REPRODUCTION_COUNT) {
        return Optional.of(
            new ProofBuilder(context, createExperiment(repeated), again, repeated).build());
      }
    }
  }

  /**
   * Checks that the services, given the values that they read in production, make the writes that
   * they made there.
   */
  private void checkFidelity() throws IOException {
    List<List<Integer>> orders =
        plan.actors() instanceof ActorSet.Branches
            ? List.of(plan.listActors())
            : plan.listActors().stream().map(List::of).toList();
    for (List<Integer> order : orders) {
      Set<String> performed =
          execute(new Schedule(Schedule.Mode.FIDELITY, List.of(), order)).operations().stream()
              .map(RunStep::stepKey)
              .collect(Collectors.toSet());
      Set<Long> rootTraceIds =
          plan.actors().roots().stream()
              .map(root -> root.position().traceId())
              .collect(Collectors.toSet());
      for (Event write :
          order.stream()
              .flatMap(actor -> plan.eventsByActor().get(actor).stream())
              .filter(
                  event ->
                      event.kind() == EventKind.COMMAND
                          && Events.isWrite(event)
                          && rootTraceIds.contains(event.position().traceId()))
              .toList()) {
        String stepKey = context.counterparts().getStepKey(write);
        if (stepKey.endsWith("#0") && !performed.contains(stepKey)) {
          throw new SandboxException(
              "In the sandbox, "
                  + write.origin().service()
                  + " does not repeat its recorded "
                  + StepText.describeOperation(write),
              "give services."
                  + write.origin().service()
                  + " the settings that it has in production");
        }
      }
    }
  }

  /** A stubbed call that some serial run omits is judged by what its real callee does. */
  private void runSurplusCalleesLive(RunResult suspect) {
    for (RunStep step : suspect.operations()) {
      boolean surplus =
          step.execution() != RunStep.Execution.LIVE
              && references.values().stream()
                  .filter(reference -> reference.run().actorOrder().size() == plan.actors().size())
                  .anyMatch(
                      serial ->
                          serial.operations().stream()
                              .noneMatch(other -> other.stepKey().equals(step.stepKey())));
      if (surplus && plan.liveSet().addCallee(step.event())) {
        throw new LiveSetGrewException(Events.describeRoute(step.event()));
      }
    }
  }

  /** A request that the sandbox refuses outright, as with a missing credential, refutes nothing. */
  private void checkConflictReached() {
    List<Event> contested =
        plan.eventsByActor().get(0).stream()
            .filter(
                event ->
                    plan.eventsByActor().get(1).stream()
                        .anyMatch(other -> Events.conflict(event, other)))
            .toList();
    // Another build may keep the contested state under other keys.
    boolean reached =
        references.values().stream()
            .flatMap(solo -> solo.operations().stream())
            .flatMap(step -> step.event().accesses().stream())
            .anyMatch(
                access ->
                    !options.recordedBuild
                        || contested.stream()
                            .flatMap(event -> event.accesses().stream())
                            .anyMatch(
                                recorded ->
                                    KeyPattern.inferPattern(recorded.resource().key())
                                        .equals(KeyPattern.inferPattern(access.resource().key()))));
    if (!reached && firstDoubt == null) {
      if (!options.freshProcesses) {
        throw new StateLeakException();
      }
      throw new SandboxException(
          "In the sandbox, neither request reaches the contested state",
          "give the services in the catalog the settings and credentials that they need");
    }
  }

  private void checkRepeatable(List<Integer> order) throws IOException {
    if (!options.freshProcesses
        && !oracle.haveEqualOutcomes(
            seedState, getReference(order).run(), execute(Schedule.ofReference(order)).run())) {
      throw new StateLeakException();
    }
  }

  private void runReference(List<Integer> order) throws IOException {
    RunResult result = execute(Schedule.ofReference(order));
    references.put(order, result);
    if (result.doubt() != null) {
      addDoubt(result.doubt());
    }
  }

  private RunResult getReference(List<Integer> order) {
    return Objects.requireNonNull(references.get(order));
  }

  private RunResult execute(Schedule schedule) throws IOException {
    return execute(schedule, false);
  }

  private RunResult execute(Schedule schedule, boolean captureStates) throws IOException {
    if (options.freshProcesses) {
      context.testbed().restartProcesses();
    }
    RunResult result = Scheduler.executeSchedule(context, schedule, captureStates);
    StepText.logRun(schedule, result);
    return result;
  }

  private Judgment judge(RunResult suspect) {
    Judgment judgment = oracle.judge(createExperiment(suspect));
    StepText.logJudgment(judgment);
    return judgment;
  }

  private Experiment createExperiment(RunResult suspect) {
    List<Run> runs = references.values().stream().map(RunResult::run).toList();
    return new Experiment(
        seedState,
        runs.subList(0, plan.actors().size()),
        runs.subList(plan.actors().size(), runs.size()),
        plan.issueOrder(),
        suspect.run(),
        options.patternUsages);
  }

  private void addDoubt(Verdict.Inconclusive doubt) {
    firstDoubt = firstDoubt == null ? doubt : firstDoubt;
  }

  /**
   * How to explore.
   *
   * @param recordedBuild whether this is the first proof, on the recorded build, as opposed to a
   *     rerun
   * @param freshProcesses whether every run gets processes that have served nothing
   */
  record Options(List<PatternUsage> patternUsages, boolean recordedBuild, boolean freshProcesses) {}

  /** Two equal runs on the same processes ended differently. */
  static final class StateLeakException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }
}
