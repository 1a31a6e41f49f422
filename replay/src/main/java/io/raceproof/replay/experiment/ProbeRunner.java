package io.raceproof.replay.experiment;

import io.raceproof.oracle.experiment.Probe;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts a recorded request, delivery or job on the state that the stores hold. Not thread-safe.
 */
final class ProbeRunner {
  private final RunContext context;
  private final Map<Long, Trace> readerTraces = new LinkedHashMap<>();
  private final Map<Long, Example> examples = new HashMap<>();
  private final Set<Origin> origins;

  private final Map<FootprintKey, Footprint> footprints = new HashMap<>();

  /** What a probe runs on its recorded path. */
  private record Footprint(List<Event> liveEvents, Set<Origin> origins) {}

  /** The inputs of a probe's plan. The origins and the reader traces only grow. */
  private record FootprintKey(
      Probe probe, Set<Resource> changedKeys, int originCount, int readerCount) {}

  /** What a reader read in production. */
  private record Example(Seed seed, StoreState state) {}

  ProbeRunner(RunContext context) {
    this.context = context;
    origins =
        new LinkedHashSet<>(
            context.plan().liveSet().getOrigins().stream()
                .sorted(Comparator.comparingLong(Origin::emitterId))
                .toList());
  }

  void addReaders(List<Trace> traces) {
    traces.stream()
        .filter(
            trace ->
                context.plan().eventsByActor().stream()
                    .flatMap(List::stream)
                    .noneMatch(event -> event.position().traceId() == trace.traceId()))
        .forEach(trace -> readerTraces.put(trace.traceId(), trace));
  }

  /**
   * Learns what a reader's example read in production. It resets the stores, so it must precede the
   * run that the probe continues.
   */
  Optional<Seed> findExampleSeed(long traceId) throws IOException {
    Trace trace = readerTraces.get(traceId);
    if (trace != null && !examples.containsKey(traceId)) {
      Seed seed = context.stores().deriveSeed(List.of(trace), event -> true);
      seed.resetStores();
      examples.put(traceId, new Example(seed, context.stores().snapshotState()));
    }
    return Optional.ofNullable(examples.get(traceId)).map(Example::seed);
  }

  /**
   * {@code changedKeys} are the keys that the actors write. Code that uses their patterns runs
   * live, and no value of those patterns is added.
   *
   * @param repeated whether the stores hold what the same probe left, so that nothing is added
   */
  Run runProbe(
      Probe probe,
      boolean repeated,
      Set<Resource> changedKeys,
      Seed seed,
      Perturbation perturbation)
      throws IOException {
    Substitution substitution = new Substitution(probe.substitutions());
    Set<String> patterns =
        changedKeys.stream().map(StoreDrivers::getPattern).collect(Collectors.toSet());
    Example example = examples.get(probe.traceId());
    if (example != null && !repeated) {
      StoreState state = context.stores().snapshotState();
      for (StoreState.Entry entry :
          example.state.entries().stream().map(substitution::applyTo).toList()) {
        if (!patterns.contains(StoreDrivers.getPattern(entry.key()))
            && state.findValue(entry.key()).isEmpty()) {
          context.stores().addEntry(entry);
        }
      }
    }
    ReplayPlan plan = planProbe(probe, changedKeys);
    Event root = plan.actors().roots().get(0);
    if (!plan.liveSet().contains(root)) {
      throw new SandboxException(
          "The catalog has no entry for the reader " + root.origin().service(), "");
    }
    context.stores().setClockOffsets(probe.delay());
    return requireAnswer(
        root,
        Scheduler.executeSchedule(
            context.withPlan(plan).withSeed(new PreparedSeed(seed, () -> {})),
            Schedule.ofReference(List.of(0)).withPerturbation(perturbation),
            false));
  }

  /**
   * A run that ends before the response, or before its message is delivered, would otherwise pass
   * for one with another result.
   */
  static Run requireAnswer(Event root, RunResult result) {
    if (result.isUnanswered(root)) {
      throw new UnansweredProbeException(root.site(), "it got no response");
    }
    if (result.doubt() != null) {
      throw new UnansweredProbeException(root.site(), result.doubt().reason());
    }
    return result.run();
  }

  /** Lists the recorded events that a run of {@code probe} would execute on its recorded path. */
  List<Event> listLiveEvents(Probe probe, Set<Resource> changedKeys) {
    return findFootprint(probe, changedKeys).liveEvents;
  }

  private Footprint findFootprint(Probe probe, Set<Resource> changedKeys) {
    return footprints.computeIfAbsent(
        new FootprintKey(probe, Set.copyOf(changedKeys), origins.size(), readerTraces.size()),
        unused -> {
          ReplayPlan plan = planProbe(probe, changedKeys);
          return new Footprint(
              plan.eventsByActor().get(0).stream().filter(plan.liveSet()::contains).toList(),
              plan.liveSet().getOrigins());
        });
  }

  /** Starts the processes that {@code probe} needs, which may write to the stores. */
  void startProcesses(Probe probe, Set<Resource> changedKeys) {
    Set<Origin> required = new LinkedHashSet<>(origins);
    if (required.addAll(findFootprint(probe, changedKeys).origins)) {
      try {
        context.testbed().startProcesses(required);
      } catch (SandboxException e) {
        context.testbed().startProcesses(origins);
        throw e;
      }
      origins.addAll(required);
    }
  }

