package io.raceproof.replay.proof;

import io.raceproof.checker.ProofChecker;
import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Actor;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.finding.StubbedCall;
import io.raceproof.protocol.http.W3cTraceIds;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.stores.api.GeneratedKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Describes a harmful experiment for a reader. */
final class ProofBuilder {
  private static final int MAX_STATE_KEY_COUNT = 12;

  private final RunContext context;
  private final Certificate certificate;
  private final Judgment.Anomalous harm;
  private final RunResult suspect;

  /**
   * {@code suspect} repeats {@code first}, with its state after each step. One of them is the
   * certificate's suspect run.
   */
  ProofBuilder(RunContext context, Judgment.Anomalous harm, RunResult first, RunResult suspect) {
    this.context = context;
    Run judged = harm.certificate().suspect();
    certificate =
        harm.certificate()
            .withRepetitions(List.of(judged.equals(suspect.run()) ? first.run() : suspect.run()));
    this.harm = harm;
    this.suspect = suspect;
  }

  Proof build() {
    Proof verified =
        ProofChecker.verifyClaims(
            context.plan().recording().listTraces(), addAssessment(describeClaims()));
    Assessment assessment = verified.assessment();
    for (ProofKind kind :
        assessment == null ? List.<ProofKind>of() : assessment.unverifiedProofs()) {
      LoggerFactory.getLogger(ProofBuilder.class)
          .warn(
              "the checker dropped the proof {} of {}: {}",
              kind,
              verified.listEndpoints(),
              ProofChecker.findClaimFailure(verified, kind).orElseThrow());
    }
    return verified;
  }

  /** Only the checker establishes that production showed the race. */
  private Proof describeClaims() {
    ReplayPlan plan = context.plan();
    boolean onlyIssueOrder = certificate.issueOrder().size() == plan.actors().size();
    List<Run> references =
        certificate.references().stream()
            .filter(
                run ->
                    onlyIssueOrder
                        ? run.actorOrder().equals(certificate.issueOrder())
                        : run.actorOrder().size() == plan.actors().size())
            .toList();
    List<String> keys = listDistinguishingKeys(references);
    return new Proof(
        harm.diagnosis(),
        harm.explanation(),
        certificate,
        Evidence.PREDICTED,
        plan.listActors().stream().map(this::describeActor).toList(),
        describeSchedule(),
        describeOutcome("Interleaved", suspect.run(), keys),
        references.stream()
            .map(
                run ->
                    describeOutcome(
                        run.actorOrder().stream()
                            .map(StepText::formatActor)
                            .collect(Collectors.joining(" then ")),
                        run,
                        keys))
            .toList(),
        plan.liveSet().getOrigins().stream().sorted(Comparator.comparing(Origin::service)).toList(),
        streamStubbedCalls(suspect.run())
            .map(
                step ->
                    new StubbedCall(
                        Events.describeRoute(step.event()),
                        step.execution() == RunStep.Execution.BORROWED))
            .distinct()
            .toList(),
        List.of(),
        List.of());
  }

  private Proof addAssessment(Proof proof) {
    Assessment facts = harm.assessment();
    return proof.withAssessment(
        new Assessment(
            facts.proofs(),
            facts.unwitnessedReason(),
            facts.score(),
            facts.likely(),
            createOutcomeKey(proof),
            facts.question()));
  }

  /** Returns the key that the proof would have. {@code suspect} needs no states for that. */
  OutcomeKey createOutcomeKey() {
    return createOutcomeKey(describeClaims());
  }

  private OutcomeKey createOutcomeKey(Proof proof) {
    OutcomeKey key = harm.assessment().outcomeKey();
    // Production uses too many words in such keys for them to be kinds of data.
    return (context.plan().unboundedPatterns() ? key.withoutKeyTargets() : key)
        .withEndpoints(
            proof.listOutcomeEndpoints(
                context.plan().listActors().stream().map(actor -> getRoot(actor).site()).toList()));
  }

  private Event getRoot(int actor) {
    ActorSet actors = context.plan().actors();
    return actors.roots().get(actors instanceof ActorSet.Branches ? 0 : actor);
  }

  private Actor describeActor(int actor) {
    boolean branch = context.plan().actors() instanceof ActorSet.Branches;
    Event root = getRoot(actor);
    return new Actor(
        StepText.formatActor(actor),
        root.origin().service(),
        (branch ? "a branch of " : "") + StepText.describeOperation(root),
        root.position().traceId(),
        // A tracer in the root's own process starts a trace that only later entries receive.
        context.plan().recording().getTrace(root.position().traceId()).events().stream()
            .flatMap(event -> W3cTraceIds.findId(event).stream())
            .findFirst()
            .orElse(null));
  }

