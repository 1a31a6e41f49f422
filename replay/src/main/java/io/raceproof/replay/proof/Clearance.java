package io.raceproof.replay.proof;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.ScheduleSearch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The only source of an exploration's {@code refuted} and {@code benign} verdicts, on which {@code
 * fixed} rests too. Each needs all of this evidence, and is otherwise {@code inconclusive}:
 *
 * <ul>
 *   <li>No run and no judgment left a doubt, and no bound ended the search.
 *   <li>The processes still do at the end what they did at the start.
 *   <li>No run has a side effect more often than the serial orders.
 *   <li>No two commands can interleave inside their server.
 *   <li>Each actor succeeded, wrote the contested key and caused its effects, as in production.
 *   <li>If production showed an anomaly, one run has all that work together.
 *   <li>A read that was stale in production is stale in some run.
 *   <li>Idempotency keys that differed in production differ in some run.
 *   <li>The actors' checks do not select disjoint parts of the contested key.
 * </ul>
 *
 * <p>Not thread-safe.
 */
final class Clearance {
  private final RunContext context;
  private final Runner runner;
  private final ReferenceRuns references;
  private final Exploration.Options options;
  private final PathCoverage coverage;
  private final List<Run> runs = new ArrayList<>();
  private Verdict.@Nullable Inconclusive firstDoubt;
  private Verdict.@Nullable Benign benign;
  private @Nullable SideEffect surplusEffect;
  private @Nullable String foreignKey;
  private boolean coverageGap;
  private boolean truncated;

  Clearance(
      RunContext context, Runner runner, ReferenceRuns references, Exploration.Options options) {
    this.context = context;
    this.runner = runner;
    this.references = references;
    this.options = options;
    coverage = new PathCoverage(context.plan(), options.goal().rerunProof());
  }

  void addRun(Run run) {
    runs.add(run);
  }

  /** Checks the side effects of the feasible {@code result} of {@code schedule}. */
  void addSideEffects(Schedule schedule, RunResult result) throws IOException {
    if (surplusEffect != null
        || result.sideEffects().isEmpty()
        || context
            .plan()
            .declarations()
            .isDeclared(context.plan().contested().key(), ResourceDeclaration.Kind.BOOKKEEPING)) {
      return;
    }
    SurplusEffects serial =
        new SurplusEffects(
            references.listFullOrders(context.plan()).stream()
                .map(order -> references.getResult(order).sideEffects())
                .toList());
    List<SideEffect> surplus = serial.listSurplus(result.sideEffects());
    if (!surplus.isEmpty()) {
      // A library's thread may make a call of its own during any run.
      surplusEffect =
          serial.listSurplus(runner.execute(schedule).sideEffects()).stream()
              .filter(surplus::contains)
              .findFirst()
              .orElse(null);
    }
  }

  void addDoubt(Verdict.Inconclusive doubt) {
    firstDoubt = firstDoubt == null ? doubt : firstDoubt;
  }

  Optional<Verdict.Inconclusive> findDoubt() {
    return Optional.ofNullable(firstDoubt);
  }

  /** Notes that a bound ended a search with further actors, which is no doubt. */
  void markTruncated() {
    truncated = true;
  }

  void addBenignRun(String reason) {
    benign = new Verdict.Benign(reason);
  }

  /** Notes a harm whose conflict on {@code key} has a witness of its own. */
  void addForeignHarm(String key) {
    foreignKey = foreignKey == null ? key : foreignKey;
  }

  /**
   * Returns the verdict of a search that proved no harm in {@code scheduleCount} schedules. Throws
   * {@link StateLeakException} if the memory of warm processes may have hidden one.
   */
  Verdict decideVerdict(int scheduleCount) throws IOException {
    checkWorkRepeats();
    if (firstDoubt != null) {
      return firstDoubt;
    }
    if (surplusEffect != null) {
      return SurplusEffects.createDoubt(surplusEffect);
    }

    // A rerun's seed is known to show the harm.
    OverlappingCommands commands =
        new OverlappingCommands(
            context.seed(),
            options.recordedBuild()
                ? context.plan().recording().streamEvents().toList()
                : List.of());
    Optional<Verdict.Inconclusive> overlap =
        runs.stream().flatMap(run -> commands.findDoubt(run).stream()).findFirst();
    if (overlap.isPresent()) {
      return overlap.get();
    }
    Optional<Verdict.Inconclusive> gap = findCoverageGap();
    if (gap.isPresent()) {
      checkFreshProcesses();
      coverageGap = true;
      return gap.get().markLackingWork();
    }
    if (benign != null) {
      return benign;
    }
    return new Verdict.Refuted(
        foreignKey == null
            ? (truncated
                    ? "The first schedules of these %d actors did no harm (%d tried), but they have more"
                    : "No schedule of these %d actors did harm (%d tried)")
                .formatted(context.plan().actors().size(), scheduleCount)
            : "The only harm comes from the conflict on " + foreignKey + ", which is another race");
  }

  /** Whether the verdict is undecided only because the runs did not repeat the recorded work. */
  boolean hasOnlyCoverageGap() {
    return coverageGap;
  }

  /** A process that has remembered a refusal gives it in every later run, and these then agree. */
  private void checkWorkRepeats() throws IOException {
    Optional<List<Integer>> order = references.listFullOrders(context.plan()).stream().findFirst();
    if (options.reuse() == ProcessReuse.WARM
        && order.isPresent()
        && coverage.omitsWork(
            runner.execute(Schedule.ofReference(order.get())).run(),
            references.getResult(order.get()).run())) {
      throw new StateLeakException();
    }
  }

  private Optional<Verdict.Inconclusive> findCoverageGap() throws IOException {
    List<Run> evidence = new ArrayList<>(runs);
    if (options.recordedBuild() && coverage.findUnrepeatedWork(runs).isPresent()) {
      // A third request may have supplied the work, so that an actor has none on the common seed.
      for (int actor : context.plan().listActors()) {
        evidence.add(
            runner.execute(new Schedule(Schedule.Mode.FIDELITY, List.of(), List.of(actor))).run());
      }
    }
    return coverage.findUnrepeatedWork(evidence).or(this::findUntestedConflict);
  }

  private Optional<Verdict.Inconclusive> findUntestedConflict() {
    Optional<Verdict.Inconclusive> unrepeatedKeys =
        options.isFirstSearch() ? coverage.findUnrepeatedKeys(runs) : Optional.empty();
    if (unrepeatedKeys.isPresent()) {
      return unrepeatedKeys;
    }
    if (options.goal().explainsAnomaly()) {
      return coverage.findUnexplainedAnomaly(runs).or(() -> coverage.findDisjointChecks(runs));
    }
    return options.isFirstSearch() && context.plan().actors().size() == 2
        ? coverage.findUnexplainedStaleRead(runs)
        : Optional.empty();
  }

  /** An earlier job may have left the memory that stops an actor. */
  private void checkFreshProcesses() throws IOException {
    if (options.reuse() == ProcessReuse.WARM) {
      context.testbed().restartProcesses();
      Run cold =
          runner
              .execute(
                  ScheduleSearch.estimateProductionSchedule(context.plan(), context.counterparts()))
              .run();
      if (runs.stream().allMatch(warm -> coverage.omitsWork(warm, cold))) {
        throw new StateLeakException();
      }
    }
  }
}