  Optional<Duration> findJobPeriod(Event job) {
    if (job.operation().isSubscriptionJob()
        || !context.testbed().canStartService(job.origin().service())) {
      return Optional.empty();
    }
    startProcesses(new Probe(job.position().traceId(), Map.of()), Set.of());
    return context.testbed().findJobPeriod(moveToRunningProcess(job));
  }

  /** A plan's live set grows in its runs, so each run needs a new one. */
  private ReplayPlan planProbe(Probe probe, Set<Resource> changedKeys) {
    Set<String> patterns =
        changedKeys.stream()
            .filter(key -> !context.plan().ignoresOrderOf(key))
            .flatMap(key -> Stream.of(StoreDrivers.getPattern(key), key.key()))
            .collect(Collectors.toSet());
    Substitution substitution = new Substitution(probe.substitutions());
    boolean reader = readerTraces.containsKey(probe.traceId());
    List<Trace> traces =
        mergeTraces(readerTraces, context.plan().recording().listTraces())
            .map(
                trace ->
                    new Trace(
                        trace.traceId(),
                        trace.events().stream()
                            .map(this::moveToRunningProcess)
                            .map(
                                event ->
                                    trace.traceId() == probe.traceId()
                                        ? replaceValues(event, probe, reader)
                                        : event)
                            .map(
                                event ->
                                    trace.traceId() == probe.traceId() && isRequest(event)
                                        ? substitution.applyTo(event)
                                        : event)
                            .toList()))
            .toList();
    return Planner.planProbe(
        context.plan(),
        traces,
        probe.traceId(),
        context.testbed()::canStartService,
        event ->
            (!reader && context.plan().liveSet().contains(event))
                || event.accesses().stream()
                    .anyMatch(
                        access ->
                            patterns.contains(
                                    StoreDrivers.getPattern(
                                        substitution.applyTo(access.resource())))
                                || changedKeys.stream().anyMatch(access.resource()::selectsKey)));
  }

  /** Calls get the probe's ids too, because a route keeps an id that is a word. */
  private static boolean isRequest(Event event) {
    return event.kind() == EventKind.ENTRY || event.kind() == EventKind.CALL;
  }

  /** An event that was borrowed from a reader's example must not replace that whole trace. */
  static Stream<Trace> mergeTraces(Map<Long, Trace> readersById, List<Trace> recorded) {
    return Stream.concat(
        readersById.values().stream(),
        recorded.stream()
            .filter(
                trace ->
                    trace.findRootEntry().isPresent()
                        || !readersById.containsKey(trace.traceId())));
  }

  /**
   * Returns the bits to invert in the UUIDs that {@code probe} draws. An actor's request with other
   * arguments is a new request, whose records must not collide with the actor's.
   */
  static long computeUuidMask(Probe probe, boolean reader) {
    return reader || probe.substitutions().isEmpty()
        ? 0
        : Hashing.hashText(new TreeMap<>(probe.substitutions()).toString())
            & ConsumedValue.UUID_RANDOM_BITS;
  }

  /** A reader's example may be days old, so it is first moved to the time of the actors. */
  private Event replaceValues(Event event, Probe probe, boolean reader) {
    Duration delay = probe.delay();
    Position old = event.position();
    long endMicros =
        context.plan().eventsByActor().stream()
            .flatMap(List::stream)
            .mapToLong(each -> each.position().endMicros())
            .max()
            .orElseThrow();
    long micros =
        TimeUnit.MICROSECONDS.convert(delay)
            + (reader || !delay.isZero() ? endMicros - old.traceStartMicros() : 0);
    Operation operation = event.operation();
    if (event.kind() == EventKind.VALUES) {
      List<ConsumedValue> values =
          ConsumedValue.decodeAll(operation.request()).stream()
              .map(
                  value ->
                      switch (value.source()) {
                        case EPOCH_NANOS, MONOTONIC_NANOS ->
                            new ConsumedValue(
                                value.source(),
                                value.callerHash(),
                                value.value() + TimeUnit.MICROSECONDS.toNanos(micros));
                        case UUID_BITS ->
                            new ConsumedValue(
                                value.source(),
                                value.callerHash(),
                                value.value() ^ computeUuidMask(probe, reader));
                        case RANDOM_BITS -> value;
                      })
              .toList();
      operation =
          new Operation(
              operation.protocol(),
              operation.target(),
              ConsumedValue.encodeAll(values),
              operation.response(),
              operation.completion());
    }
    return new Event(
        event.kind(),
        event.origin(),
        event.site(),
        new Position(
            old.traceId(),
            old.label(),
            old.traceStartMicros() + micros,
            old.startMicros() + micros,
            old.endMicros() + micros),
        event.task(),
        operation,
        event.accesses(),
        event.messages());
  }

  private Event moveToRunningProcess(Event event) {
    Origin origin =
        origins.contains(event.origin())
            ? event.origin()
            : origins.stream()
                .filter(running -> running.service().equals(event.origin().service()))
                .findFirst()
                .orElse(event.origin());
    return new Event(
        event.kind(),
        origin,
        event.site(),
        event.position(),
        event.task(),
        event.operation(),
        event.accesses(),
        event.messages());
  }
}
