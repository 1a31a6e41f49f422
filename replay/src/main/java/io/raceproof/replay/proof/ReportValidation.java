package io.raceproof.replay.proof;

import io.raceproof.oracle.Judgment;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.stub.DivergentReplies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests a proof that would make a new report. Its stubs repeat the replies of production's order,
 * and may be wrong in a serial one. So the references and the harmful schedule run again with every
 * catalog service of the actors live, and the oracle must find the same proof in those runs. The
 * validation can only veto.
 *
 * @param race how {@code proof} was reproduced
 */
record ReportValidation(
    PlanExplorer explorer,
    ReaderSource readers,
    ProvenCauses provenCauses,
    ReproducedRace race,
    Proof proof,
    ProcessWarmUp warmUp) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportValidation.class);

  sealed interface Result permits Passed, Veto {}

  /** {@code race} has the widest plan that ran. */
  record Passed(ReproducedRace race) implements Result {}

  Result validateRace() {
    long startNanos = System.nanoTime();
    ReplayPlan whole = race.plan().withAllServices();
    Result result = findUnrunnableService(whole).orElseGet(() -> validateRunnableServices(whole));
    LOGGER.debug(
        "validation of {} with {} processes in {} ms: {}",
        whole.contested().key(),
        whole.liveSet().getOrigins().size(),
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        result instanceof Veto veto ? veto.reason() : "passed");
    return result;
  }

  private static Optional<Result> findUnrunnableService(ReplayPlan whole) {
    return whole.liveSet().listStubbedConflicts().stream()
        .findFirst()
        .map(
            command ->
                new Veto(
                    command.origin().service()
                        + " did not run, and may answer otherwise when the requests do not overlap; add it and its callers to services"));
  }

  /** A service that fails in the sandbox may stay a stub if it conflicts with no actor. */
  private Result validateRunnableServices(ReplayPlan whole) {
    try {
      return validatePlan(whole, race.reuse());
    } catch (SandboxException failure) {
      ReplayPlan conflicting = race.plan().withConflictingServices();
      try {
        return whole.liveSet().exceeds(conflicting.liveSet())
            ? validatePlan(conflicting, race.reuse())
            : createVeto(failure);
      } catch (SandboxException repeatedFailure) {
        return createVeto(repeatedFailure);
      }
    }
  }

  private static Veto createVeto(SandboxException failure) {
    Verdict.Inconclusive doubt = failure.toVerdict();
    // The reason for a missing operation names a recorded key, which a bundle must not keep.
    return new Veto(
        "the requests could not run with all of their services. "
            + (doubt.missingOperation() == null
                ? doubt.describeReason()
                : "One needs a value or a reply that the recording lacks"),
        doubt.missingOperation());
  }

  private Result validatePlan(ReplayPlan plan, ProcessReuse reuse) {
    if (!plan.liveSet().exceeds(race.plan().liveSet())) {
      return checkStubs(race);
    }
    try {
      return judgeRuns(
          PlanExplorer.startFromLimit(
              explorer.startPlan(plan, /* recordedBuild= */ true), race.limit()),
          reuse);
    } catch (LiveSetGrewException e) {
      return validatePlan(plan, reuse);
    } catch (StateLeakException e) {
      LOGGER.debug("an added service decides by its memory, so each run gets fresh processes");
      return validatePlan(plan, ProcessReuse.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Result judgeRuns(RunContext context, ProcessReuse reuse) throws IOException {
    if (context.plan().recording().hasBorrowedEvents()) {
      // The validation that lacked those events may have left a wrong value in a cache.
      context.testbed().restartProcesses();
    }
    Runner runner = new Runner(context, reuse);
    Schedule schedule =
        Schedule.ofStepOrder(
            race.result().operations().stream()
                .filter(step -> isOrderRelevant(step.event(), context.plan()))
                .toList(),
            race.schedule().actorOrder());
    Set<Origin> claimHolders = collectClaimHolders(context.plan());
    RunResult harmful =
        reuse == ProcessReuse.WARM
            ? warmUp.executeFirstRun(context, runner, schedule, claimHolders)
            : runner.execute(schedule);
    requireNoDoubt(harmful);
    ReproducedRace whole =
        new ReproducedRace(context.plan(), reuse, schedule, harmful, race.limit());
    ReferenceRuns references = new ReferenceRuns(runner);
    List<List<Integer>> orders =
        getCertificate().references().stream().map(Run::actorOrder).toList();
    for (List<Integer> order : orders) {
      requireNoDoubt(references.addRun(order, orders));
    }
    if (reuse == ProcessReuse.WARM) {
      checkMemory(context, runner, references, whole, claimHolders);
    }
    Judgment judgment = judgeHarmfulRun(context, references, whole);
    return harmful.feasible() && repeatsProof(judgment)
        ? checkStubs(whole)
        : new Veto("with all services of the requests running, " + describeJudgment(judgment));
  }

  /**
   * If every stub of the proof answered as its service does, the proof's trial has measured the
   * noise of its cells. Noise in an added service can only hide the proof from an oracle without
   * masks, so only that oracle's veto needs the repetitions.
   */
  private Judgment judgeHarmfulRun(
      RunContext context, ReferenceRuns references, ReproducedRace whole) throws IOException {
    TrialJudge judge =
        new TrialJudge(
            context, references, createOptions(whole), new OtherRaces(context.plan(), null));
    RunDecisions decisions = new RunDecisions(whole.plan());
    if (!hasGeneratedValues(whole, references)
        && decisions.areRepeated(race.result().run(), whole.result().run())
        && getCertificate().references().stream()
            .allMatch(
                run -> decisions.areRepeated(run, references.getResult(run.actorOrder()).run()))) {
      Judgment unmasked = judge.judgeUnmaskedRun(whole.schedule(), whole.result());
      if (repeatsProof(unmasked)) {
        return unmasked;
      }
    }
    return judge.judgeRun(whole.schedule(), whole.result()).judgment();
  }

  /**
   * Whether the harmful run leaves an entry that neither the proof's run nor a reference does, as
   * with a database's own times. Unmasked, each would be a difference to explain.
   */
  private boolean hasGeneratedValues(ReproducedRace whole, ReferenceRuns references) {
    Set<StoreState.Entry> known =
        Stream.concat(references.listRuns().stream(), Stream.of(race.result().run()))
            .flatMap(run -> run.finalState().entries().stream())
            .collect(Collectors.toSet());
    return whole.result().run().finalState().entries().stream()
        .anyMatch(entry -> !known.contains(entry) && !whole.plan().ignoresOrderOf(entry.key()));
  }

  private Certificate getCertificate() {
    return Objects.requireNonNull(proof.certificate());
  }

  /**
   * Whether a segment may end at {@code operation}. An added service may fill a cache, so that the
   * steps after a miss never occur, or change the turn at which a parallel branch makes its call.
   */
  private static boolean isOrderRelevant(Event operation, ReplayPlan plan) {
    return plan.isCounted(operation)
        && (operation.kind() == EventKind.CALL
            ? !plan.liveSet().isForwarded(operation)
            : !plan.accessesOnlyInertKeys(operation));
  }

  /** A process behind a stub that told the actors apart may have granted a claim in memory. */
  private Set<Origin> collectClaimHolders(ReplayPlan whole) {
    return new DivergentReplies(race.plan(), race.result())
        .collectOrigins().stream()
            .filter(whole.liveSet().getOrigins()::contains)
            .collect(Collectors.toSet());
  }

  /**
   * Throws {@link StateLeakException} if an added service decides by its memory of earlier runs. A
   * cache only saves reads, and only a fresh process grants a claim anew. If the serial orders
   * together make the added decisions of the harmful run, each has recurred already.
   */
  private void checkMemory(
      RunContext context,
      Runner runner,
      ReferenceRuns references,
      ReproducedRace whole,
      Set<Origin> claimHolders)
      throws IOException {
    RunDecisions decisions = new RunDecisions(whole.plan());
    Map<Schedule, RunResult> originals = new LinkedHashMap<>();
    for (List<Integer> order : references.listFullOrders(context.plan())) {
      originals.put(Schedule.ofReference(order), references.getResult(order));
    }
    if (claimHolders.isEmpty()) {
      List<Run> sliced = new ArrayList<>(getCertificate().references());
      sliced.add(race.result().run());
      if (decisions
          .collectAdded(originals.values().stream().map(RunResult::run).toList(), sliced)
          .equals(decisions.collectAdded(List.of(whole.result().run()), sliced))) {
        return;
      }
      originals.put(whole.schedule(), whole.result());
    }
    for (Map.Entry<Schedule, RunResult> original : originals.entrySet()) {
      if (!claimHolders.isEmpty()) {
        context.testbed().restartProcesses(claimHolders);
      }
      RunResult repetition = runner.execute(original.getKey());
      if (!decisions.areEqual(repetition.run(), original.getValue().run())) {
        throw runner.explainOmissions(original.getValue(), repetition);
      }
    }
  }

  private static void requireNoDoubt(RunResult result) {
    if (result.doubt() != null) {
      throw new SandboxException(result.doubt());
    }
  }

  /** The proof's probes have run the whole readers, so no repair is searched again. */
  private Exploration.Options createOptions(ReproducedRace whole) {
    return new Exploration.Options(
        keys -> readers.findReaders(keys.stream().map(this::createReaderQuery).toList()),
        new Exploration.Goal(null, /* explainsAnomaly= */ false, race.limit()),
        provenCauses,
        whole.reuse(),
        new Exploration.Variant(
            whole.schedule(), proof.diagnosis().resources(), Integer.MAX_VALUE));
  }

  /**
   * A refused request skips its later services, so keys such as sessions differ between the runs.
   * In a large fleet, more endpoints read such a key than one replay can run.
   */
  private Resource createReaderQuery(Resource key) {
    return key.store().equals(StartupCalls.STORE)
            || listPatterns(proof.diagnosis()).contains(KeyPattern.inferPattern(key.key()))
        ? key
        : new Resource(key.store(), key.key(), Resource.JOBS_SUFFICE_FIELD);
  }

  private boolean repeatsProof(Judgment judgment) {
    return judgment instanceof Judgment.Anomalous anomaly
        && !Collections.disjoint(
            anomaly.assessment().proofs(), Objects.requireNonNull(proof.assessment()).proofs())
        && !Collections.disjoint(
            listPatterns(anomaly.diagnosis()), listPatterns(proof.diagnosis()));
  }

  private static List<String> listPatterns(Diagnosis diagnosis) {
    return diagnosis.resources().stream().map(KeyPattern::inferPattern).toList();
  }

  /** A bundle keeps this text, so it has none of the recorded words that minimization replaces. */
  private static String describeJudgment(Judgment judgment) {
    return judgment instanceof Judgment.Harmless
        ? "the schedule ends like a serial order"
        : "the proof does not hold for the outcome";
  }

  private static Result checkStubs(ReproducedRace race) {
    return new DivergentReplies(race.plan(), race.result())
        .findRoute()
        .<Result>map(
            route ->
                new Veto(
                    route
                        + " gave the requests different replies, which may depend on their order; add its service to services or, if the call changes nothing, declare it a query under dependencies"))
        .orElseGet(() -> new Passed(race));
  }
}