  /** Lists the marked steps, and the other commands on the affected keys. */
  private List<ScheduleStep> describeSchedule() {
    List<RunStep> steps = suspect.run().steps();
    List<ScheduleStep> schedule = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      RunStep step = steps.get(index);
      boolean relevant =
          certificate.marks().containsKey(index)
              || (step.event().kind() == EventKind.COMMAND
                  && (Events.isPublish(step.event())
                      // A SQL write inside a transaction has no access until its commit.
                      || (step.event().operation().protocol().isDatabase()
                          && step.event().accesses().isEmpty())
                      || steps.stream()
                          .anyMatch(
                              other ->
                                  other.actorIndex() != step.actorIndex()
                                      && Events.conflict(step.event(), other.event()))));
      if (relevant && step.actorIndex() != RunStep.SHARED_ACTOR) {
        schedule.add(
            new ScheduleStep(
                step.actorIndex(),
                step.stepKey(),
                step.event().site(),
                StepText.describeOperation(step.event()),
                StepText.describeResult(step.event()),
                certificate.marks().getOrDefault(index, ScheduleStep.Mark.NONE),
                suspect.statesAfterSteps().isEmpty()
                    ? List.of()
                    : describeState(suspect.statesAfterSteps().get(index), listStoredResources())));
      }
    }
    return schedule;
  }

  private List<String> listDistinguishingKeys(List<Run> references) {
    StoreState actual = suspect.run().finalState();
    Set<String> namedKeys =
        certificate.differences().stream()
            .map(Certificate.Difference::name)
            .collect(Collectors.toSet());
    Stream<String> differing =
        references.stream()
            .map(Run::finalState)
            .flatMap(
                expected ->
                    Stream.concat(expected.entries().stream(), actual.entries().stream())
                        .map(StoreState.Entry::key)
                        .filter(key -> !expected.findValue(key).equals(actual.findValue(key))))
            .map(Resource::key);
    return Stream.concat(
            listStoredResources().stream(),
            differing.filter(namedKeys::contains).map(GeneratedKeys::maskText))
        .distinct()
        .limit(MAX_STATE_KEY_COUNT)
        .toList();
  }

  /** Returns the affected keys that have a value at some point, which a SQL predicate never has. */
  private List<String> listStoredResources() {
    Set<String> storedKeys =
        Stream.concat(
                suspect.statesAfterSteps().stream(),
                certificate.references().stream().map(Run::finalState))
            .flatMap(state -> state.entries().stream())
            .map(entry -> entry.key().key())
            .collect(Collectors.toSet());
    return harm.diagnosis().resources().stream()
        .filter(storedKeys::contains)
        .map(GeneratedKeys::maskText)
        .distinct()
        .toList();
  }

  private Outcome describeOutcome(String name, Run run, List<String> keys) {
    return new Outcome(
        name,
        describeState(run.finalState(), keys),
        describeEffects(run),
        run.steps().stream()
            .filter(
                step ->
                    step.execution() == RunStep.Execution.INJECTED
                        && !step.event().operation().response().isEmpty())
            .sorted(Comparator.comparingInt(RunStep::actorIndex))
            .map(
                step ->
                    StepText.formatActor(step.actorIndex())
                        + ": "
                        + StepText.describeResult(step.event()))
            .toList());
  }

  private List<String> describeEffects(Run run) {
    Set<String> idempotencyKeys = new HashSet<>();
    return OutsideCall.listAll(run, context.plan().declarations(), /* acceptsTimeouts= */ false)
        .stream()
        .filter(call -> call.effect() != null)
        .map(
            call ->
                StepText.describeOperation(call.getEvent())
                    + (call.findIdempotencyKey().map(idempotencyKeys::add).orElse(true)
                        ? ""
                        : " (repeats an idempotency key, so it counts once)"))
        .toList();
  }

  private static List<Outcome.StoreValue> describeState(StoreState state, List<String> keys) {
    return keys.stream()
        .map(
            key ->
                new Outcome.StoreValue(
                    key,
                    state.entries().stream()
                        .filter(entry -> GeneratedKeys.maskText(entry.key().key()).equals(key))
                        .map(
                            entry ->
                                StepText.abbreviateText(DisplayText.describeValue(entry.value())))
                        .reduce((first, second) -> first + " and " + second)
                        .orElse(null)))
        .toList();
  }

  private static Stream<RunStep> streamStubbedCalls(Run run) {
    return run.steps().stream()
        .filter(
            step ->
                step.event().kind() == EventKind.CALL
                    && step.execution() != RunStep.Execution.LIVE);
  }
}
