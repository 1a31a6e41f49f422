package io.raceproof.replay.experiment;

import com.github.luben.zstd.Zstd;
import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.oracle.experiment.TrialRecord;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.PathProbe;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.SerialOrders;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs experiments on one plan, each at most once. Not thread-safe. */
public final class SandboxLaboratory implements Laboratory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SandboxLaboratory.class);

  private static final int MAX_CACHE_RESTART_COUNT = 4;

  private final RunContext context;
  private final ReaderSource readerSource;
  private final boolean statefulProcesses;
  private final List<String> unrepairedKeys;
  private final ProbeRunner probes;
  private final SubjectRunner subjects;
  private final ProbePaths probePaths = new ProbePaths();
  private final Map<Resource, String> patterns = new LinkedHashMap<>();
  private final Map<Experiment, Optional<Run>> runs = new LinkedHashMap<>();
  private final Map<Resource, List<Reader>> readers = new LinkedHashMap<>();
  private final List<List<Integer>> serialOrders = new ArrayList<>();

  /** For each final state, the first subject that has left it. */
  private final Map<StoreState, Subject> subjectsByState = new HashMap<>();

  private final Set<Resource> changedKeys = new HashSet<>();
  private @Nullable List<String> pathParameters;
  private int cacheRestartCount;

  /**
   * With {@code statefulProcesses}, a run that leaves its original path is repeated on fresh ones.
   *
   * @param unrepairedKeys see {@link #isKnownUnrepaired}; keys of the same patterns count too
   */
  public SandboxLaboratory(
      RunContext context,
      ReaderSource readerSource,
      boolean statefulProcesses,
      List<String> unrepairedKeys) {
    this.unrepairedKeys = unrepairedKeys;
    this.statefulProcesses = statefulProcesses;
    this.context = context;
    this.readerSource = readerSource;
    probes = new ProbeRunner(context);
    subjects = new SubjectRunner(context, probes);
  }

  public void addSerialRun(RunResult result) {
    serialOrders.add(result.run().actorOrder());
    addRun(new Subject.Serial(result.run().actorOrder()), result);
  }

  private void addRun(Subject subject, RunResult result) {
    Run run = result.run();
    runs.put(Experiment.of(subject), Optional.of(run));
    subjectsByState.putIfAbsent(run.finalState(), subject);
    subjects.addOriginal(subject, result);
    probePaths.addActors(run);
    run.steps().stream()
        .flatMap(step -> step.event().accesses().stream())
        .filter(access -> access.type().isWrite())
        .forEach(access -> changedKeys.add(access.resource().withoutField()));
  }

  public Subject.Suspect addSuspect(Schedule schedule, RunResult result) {
    Subject.Suspect subject = subjects.addSuspect(schedule, result);
    addRun(subject, result);
    return subject;
  }

  @Override
  public Set<Branch> findBranches(Experiment experiment) {
    return subjects.findBranches(experiment).orElse(Set.of());
  }

  @Override
  public Optional<Run> runExperiment(Experiment experiment) {
    Optional<Run> run = runs.get(experiment);
    if (run == null) {
      Experiment equivalent = selectEquivalent(experiment);
      run = equivalent.equals(experiment) ? tryExperiment(experiment) : runExperiment(equivalent);
      runs.put(experiment, run);
    }
    return run;
  }

  /** A probe sees only the state that its subject leaves, which several subjects may share. */
  private Experiment selectEquivalent(Experiment experiment) {
    boolean probesFinalState =
        !experiment.probes().isEmpty()
            && !statefulProcesses
            && SubjectRunner.hasActors(experiment.subject())
            && (experiment.seedEdits().isEmpty() || experiment.shiftsSequences());
    return findOriginal(experiment.subject())
        .filter(original -> probesFinalState)
        .map(original -> subjectsByState.get(original.finalState()))
        .map(experiment::withSubject)
        .orElse(experiment);
  }

  private Optional<Run> tryExperiment(Experiment experiment) {
    try {
      Run run = performWithRetry(experiment);
      if (isAnsweredFromMemory(experiment, run) && cacheRestartCount++ < MAX_CACHE_RESTART_COUNT) {
        context.testbed().restartProcessesWithSpares();
        run = performWithRetry(experiment);
      }
      return Optional.of(run);
    } catch (SandboxException | UnansweredProbeException | LiveSetGrewException | IOException e) {
      // A store may refuse an edit, as when it violates a constraint.
      LOGGER.debug("{} failed: {}", experiment, e.toString());
      return Optional.empty();
    }
  }

  /** A probe may end early while its process opens the first connection to a store. */
  private Run performWithRetry(Experiment experiment) throws IOException {
    try {
      return performExperiment(experiment);
    } catch (UnansweredProbeException e) {
      LOGGER.debug("Repeating {}: {}", experiment, e.getMessage());
      return performExperiment(experiment);
    }
  }

  @Override
  public List<Reader> findReaders(Resource key) {
    return readers.computeIfAbsent(
        key,
        unused -> {
          List<Trace> traces = readerSource.findReaders(List.of(key));
          probes.addReaders(traces);
          return ReaderPaths.selectDistinct(
                  context.plan().ignoresOrderOf(key)
                      ? traces.stream()
                          .filter(trace -> !ReaderPaths.onlyCounts(trace, key))
                          .toList()
                      : traces)
              .stream()
              .flatMap(
                  trace ->
                      trace
                          .findRootEntry()
                          .map(
                              root ->
                                  new Reader(
                                      trace,
                                      root.operation().protocol() == Protocol.JOB
                                          ? probes.findJobPeriod(root).orElse(null)
                                          : null))
                          .stream())
              .toList();
        });
  }

  /** A probe runs the code of every key that the actors change, unless that key is inert. */
  @Override
  public boolean stubsAccesses(Reader reader, Resource key) {
    if (!context.plan().ignoresOrderOf(key)) {
      return false;
    }
    Predicate<Event> accessesKey =
        event ->
            event.accesses().stream()
                .anyMatch(
                    access ->
                        StoreDrivers.getPattern(access.resource())
                            .equals(StoreDrivers.getPattern(key)));
    return reader.trace().events().stream().anyMatch(accessesKey)
        && probes
            .listLiveEvents(new Probe(reader.trace().traceId(), Map.of()), changedKeys)
            .stream()
            .noneMatch(accessesKey);
  }

  @Override
  public boolean isKnownUnrepaired(Resource key) {
    return unrepairedKeys.stream()
        .map(name -> StoreDrivers.getPattern(new Resource(key.store(), name, "")))
        .anyMatch(getPattern(key.withoutField())::equals);
  }

  @Override
  public boolean hasBatchLimit(Event command) {
    return StoreDrivers.findStoreDriver(command.operation().protocol())
        .filter(driver -> driver.hasBatchLimit(command))
        .isPresent();
  }

  @Override
  public List<String> findPathParameters() {
    if (pathParameters == null) {
      try {
        pathParameters = PathProbe.findParameters(context);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return pathParameters;
  }

  @Override
  public boolean hasWatchedCallee(Event call) {
    return context.plan().liveSet().hasRecordedCallee(call);
  }

  @Override
  public String getPattern(Resource key) {
    return patterns.computeIfAbsent(key, StoreDrivers::getPattern);
  }

  /** Logs the trial as one line of compressed JSON, from which the recorded corpus is made. */
  public void logTrial(Trial trial, Declarations declarations, String verdict) {
    if (LOGGER.isTraceEnabled()) {
      readers.keySet().forEach(this::getPattern);
      TrialRecord record =
          new TrialRecord(
              trial,
              declarations,
              runs.entrySet().stream()
                  .map(
                      run ->
                          new TrialRecord.Result(
                              run.getKey(),
                              run.getValue().orElse(null),
                              subjects.findBranches(run.getKey()).orElse(null)))
                  .toList(),
              patterns.entrySet().stream()
                  .map(
                      key ->
                          new TrialRecord.KeyFacts(
                              key.getKey(), key.getValue(), readers.get(key.getKey())))
                  .toList(),
              Objects.requireNonNullElse(pathParameters, List.of()),
              verdict);
      LOGGER.trace(
          // The log's redaction would mask text between slashes as a secret path segment.
          "trial {}",
          Base64.getUrlEncoder().encodeToString(Zstd.compress(Json.encodeValue(record))));
    }
  }

  /**
   * Whether a read-only probe no longer reads an edited key that it read in an earlier experiment.
   */
  private boolean isAnsweredFromMemory(Experiment experiment, Run run) {
    Predicate<Run> readsEdit =
        each ->
            each.streamEvents()
                .flatMap(event -> event.accesses().stream())
                .anyMatch(
                    access ->
                        experiment.finalEdits().stream()
                            .anyMatch(edit -> edit.key().overlaps(access.resource())));
    return !experiment.probes().isEmpty()
        && !readsEdit.test(run)
        && run.steps().stream()
            .anyMatch(
                step ->
                    step.execution() == RunStep.Execution.INJECTED
                        && Messages.hasSafeMethod(step.event()))
        && runs.entrySet().stream()
            .anyMatch(
                earlier ->
                    earlier.getKey().subject().equals(experiment.subject())
                        && earlier.getKey().probes().equals(experiment.probes())
                        && earlier.getValue().filter(readsEdit).isPresent());
  }

  private Run performExperiment(Experiment experiment) throws IOException {
    for (Probe probe : experiment.probes()) {
      probes.startProcesses(probe, changedKeys);
      var unused = probes.findExampleSeed(probe.traceId());
    }
    Optional<Run> original = findOriginal(experiment.subject());
    if (experiment.probes().isEmpty()) {
      Optional<Run> prefix = findPrefixRun(experiment);
      return prefix.isPresent() ? prefix.get() : runSubject(experiment);
    }
    // A probe that changed nothing leaves the state ready for the next one.
    if (experiment.withoutProbes().equals(Experiment.of(experiment.subject()))
        && original.isPresent()
        && original.get().finalState().equals(context.stores().snapshotState())) {
      return runProbes(experiment, original.get());
    }
    if (statefulProcesses || experiment.probes().size() > 1) {
      return runProbes(experiment, runSubject(experiment));
    }
    Probe probe = experiment.probes().get(0);
    Optional<Run> restored = subjects.restoreState(experiment);
    if (restored.isPresent()) {
      Optional<Run> probed = tryProbes(experiment, restored.get());
      if (probePaths.isTrusted(probe, probed, listRequiredEvents(probe))) {
        return probed.orElseThrow(SandboxLaboratory::createProbeFailure);
      }
    }
    Run run = runSubject(experiment);
    subjects.saveState(experiment, run);
    Optional<Run> probed = tryProbes(experiment, run);
    if (SubjectRunner.hasActors(experiment.subject())) {
      probePaths.addRun(probe, probed);
    }
    return probed.orElseThrow(SandboxLaboratory::createProbeFailure);
  }

  /** Whether a probe fills an inert cache or renews a rate limit depends on the stores alone. */
  private List<Event> listRequiredEvents(Probe probe) {
    return probes.listLiveEvents(probe, changedKeys).stream()
        .filter(event -> !context.plan().liveSet().getInertKeys().followsCacheMiss(event))
        .filter(event -> !context.plan().accessesOnlyInertKeys(event))
        .toList();
  }

  private static SandboxException createProbeFailure() {
    return new SandboxException("The recording cannot serve the probe", "");
  }

  private Optional<Run> findOriginal(Subject subject) {
    return runs.getOrDefault(Experiment.of(subject), Optional.empty());
  }

  /**
   * The oracle measures the noise of all serial orders together, apart from the solo runs. So the
   * run of a longer order is needed anyway.
   */
  private Optional<Run> findPrefixRun(Experiment experiment) {
    if (experiment.subject() instanceof Subject.Serial serial
        && serial.actorOrder().size() > 1
        && experiment.perturbation() == Perturbation.ALL
        && subjects.findPrefixRun(experiment).isEmpty()) {
      var unused =
          SerialOrders.findExtension(serial.actorOrder(), serialOrders)
              .flatMap(order -> runExperiment(experiment.withSubject(new Subject.Serial(order))));
    }
    return subjects.findPrefixRun(experiment).filter(run -> !isDivertedByMemory(experiment, run));
  }

  private Run runSubject(Experiment experiment) throws IOException {
    if (statefulProcesses
        && findOriginal(experiment.subject()).isEmpty()
        && experiment.subject() instanceof Subject.Counterfactual) {
      // No earlier run would show that this one has left its path.
      context.testbed().restartProcessesWithSpares();
    }
    Run run = subjects.runSubject(experiment);
    if (!isDivertedByMemory(experiment, run)) {
      return run;
    }
    context.testbed().restartProcessesWithSpares();
    return subjects.runSubject(experiment);
  }

  private boolean isDivertedByMemory(Experiment experiment, Run run) {
    return statefulProcesses
        && (experiment.seedEdits().isEmpty() || experiment.shiftsSequences())
        && findOriginal(experiment.subject())
            .filter(
                original -> !ProbePaths.listStepKeys(run).equals(ProbePaths.listStepKeys(original)))
            .isPresent();
  }

  private Optional<Run> tryProbes(Experiment experiment, Run subjectRun) {
    try {
      return Optional.of(runProbes(experiment, subjectRun));
    } catch (SandboxException | LiveSetGrewException | IOException e) {
      LOGGER.debug("the probes of {} failed: {}", experiment, e.toString());
      return Optional.empty();
    }
  }

  /** Applies the final edits and runs the probes. The stores must hold the state after the run. */
  private Run runProbes(Experiment experiment, Run subjectRun) throws IOException {
    Substitution newIds =
        alignGeneratedIds(
            findOriginal(experiment.subject()).orElse(subjectRun).finalState(),
            subjectRun.finalState());
    subjects.applyEdits(experiment.finalEdits(), newIds);
    Run run = subjectRun;
    Set<Long> probedTraceIds = new HashSet<>();
    for (Probe probe : experiment.probes()) {
      Map<String, String> substitutions = new HashMap<>(probe.substitutions());
      substitutions.replaceAll((text, replacement) -> newIds.applyTo(replacement));
      run =
          probes.runProbe(
              new Probe(probe.traceId(), substitutions, probe.delay()),
              /* repeated= */ !probedTraceIds.add(probe.traceId()),
              changedKeys,
              subjects.getSeed(experiment.subject()),
              experiment.perturbation());
    }
    return run;
  }

  /**
   * The oracle names rows by the ids of the run that it saw, and a database generates new ones in
   * each run.
   */
  private static Substitution alignGeneratedIds(StoreState original, StoreState repeated) {
    List<String> oldKeys = listKeysMissingIn(original, repeated);
    List<String> newKeys = listKeysMissingIn(repeated, original);
    Map<String, String> ids = new HashMap<>();
    for (int index = 0; index < oldKeys.size() && oldKeys.size() == newKeys.size(); index++) {
      Tokens.alignTexts(oldKeys.get(index), newKeys.get(index)).stream()
          .filter(Tokens.Pair::differs)
          .forEach(pair -> ids.put(pair.first(), pair.second()));
    }
    return new Substitution(ids);
  }

  private static List<String> listKeysMissingIn(StoreState state, StoreState other) {
    return state.entries().stream()
        .map(StoreState.Entry::key)
        .filter(key -> other.findValue(key).isEmpty())
        .map(Resource::key)
        .toList();
  }
}
