package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.sandbox.quiescence.QuiescenceDetector;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Advances the services from one quiescent state to the next. Confined to the testbed's thread. */
final class Stepper {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  /**
   * How long a step that has had no visible effect may wait on a library's real timer, such as a
   * producer's batching delay, before its task counts as blocked.
   */
  private static final Duration SILENT_STEP_TIMEOUT = Duration.ofMillis(20);

  /** Scans before a task reaches its next gate are wasted, but a blocked task never gets there. */
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofMillis(5);

  private static final Duration SILENT_STEP_POLL_INTERVAL = Duration.ofMillis(2);

  /** A longer sleep outside any trace keeps a main thread from exiting, and must never end. */
  private static final Duration MAX_LOOP_INTERVAL = Duration.ofDays(1);

  private static final Duration MAX_INITIAL_DELAY = Duration.ofSeconds(10);
  private static final Duration MAX_PAUSE_IN_JOB = Duration.ofMinutes(1);
  private static final Duration LOOP_DEADLINE_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration MAX_LOOP_TICK = Duration.ofSeconds(1);
  private static final int MAX_DRAIN_ROUNDS = 200;

  private final QuiescenceDetector detector;
  private final ProcessPool pool;
  private final StoreSet stores;
  private final WaitTable waits;
  private final Supplier<RunState> currentRun;
  private final Set<JobRun> startedJobs = new HashSet<>();
  private final List<JobRun> queuedJobs = new ArrayList<>();

  private List<ServiceProcess> parkingProcesses = List.of();

  private record JobRun(ServiceProcess process, String name, long traceId) {
    boolean isEntry(Wait wait) {
      return wait.matches(process, Wait.Kind.JOB_ENTRY)
          && wait.getEvent().operation().target().equals(name);
    }
  }

  Stepper(
      QuiescenceDetector detector,
      ProcessPool pool,
      StoreSet stores,
      WaitTable waits,
      Supplier<RunState> currentRun) {
    this.detector = detector;
    this.pool = pool;
    this.stores = stores;
    this.waits = waits;
    this.currentRun = currentRun;
  }

  /**
   * Returns the detector, set to observe the assigned and the starting processes, and their stores.
   */
  QuiescenceDetector prepareDetector() {
    Set<Long> excludedIds = new HashSet<>(pool.listUninvolvedProcessIds(parkingProcesses));
    excludedIds.addAll(stores.listIdleProcessIds());
    detector.setExcludedProcesses(excludedIds);
    return detector;
  }

  /** Runs {@code action} and waits until everything that it causes has happened. */
  void runStep(Runnable action) {
    RunState run = currentRun.get();
    long progressCount = run.getProgressCount();
    long arrivalCount = run.getArrivalCount();
    action.run();
    run.awaitArrival(arrivalCount, ARRIVAL_TIMEOUT);
    awaitQuiescence();
    long startNanos = System.nanoTime();
    while ((run.getProgressCount() == progressCount
            || run.listCalls().stream().anyMatch(RoutedCall::isInTransit))
        && System.nanoTime() - startNanos < SILENT_STEP_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(SILENT_STEP_POLL_INTERVAL.toNanos());
      awaitQuiescence(QuiescenceDetector::awaitCompleteQuiescence);
    }
    runWorkerJobs();
    // A consumer that pauses between polls goes on to its next poll.
    releaseWaits(wait -> isLoopSleep(wait, MAX_LOOP_INTERVAL) && waits.isConsumerThread(wait));
    requireIdleConsumerJobs();
    if (!queuedJobs.isEmpty()) {
      tryStartJob(queuedJobs.get(0));
    }
  }

  /**
   * Starts the job that {@code recordedEntry} ran, now or once the job that occupies its thread has
   * ended.
   */
  void startJob(ServiceProcess process, Event recordedEntry) {
    if (recordedEntry.operation().isSubscriptionJob()) {
      throw new SandboxException(
          "a replay cannot start the job " + recordedEntry.operation().target(),
          "run that work from a scheduled method");
    }
    JobRun job =
        new JobRun(process, recordedEntry.operation().target(), recordedEntry.position().traceId());
    if (tryStartJob(job)) {
      return;
    }
    if (startedJobs.stream().anyMatch(started -> started.process.equals(process))) {
      queuedJobs.add(job);
      return;
    }
    if (awaitLoopEntry(job) && tryStartJob(job)) {
      return;
    }
    // An exception in an earlier run may have cancelled the job.
    process.kill();
    throw process.createFailure(
        "did not start job " + job.name + " in the sandbox",
        "enable the job in the settings of `services." + process.getService() + "`");
  }

