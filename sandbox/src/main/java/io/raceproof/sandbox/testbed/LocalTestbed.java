package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.gate.RandomDraw;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.sandbox.build.BuildSelector;
import io.raceproof.sandbox.quiescence.QuiescenceDetector;
import io.raceproof.sandbox.router.EventLoop;
import io.raceproof.sandbox.router.Router;
import io.raceproof.sandbox.testbed.ServiceProcess.State;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The {@link Testbed} of a sandbox's host JVM: services are its child processes. It lives until the
 * JVM exits, and is confined to the thread that created it.
 */
public final class LocalTestbed implements Testbed {
  private static final Duration STORE_CLOCK_SHIFT = Duration.ofSeconds(1);

  /** Each step reads the state of every thread of the host, also of an idle one. */
  private static final long IDLE_THREAD_SECONDS = 2;

  private final ServiceDirectory directory;
  private final WaitTable waits = new WaitTable();
  private final BuildSelector builds;
  private final ProcessPool pool;
  private final Startup startup;
  private final StartupReplies startupReplies;

  /** The ports on which the catalog's services without a {@code port} turned out to listen. */
  private final Map<String, List<Integer>> detectedPorts = new HashMap<>();

  /** The run's commands, polls and deliveries by gate id. Each is translated only once. */
  private final Map<Long, Gate> operationGates = new HashMap<>();

  private final HttpTraffic traffic;
  private final Router router;
  private final Stepper stepper;
  private Set<Origin> origins = Set.of();
  private long runCount;
  private final StoreSet stores;
  private volatile RunState run;

  private Consumer<Event> eventListener = event -> {};
  private Consumer<Comparison> comparisonListener = comparison -> {};
  private Runnable yieldAction = () -> {};
  private Map<Long, Duration> clockOffsets = Map.of();
  private Map<Long, RandomDraw> randomDraws = Map.of();

