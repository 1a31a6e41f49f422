package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.WorkerJobFrames;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.stores.api.StoreSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The calls and completed events of one run. Anything in a trace that the run did not start is
 * ignored. Thread-safe.
 */
final class RunState {
  private final LongSupplier gateIds;
  private final ValueSupplier values;
  private final RecordedAddresses addresses;
  private final List<WorkerJob> workerJobs;
  private final Set<Long> traceIds = new HashSet<>();
  private final Map<EventId, RoutedCall> calls = new LinkedHashMap<>();
  private final List<Event> completedEvents = new ArrayList<>();
  private final List<Comparison> comparisons = new ArrayList<>();
  private final List<SideEffect> sideEffects = new ArrayList<>();

  /** One element for each request that a process has not answered. */
  private final List<ServiceProcess> openRequests = new ArrayList<>();

  private long progressCount;
  private long arrivalCount;

  private record WorkerJob(long traceId, String service, String name) {}

  RunState(
      List<Trace> recordedTraces,
      Perturbation perturbation,
      LongSupplier gateIds,
      StoreSet stores) {
    this.gateIds = gateIds;
    values = new ValueSupplier(recordedTraces, perturbation);
    addresses = new RecordedAddresses(recordedTraces, stores);
    workerJobs =
        recordedTraces.stream()
            .flatMap(trace -> trace.events().stream())
            .flatMap(
                event ->
                    WorkerJobFrames.streamJobNames(event.site())
                        .map(
                            name ->
                                new WorkerJob(
                                    event.position().traceId(), event.origin().service(), name)))
            .distinct()
            .toList();
  }

  boolean hasWorkerJobs() {
    return !workerJobs.isEmpty();
  }

  /** Whether {@code wait} starts a job that took a task of a started trace from a queue. */
  synchronized boolean startsWorkerJob(Wait wait) {
    return workerJobs.stream()
        .anyMatch(
            job ->
                containsTrace(job.traceId)
                    && job.service.equals(wait.process().getService())
                    && wait.isStartOf(job.name));
  }

  ValueSupplier getValues() {
    return values;
  }

  RecordedAddresses getAddresses() {
    return addresses;
  }

  /** Admits the trace of the live task {@code taskId}, which stands for {@code recordedEntry}. */
  synchronized void addEntry(EventId taskId, Event recordedEntry) {
    traceIds.add(taskId.traceId());
    values.addEntry(taskId, recordedEntry);
  }

  synchronized boolean hasEntries() {
    return !traceIds.isEmpty();
  }

  synchronized boolean containsTrace(long traceId) {
    return traceIds.contains(traceId);
  }

  synchronized RoutedCall obtainCall(EventId callId) {
    return calls.computeIfAbsent(
        callId, id -> new RoutedCall(gateIds.getAsLong(), this::countArrival));
  }

  synchronized List<RoutedCall> listCalls() {
    return List.copyOf(calls.values());
  }

  synchronized void addStartedCall(ServiceProcess process, Event event) {
    if (containsTrace(event.position().traceId())) {
      obtainCall(event.getId()).setStartEvent(translateEvent(process, event));
    }
  }

  synchronized void addCompletedEvent(ServiceProcess process, Event event) {
    if (!containsTrace(event.position().traceId())) {
      return;
    }
    RoutedCall call = event.kind() == EventKind.CALL ? calls.get(event.getId()) : null;
    completedEvents.add(translateEvent(process, call == null ? event : call.addBodies(event)));
    if (call != null && event.operation().completion() != Completion.PENDING) {
      // Closes the gate of a call that its caller cancelled.
      call.fail(Completion.FAILED);
    }
  }

  synchronized List<Event> takeCompletedEvents() {
    List<Event> events = List.copyOf(completedEvents);
    completedEvents.clear();
    return events;
  }

  synchronized void addComparisons(List<Comparison> added) {
    added.stream().filter(each -> containsTrace(each.traceId())).forEach(comparisons::add);
  }

  synchronized List<Comparison> listComparisons() {
    return List.copyOf(comparisons);
  }

  /** Ignores an {@code effect} between two runs. */
  synchronized void addSideEffect(SideEffect effect) {
    if (hasEntries()) {
      SandboxLog.printLine("host", effect);
      sideEffects.add(effect);
    }
  }

  synchronized List<SideEffect> listSideEffects() {
    return List.copyOf(sideEffects);
  }

  synchronized void openRequest(ServiceProcess process) {
    openRequests.add(process);
  }

  synchronized void closeRequest(ServiceProcess process) {
    openRequests.remove(process);
    progressCount++;
    countArrival();
  }

  synchronized List<ServiceProcess> listProcessesWithOpenRequests() {
    return List.copyOf(openRequests);
  }

  /** Notes a message or response from any service. */
  synchronized void countProgress() {
    progressCount++;
  }

  /** Notes that a task has reached a gate or has responded, which usually ends a step. */
  synchronized void countArrival() {
    arrivalCount++;
    notifyAll();
  }

  synchronized long getArrivalCount() {
    return arrivalCount;
  }

  /**
   * Waits at most {@code timeout} for the count to pass {@code previousCount}. May return early.
   */
  @SuppressWarnings("WaitNotInLoop")
  synchronized void awaitArrival(long previousCount, Duration timeout) {
    try {
      if (arrivalCount == previousCount) {
        wait(timeout.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized long getProgressCount() {
    return progressCount;
  }

  /** Gives {@code event} the recorded origin, and the recorded address or store identity. */
  Event translateEvent(ServiceProcess process, Event event) {
    Origin origin = Objects.requireNonNullElse(process.getOrigin(), event.origin());
    Operation operation =
        event.kind() == EventKind.CALL ? addresses.translateCall(event) : event.operation();
    return addresses.renameStores(
        new Event(
            event.kind(),
            origin,
            event.site(),
            event.position(),
            event.task(),
            operation,
            event.accesses(),
            event.messages()));
  }
}