  /**
   * Returns whether {@code job} reaches its entry gate as a loop that compares the clock with a
   * deadline. Its sleeps last in real time, because it may read the real clock, and their sum
   * becomes its period.
   */
  private boolean awaitLoopEntry(JobRun job) {
    Predicate<Wait> isTick =
        wait -> wait.process().equals(job.process) && isLoopSleep(wait, MAX_LOOP_TICK);
    long startNanos = System.nanoTime();
    while (waits.listWaits(job::isEntry).isEmpty()) {
      Optional<Duration> tick =
          waits.listWaits(isTick).stream().map(Wait::getDuration).max(Duration::compareTo);
      if (tick.isEmpty() || System.nanoTime() - startNanos > LOOP_DEADLINE_TIMEOUT.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(tick.get().toNanos());
      releaseWaits(isTick);
    }
    return true;
  }

  /** Releases the timer or the entry gate of a job, whose run then polls for deliveries. */
  void startConsumerJob(Wait start) {
    start.process().setState(ServiceProcess.State.USED);
    runStep(() -> waits.releaseWait(start, ReplayEnvironment.CONSUMER_JOB_TRACE_ID));
  }

  /** Runs each job that serves an in-process queue, since the step may have added an element. */
  private void runWorkerJobs() {
    if (!currentRun.get().hasWorkerJobs()) {
      return;
    }
    Predicate<Wait> isStart =
        wait ->
            currentRun.get().startsWorkerJob(wait)
                && pool.listAssignedProcesses().contains(wait.process());
    releaseWaits(isStart.and(Wait::isTimer));
    // Jobs that share a thread reach their entry gates one after another.
    Set<JobRun> started = new HashSet<>();
    Predicate<Wait> isNewEntry =
        isStart.and(
            wait ->
                !wait.isTimer()
                    && started.add(
                        new JobRun(
                            wait.process(),
                            wait.getEvent().operation().target(),
                            ReplayEnvironment.CONSUMER_JOB_TRACE_ID)));
    for (List<Wait> entries = waits.listWaits(isNewEntry);
        !entries.isEmpty();
        entries = waits.listWaits(isNewEntry)) {
      entries.forEach(entry -> waits.releaseWait(entry, ReplayEnvironment.CONSUMER_JOB_TRACE_ID));
      awaitQuiescence();
    }
    startedJobs.addAll(started);
    // A timed poll of an empty queue expires, since other jobs may need its thread.
    releaseWaits(
        wait ->
            wait.isTimer()
                && wait.getTraceId() == ReplayEnvironment.CONSUMER_JOB_TRACE_ID
                && startedJobs.stream()
                    .anyMatch(
                        job ->
                            job.traceId == wait.getTraceId()
                                && waits.isThreadOfJob(wait, job.name)));
  }

  /** Such work belongs to no actor, so it would wait at its gate forever. */
  private void requireIdleConsumerJobs() {
    for (Wait wait : waits.listWaits(each -> each.getKind() == Wait.Kind.COMMAND)) {
      if (wait.getTraceId() == ReplayEnvironment.CONSUMER_JOB_TRACE_ID) {
        wait.process().kill();
        throw wait.process()
            .createFailure(
                "runs a job that does more than handle each message",
                "wait for an occurrence that records the whole job");
      }
    }
  }

  /** Brings {@code job} to its entry gate and releases that, unless it does not get there. */
  private boolean tryStartJob(JobRun job) {
    Predicate<Wait> isOwn = wait -> wait.process().equals(job.process);
    Predicate<Wait> isEntry = job::isEntry;
    if (waits.listWaits(isEntry).isEmpty()) {
      List<Wait> timers =
          waits.listWaits(
              isOwn.and(wait -> wait.isTimer() && wait.getTimer().jobName().equals(job.name)));
      releaseWaits(
          timers.isEmpty()
              ? isOwn.and(wait -> isLoopSleep(wait, MAX_LOOP_INTERVAL) || isLoopWait(wait, job))
              : timers.get(0)::equals);
    }
    List<Wait> entries = waits.listWaits(isEntry);
    if (!entries.isEmpty()) {
      queuedJobs.remove(job);
      startedJobs.add(job);
      runStep(() -> waits.releaseWait(entries.get(0), job.traceId));
    }
    return !entries.isEmpty();
  }

  /** Ends the work that start-up left unfinished, and brings each loop to its first gate. */
  void parkBackgroundWork(List<ServiceProcess> readyProcesses) {
    parkingProcesses = readyProcesses;
    releaseWaits(
        wait -> readyProcesses.contains(wait.process()) && isLoopSleep(wait, MAX_INITIAL_DELAY));
    drainWaits(
        wait ->
            readyProcesses.contains(wait.process())
                && (wait.getKind() == Wait.Kind.COMMAND
                    || (isLoopSleep(wait, MAX_PAUSE_IN_JOB) && wait.getTraceId() != 0)),
        Stepper::failCall);
    parkingProcesses = List.of();
  }

  /** Releases every wait of the run, and passes its calls to {@code endCall}. */
  void drainRun(Consumer<RoutedCall> endCall) {
    drainWaits(wait -> currentRun.get().containsTrace(wait.getTraceId()), endCall);
  }

  /** Drives the run's remaining tasks to their end, and returns the processes where that failed. */
  Set<ServiceProcess> finishRun() {
    startedJobs.clear();
    queuedJobs.clear();
    RunState run = currentRun.get();
    Predicate<Wait> isInRun =
        wait -> wait.getKind() == Wait.Kind.DELIVERY || run.containsTrace(wait.getTraceId());
    try {
      drainWaits(isInRun, Stepper::failCall);
    } catch (SandboxException e) {
      SandboxLog.printLine("host", e);
      return Set.copyOf(pool.listAssignedProcesses());
    }
    Set<ServiceProcess> unfinished = new HashSet<>(run.listProcessesWithOpenRequests());
    waits.listWaits(isInRun).forEach(wait -> unfinished.add(wait.process()));
    return unfinished;
  }

  /** Releases what matches until nothing does. Timeouts expire last. */
  private void drainWaits(Predicate<Wait> filter, Consumer<RoutedCall> endCall) {
    for (int round = 0; round < MAX_DRAIN_ROUNDS; round++) {
      List<RoutedCall> calls =
          currentRun.get().listCalls().stream().filter(call -> call.toGate().isPresent()).toList();
      List<Wait> steps = waits.listWaits(filter.and(wait -> wait.getKind() != Wait.Kind.TIMEOUT));
      List<Wait> released = steps.isEmpty() && calls.isEmpty() ? waits.listWaits(filter) : steps;
      if (released.isEmpty() && calls.isEmpty()) {
        return;
      }
      runStep(
          () -> {
            calls.forEach(endCall);
            released.forEach(this::endWait);
          });
    }
  }

  private static void failCall(RoutedCall call) {
    call.fail(Completion.FAILED);
  }

  /** The handler of a leftover broadcast would belong to no run, and would block its subscriber. */
  private void endWait(Wait wait) {
    boolean broadcast =
        wait.getKind() == Wait.Kind.DELIVERY && StoreDrivers.isBroadcast(wait.getEvent());
    waits.releaseWait(wait, broadcast ? ReplayEnvironment.DISCARDED_TRACE_ID : wait.getTraceId());
  }

  private void releaseWaits(Predicate<Wait> filter) {
    List<Wait> released = waits.listWaits(filter);
    if (!released.isEmpty()) {
      released.forEach(waits::releaseWait);
      awaitQuiescence();
    }
  }

  private void awaitQuiescence() {
    awaitQuiescence(QuiescenceDetector::awaitQuiescence);
  }

  /** A {@code detection} counts only if no private server started during it. */
  private void awaitQuiescence(BiPredicate<QuiescenceDetector, Duration> detection) {
    long startCount;
    do {
      startCount = stores.awaitStartCount();
      requireQuiescence(detection.test(prepareDetector(), STEP_TIMEOUT));
    } while (stores.awaitStartCount() != startCount);
  }

  private void requireQuiescence(boolean quiescent) {
    if (!quiescent) {
      List<String> threadNames = detector.listRunningThreads();
      pool.listAssignedProcesses().forEach(ServiceProcess::kill);
      throw new SandboxException(
          "threads " + threadNames + " ran for " + STEP_TIMEOUT.toSeconds() + " s without blocking",
          "turn off busy-waiting threads in the catalog's settings for these services");
    }
    for (ServiceProcess process : pool.listAssignedProcesses()) {
      process.requireWorkingHooks();
      process.requireAlive();
    }
  }

  /**
   * Whether {@code job} is a loop that pauses in a timed wait, such as on a latch that stops it.
   */
  private boolean isLoopWait(Wait wait, JobRun job) {
    return wait.getKind() == Wait.Kind.TIMEOUT
        && !currentRun.get().containsTrace(wait.getTraceId())
        && waits.isThreadOfJob(wait, job.name);
  }

  private boolean isLoopSleep(Wait wait, Duration maxDuration) {
    return wait.getKind() == Wait.Kind.SLEEP
        && !currentRun.get().containsTrace(wait.getTraceId())
        && wait.getDuration().compareTo(maxDuration) <= 0;
  }
}
