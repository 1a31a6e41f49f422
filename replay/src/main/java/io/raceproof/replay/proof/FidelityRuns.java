package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.fidelity.Divergence;
import io.raceproof.replay.fidelity.Fidelity;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs each actor of one plan against the values that it read in production, once. A check throws
 * {@link SandboxException} or {@link StateLeakException} if the recorded build behaves otherwise
 * than it did there. Not thread-safe.
 */
final class FidelityRuns {
  private final RunContext context;
  private final ReplayPlan plan;
  private final Runner runner;
  private final List<Run> runsByActor = new ArrayList<>();

  FidelityRuns(RunContext context, Runner runner) {
    this.context = context;
    this.runner = runner;
    plan = context.plan();
  }

  /** Checks that the harm of {@code suspect} is one of production's services. */
  void checkHarm(Run suspect) throws IOException {
    Optional<Divergence> divergence =
        createFidelity().findHarmfulDivergence(suspect).or(() -> findMissingWrite(suspect));
    if (divergence.isPresent()) {
      throw explainDivergence(divergence.get());
    }
  }

  /** Checks that {@code runs}, which did no harm, say something of production's services. */
  void checkClearance(List<Run> runs) throws IOException {
    Fidelity fidelity = createFidelity();
    Optional<Divergence> divergence =
        runs.stream().flatMap(run -> fidelity.findDivergence(run).stream()).findFirst();
    if (divergence.isPresent()) {
      throw explainDivergence(divergence.get());
    }
  }

  private Fidelity createFidelity() throws IOException {
    boolean branches = plan.actors() instanceof ActorSet.Branches;
    for (int actor = runsByActor.size(); actor < plan.actors().size(); actor++) {
      List<Integer> order = branches ? plan.listActors() : List.of(actor);
      runsByActor.add(branches && actor > 0 ? runsByActor.get(0) : obtainRun(order));
    }
    return new Fidelity(plan, context.counterparts(), runsByActor);
  }

  /** A reference in which each command got its recorded result needs no values restored. */
  private Run obtainRun(List<Integer> order) throws IOException {
    Optional<RunResult> reference =
        runner
            .getHistory()
            .findReference(order)
            .filter(result -> result.doubt() == null)
            .filter(result -> result.operations().stream().allMatch(this::hasRecordedResult));
    return reference.isPresent()
        ? reference.get().run()
        : runner.execute(new Schedule(Schedule.Mode.FIDELITY, List.of(), order)).run();
  }

  private boolean hasRecordedResult(RunStep step) {
    Operation actual = step.event().operation();
    return step.event().kind() != EventKind.COMMAND
        || context
            .counterparts()
            .findRecorded(step.stepKey())
            .map(Event::operation)
            .filter(
                recorded ->
                    recorded.completion() == actual.completion()
                        && recorded.response().equals(actual.response()))
            .isPresent();
  }

  /** Some run must make each recorded write, even one that follows a result that differs. */
  private Optional<Divergence> findMissingWrite(Run suspect) {
    Set<Long> rootTraceIds =
        plan.actors().roots().stream()
            .map(root -> root.position().traceId())
            .collect(Collectors.toSet());
    List<RunStep> steps =
        Stream.concat(runsByActor.stream(), Stream.of(suspect))
            .flatMap(run -> run.steps().stream())
            .toList();
    Set<String> performedKeys = steps.stream().map(RunStep::stepKey).collect(Collectors.toSet());
    return plan.listActors().stream()
        .flatMap(actor -> plan.eventsByActor().get(actor).stream())
        .filter(
            event -> {
              String stepKey = context.counterparts().getStepKey(event);
              return event.kind() == EventKind.COMMAND
                  && event.accesses().stream().anyMatch(this::mustBeRepeated)
                  && stepKey.endsWith("#0")
                  && rootTraceIds.contains(event.position().traceId())
                  && !performedKeys.contains(stepKey)
                  && steps.stream()
                      .noneMatch(step -> StoreDrivers.isMergedBatch(step.event(), event));
            })
        .map(write -> new Divergence(Divergence.Kind.MISSING_OPERATION, write))
        .findFirst();
  }

  /**
   * Whether a request adds to a metric or a log can depend on sampling, or on a count in memory.
   */
  private boolean mustBeRepeated(Access access) {
    return access.type().isWrite()
        && (access.resource().overlaps(plan.contested())
            || (access.type() != AccessType.INCREMENT && access.type() != AccessType.APPEND));
  }

  private RuntimeException explainDivergence(Divergence divergence) {
    Event event = divergence.event();
    String service = event.origin().service();
    String operation = StepText.describeOperation(event);
    String subject = "In the sandbox, " + service;
    String settings = "give services." + service + " the settings that it has in production";
    return switch (divergence.kind()) {
      case MISSING_OPERATION ->
          runner.explainDivergence(
              subject + " does not repeat its recorded " + operation, settings);
      case SURPLUS_OPERATION ->
          runner.explainDivergence(
              subject
                  + " writes or causes an effect in "
                  + event.site().endpoint()
                  + ", which it did not in production after reading the same values",
              settings
                  + "; if its instances have different roles, give each role its own service name");
      case CHANGED_NUMBER ->
          runner.explainDivergence(
              subject + " sends another number than in its recorded " + operation, settings);
      case OMITTED_REQUEST ->
          new SandboxException(
              operation
                  + " finds what another request of its workflow wrote, and that request is not replayed",
              "wait for an occurrence in which production shows the harm");
      case SHARED_IDENTITY ->
          new SandboxException(
              "In the sandbox, two processes send the same value in "
                  + operation
                  + ", where each had its own in production",
              "make services."
                  + service
                  + ".command a script that gives each process its own name or number");
    };
  }
}