  public LocalTestbed(
      TestbedSettings settings, StoreSet stores, ReaderSource startupCalls, BuildSelector builds)
      throws IOException {

    this.stores = stores;
    run = new RunState(List.of(), Perturbation.NONE, waits::allocateGateId, stores);
    EventLoop loop =
        new EventLoop(
            new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                task -> new Thread(task, "sandbox-io")));
    QuiescenceDetector detector = new QuiescenceDetector();
    this.builds = builds;
    pool = new ProcessPool(settings, builds);
    directory = new ServiceDirectory(settings.catalog());
    startupReplies = new StartupReplies(startupCalls);
    startup = new Startup(pool, waits, directory, startupReplies);
    traffic = new HttpTraffic(startup, loop, () -> run);
    router = new Router(stores, traffic, loop, Path.of(settings.scratchDirectory()));
    stepper = new Stepper(detector, pool, stores, waits, () -> run);
    pool.setGatePort(
        loop.startServer(new AgentListener(detector, pool, waits, startup, router, () -> run)));
  }

  public Router getRouter() {
    return router;
  }

  public StartupReplies getStartupReplies() {
    return startupReplies;
  }

  /**
   * Ends the processes of {@code services} whose start-up calls have newer replies, and returns
   * whether there were any.
   */
  public boolean discardOutdatedProcesses(Set<String> services) {
    List<String> outdated = services.stream().filter(startupReplies::refreshRecording).toList();
    outdated.forEach(pool.getStartFailures()::removeFailure);
    pool.listProcesses(process -> outdated.contains(process.getService()))
        .forEach(ServiceProcess::kill);
    return !outdated.isEmpty();
  }

  /**
   * Ends the processes of {@code services}, and forgets what those have shown about their builds.
   * Throws if one has opened a database, which may then have that build's schema and rows.
   */
  public void discardBuilds(Set<String> services) {
    for (String service : services) {
      if (pool.hasOpenedDatabase(service)) {
        throw new SandboxException(
            "the previous build of " + service + " may have migrated a private database",
            "start a new sandbox");
      }
    }
    // Ending the open run of a failed job must not start the previous builds again.
    origins = Set.of();
    endRun();
    for (String service : services) {
      pool.discardService(service);
      builds.forgetService(service);
      waits.forgetJobPeriods(service);
      detectedPorts.remove(service);
    }
  }

  /** Returns the number of runs begun so far. */
  public long countRuns() {
    return runCount;
  }

  public ProcessPool getProcessPool() {
    return pool;
  }

  /** Starts a fresh process of {@code service} and describes it. */
  public ServiceCheck checkService(String service) {
    Origin origin = new Origin(0, service, "", "");
    try {
      startProcesses(Set.of(origin));
      restartProcesses();
      pool.getProcess(origin).requireWorkingHooks();
      pool.getProcess(origin).requireStartedStores();
      requireEntryPoint(pool.getProcess(origin));
    } catch (SandboxException e) {
      return ServiceCheck.ofFailure(service, e);
    }
    ServiceProcess process = pool.getProcess(origin);
    return new ServiceCheck(
        service,
        true,
        "",
        getBuildDigest(origin),
        process.listPorts(),
        process.getUptime(),
        process.listUnansweredCalls());
  }

  private void requireEntryPoint(ServiceProcess process) {
    Integer port = process.getEntry().port();
    String entry = "`services." + process.getService() + "`";
    if (port != null && !process.listPorts().contains(port) && !process.listPorts().contains(0)) {
      throw process.createFailure(
          "listens on " + process.listPorts() + ", not on port " + port,
          "correct the `port` of " + entry);
    }
    if (process.listPorts().isEmpty()
        && waits.listWaits(wait -> wait.process().equals(process)).isEmpty()) {
      throw process.createFailure(
          "listens on no port, polls no queue and schedules no job",
          "check the command and `env` of " + entry);
    }
  }

  @Override
  public boolean canStartService(String service) {
    return directory.catalog().containsKey(service);
  }

  @Override
  public Map<String, String> listSettings(String service) {
    ServiceEntry entry = directory.catalog().get(service);
    return entry == null ? Map.of() : ServiceSettings.listSettings(entry);
  }

  @Override
  public void overrideSettings(Map<Origin, Map<String, String>> settingsByOrigin) {
    endRun();
    pool.overrideSettings(settingsByOrigin);
  }

  @Override
  public void setClockOffsets(Map<Long, Duration> offsetsByTrace) {
    clockOffsets = Map.copyOf(offsetsByTrace);
  }

  @Override
  public void setRandomDraws(Map<Long, RandomDraw> drawsByTrace) {
    randomDraws = Map.copyOf(drawsByTrace);
  }

  @Override
  public Optional<String> findService(String target) {
    return directory
        .findCertainService(target)
        .or(
            () ->
                directory.findByDetectedPort(
                    target, service -> detectedPorts.computeIfAbsent(service, this::detectPorts)));
  }

  private List<Integer> detectPorts(String service) {
    try {
      ServiceProcess process = pool.obtainProcess(service);
      awaitStartingProcesses();
      return process.listPorts();
    } catch (SandboxException e) {
      SandboxLog.printLine("host", e);
      return List.of();
    }
  }

  @Override
  public void startProcesses(Set<Origin> requiredOrigins) {
    endRun();
    origins = Set.copyOf(requiredOrigins);
    do {
      startMissingProcesses();
    } while (builds.reviseSelections());
  }

  @Override
  public void preferFreshProcesses(Set<Origin> requiredOrigins) {
    if (pool.needsLaunch(requiredOrigins)
        && MachineLoad.countIdleCores() >= requiredOrigins.size()) {
      pool.listProcesses(process -> process.getState() == State.USED).stream()
          .filter(
              process ->
                  requiredOrigins.stream()
                      .map(Origin::service)
                      .anyMatch(process.getService()::equals))
          .forEach(ServiceProcess::kill);
    }
  }

  @Override
  public void restartProcesses() {
    restartProcesses(0);
  }

  @Override
  public void restartProcesses(Set<Origin> restartedOrigins) {
    endRun();
    restartedOrigins.stream().map(pool::getProcess).forEach(ServiceProcess::kill);
    pool.assignFreshProcesses(restartedOrigins);
    awaitStartingProcesses();
  }

  @Override
  public Runnable substituteFreshProcesses() {
    endRun();
    Map<Origin, ServiceProcess> warm = pool.unassignUsedProcesses();
    try {
      restartProcesses();
    } catch (SandboxException e) {
      // A warm instance may hold an exclusive resource, such as a file lock.
      SandboxLog.printLine("host", e);
      warm.values().forEach(ServiceProcess::kill);
      restartProcesses();
    }
    return () -> warm.forEach(pool::restoreAssignment);
  }

  @Override
  public void prepareFreshProcesses() {
    launchAhead(pool::launchSpares);
  }

  @Override
  public void prepareProcesses(Set<Origin> laterOrigins) {
    if (laterOrigins.stream().map(Origin::service).allMatch(this::canStartService)) {
      launchAhead(() -> pool.launchMissingProcesses(laterOrigins));
    }
  }

  private static void launchAhead(Runnable launch) {
    try {
      launch.run();
    } catch (SandboxException e) {
      // The start that needs the process repeats the attempt, and reports its failure.
      SandboxLog.printLine("host", e);
    }
  }

  @Override
  public void restartProcessesWithSpares() {
    try {
      restartProcesses(MachineLoad.countIdleCores());
    } catch (SandboxException e) {
      // Instances that start together may conflict, as in a schema migration.
      SandboxLog.printLine("host", e);
      restartProcesses(0);
    }
  }

  private void restartProcesses(int idleCoreCount) {
    endRun();
    pool.replaceUsedProcesses(origins, idleCoreCount);
    awaitStartingProcesses();
  }

  @Override
  public boolean hasFreshProcesses() {
    return pool.listAssignedProcesses().stream()
        .allMatch(process -> process.getState() == State.FRESH);
  }

  @Override
  public boolean hasFreshProcess(Origin origin) {
    return pool.listAssignedProcesses().stream()
        .anyMatch(
            process -> origin.equals(process.getOrigin()) && process.getState() == State.FRESH);
  }

  @Override
  public void exchangeProcesses() {
    pool.rotateAssignments();
  }

  @Override
  public String getBuildDigest(Origin origin) {
    return Objects.requireNonNull(pool.getProcess(origin).getHello()).buildDigest();
  }

  @Override
  public void beginRun(List<Trace> recordedTraces, Perturbation perturbation) {
    if (perturbation != Perturbation.NONE) {
      stores.shiftClocks(STORE_CLOCK_SHIFT);
    }
    operationGates.clear();
    runCount++;
    run = new RunState(recordedTraces, perturbation, waits::allocateGateId, stores);
    run.getValues().setClockOffsets(clockOffsets);
    run.getValues().setRandomDraws(randomDraws);
    for (Origin origin : origins) {
      ServiceProcess process = pool.getProcess(origin);
      process.requireAlive();
      run.getAddresses()
          .checkPolls(
              origin,
              waits.listWaits(wait -> wait.matches(process, Wait.Kind.POLL)).stream()
                  .map(Wait::getEvent)
                  .toList());
    }
  }

  @Override
  public void injectEntry(Event recordedEntry) {
    switch (recordedEntry.operation().protocol()) {
      case HTTP -> injectRequest(recordedEntry, recordedEntry);
      case JOB ->
          stepper.startJob(
              admitEntry(ValueSupplier.getTaskId(recordedEntry), recordedEntry), recordedEntry);
      default ->
          throw new IllegalArgumentException(
              "cannot inject an entry of protocol " + recordedEntry.operation().protocol());
    }
  }

  @Override
  public void injectRequest(Event entry, Event recordedEntry) {
    ServiceProcess process = admitEntry(ValueSupplier.getTaskId(entry), recordedEntry);
    stepper.runStep(() -> traffic.injectRequest(process, entry));
  }

  @Override
  public void runEntriesConcurrently(
      List<Event> recordedEntries, Function<Event, Optional<Bytes>> responses) {
    stepper.runStep(
        () ->
            recordedEntries.forEach(
                entry ->
                    traffic.injectRequest(
                        admitEntry(ValueSupplier.getTaskId(entry), entry), entry)));
    stepper.drainRun(
        call ->
            call.toGate()
                .map(Gate.Call::event)
                .flatMap(responses)
                .ifPresentOrElse(
                    response -> call.answer(RecordedResponse.decode(response)),
                    () -> call.fail(Completion.FAILED)));
  }

  @Override
  public Optional<Duration> findJobPeriod(Event recordedJobEntry) {
    if (waits.findJobPeriod(recordedJobEntry).isEmpty() && !run.hasEntries()) {
      beginRun(List.of(), Perturbation.NONE);
      ServiceProcess process = pool.getProcess(recordedJobEntry.origin());
      try {
        injectEntry(recordedJobEntry);
        stepper.drainRun(call -> call.answer(RoutedCall.createEmptyResponse(200)));
      } finally {
        endRun();
      }
      if (waits.findJobPeriod(recordedJobEntry).isEmpty()) {
        // The empty replies may have ended the loop's thread.
        process.kill();
        startMissingProcesses();
      }
    }
    return waits.findJobPeriod(recordedJobEntry);
  }

  @Override
  public List<Gate> listGates() {
    List<Gate> gates =
        Stream.<Gate>concat(
                waits.listWaits(wait -> true).stream().flatMap(wait -> toGate(wait).stream()),
                run.listCalls().stream()
                    .filter(call -> !call.isHeld())
                    .flatMap(call -> call.toGate().stream()))
            .sorted(Comparator.comparingLong(Gate::id))
            .toList();
    for (Gate gate : gates) {
      if (gate instanceof Gate.Call call) {
        eventListener.accept(call.event());
      }
    }
    return gates;
  }

  /** {@code listener} receives each waiting and each completed operation, perhaps repeatedly. */
  public void setEventListener(Consumer<Event> listener) {
    eventListener = listener;
  }

  /** {@code action} implements {@link #yieldToProofs}. */
  public void setYieldAction(Runnable action) {
    yieldAction = action;
  }

  @Override
  public void yieldToProofs() {
    endRun();
    yieldAction.run();
  }

  /** {@code listener} receives the comparisons of each run when it ends. */
  public void setComparisonListener(Consumer<Comparison> listener) {
    comparisonListener = listener;
  }

  @Override
  public void releaseGate(Gate gate) {
    Wait wait = waits.getWait(gate);
    if (gate instanceof Gate.Timer timer) {
      run.getValues().addSleep(timer.traceId(), timer.duration());
    } else if (gate instanceof Gate.Command command) {
      run.getValues()
          .findShiftedStart(command.event().position().traceId())
          .ifPresent(stores::fixClocks);
    }
    stepper.runStep(() -> waits.releaseWait(wait));
  }

  @Override
  public void releaseDelivery(Gate.Delivery gate, Event recordedEntry) {
    Wait wait = waits.getWait(gate);
    wait.process().setState(State.USED);
    run.addEntry(ValueSupplier.getTaskId(recordedEntry), recordedEntry);
    stepper.runStep(() -> waits.releaseWait(wait, recordedEntry.position().traceId()));
  }

  @Override
  public void forwardCall(Gate.Call gate, Event recordedCalleeEntry) {
    ServiceProcess process = admitEntry(gate.event().getId(), recordedCalleeEntry);
    stepper.runStep(
        () ->
            traffic.forwardCall(
                getCall(gate), gate.event().position().traceId(), process, recordedCalleeEntry));
  }

  @Override
  public void holdCall(Gate.Call gate) {
    getCall(gate).hold();
  }

  @Override
  public void answerCall(Gate.Call gate, Bytes response) {
    stepper.runStep(() -> getCall(gate).answer(RecordedResponse.decode(response)));
  }

  @Override
  public void failCall(Gate.Call gate, Completion completion) {
    stepper.runStep(() -> getCall(gate).fail(completion));
  }

  @Override
  public List<Event> takeCompletedEvents() {
    List<Event> events = run.takeCompletedEvents();
    events.forEach(eventListener);
    return events;
  }

  @Override
  public List<Comparison> listComparisons() {
    return run.listComparisons();
  }

  @Override
  public List<SideEffect> listSideEffects() {
    return run.listSideEffects();
  }

  @Override
  public void awaitQuiescence() {
    stepper.runStep(() -> {});
  }

  @Override
  public void discardDelivery(Gate.Delivery gate) {
    stepper.runStep(
        () -> waits.releaseWait(waits.getWait(gate), ReplayEnvironment.DISCARDED_TRACE_ID));
  }

  @Override
  public Optional<Runnable> findConsumerJobStart(Origin origin, String jobName) {
    return waits
        .listWaits(wait -> origin.equals(wait.process().getOrigin()) && wait.isStartOf(jobName))
        .stream()
        .findFirst()
        .map(wait -> () -> stepper.startConsumerJob(wait));
  }

  @Override
  public void endRun() {
    if (!run.hasEntries()) {
      return;
    }
    run.listComparisons().forEach(comparisonListener);
    stepper.finishRun().forEach(ServiceProcess::kill);
    run.listCalls().forEach(call -> call.fail(Completion.FAILED));
    operationGates.clear();
    run = new RunState(List.of(), Perturbation.NONE, waits::allocateGateId, stores);
    startMissingProcesses();
  }

  private void startMissingProcesses() {
    pool.assignProcesses(origins);
    try {
      awaitStartingProcesses();
    } catch (SandboxException e) {
      // A JVM refuses the sandbox's class sharing options beside an AOT cache of its own.
      if (!pool.disableSharingAfterFailure()) {
        throw e;
      }
      startMissingProcesses();
    }
  }

  private void awaitStartingProcesses() {
    if (startup.isInProgress()) {
      long startNanos = System.nanoTime();
      List<ServiceProcess> ready = startup.awaitReadiness(stepper::prepareDetector);
      Timeline.logStage(
          Timeline.Stage.STARTED, (System.nanoTime() - startNanos) / 1000, ready.size());
      stepper.parkBackgroundWork(ready);
    }
  }

  private ServiceProcess admitEntry(EventId taskId, Event recordedEntry) {
    ServiceProcess process = pool.getProcess(recordedEntry.origin());
    process.setState(State.USED);
    run.addEntry(taskId, recordedEntry);
    return process;
  }

  private RoutedCall getCall(Gate.Call gate) {
    return run.obtainCall(gate.event().getId());
  }

  /**
   * Libraries enforce a timeout with a delayed task. So a delayed task counts as a timeout while
   * the task that scheduled it, or one of its branches, waits at a command or call.
   */
  private boolean mayEnforceTimeout(Wait wait) {
    if (wait.getKind() != Wait.Kind.DELAYED_JOB) {
      return false;
    }
    StepPath path = wait.getTimer().path();
    return Stream.concat(
            waits.listWaits(other -> other.getKind() == Wait.Kind.COMMAND).stream()
                .map(Wait::getEvent),
            run.listCalls().stream().flatMap(call -> call.toGate().stream()).map(Gate.Call::event))
        .anyMatch(
            event ->
                event.position().traceId() == wait.getTraceId()
                    && event.getPath().isInside(path.getPrefix(path.depth() - 1)));
  }

  private Gate createOperationGate(Wait wait) {
    Event event = run.translateEvent(wait.process(), wait.getEvent());
    if (wait.getKind() != Wait.Kind.COMMAND) {
      return wait.getKind() == Wait.Kind.POLL
          ? new Gate.Poll(wait.gateId(), event)
          : new Gate.Delivery(wait.gateId(), event);
    }
    run.getAddresses().checkCommand(event);
    eventListener.accept(event);
    return new Gate.Command(wait.gateId(), event);
  }

  private Optional<Gate> toGate(Wait wait) {
    Origin origin = wait.process().getOrigin();
    Wait.Kind kind = wait.getKind();
    boolean visible =
        kind == Wait.Kind.POLL
            || kind == Wait.Kind.DELIVERY
            || run.containsTrace(wait.getTraceId());
    if (origin == null || !visible) {
      return Optional.empty();
    }
    if (wait.isTimer()) {
      return Optional.of(
          new Gate.Timer(
              wait.gateId(),
              kind == Wait.Kind.TIMEOUT || mayEnforceTimeout(wait)
                  ? Gate.Timer.Kind.TIMEOUT
                  : Gate.Timer.Kind.SLEEP,
              origin,
              wait.getTraceId(),
              wait.getTimer().path(),
              wait.getDuration()));
    }
    return Optional.of(
        operationGates.computeIfAbsent(wait.gateId(), id -> createOperationGate(wait)));
  }
}
