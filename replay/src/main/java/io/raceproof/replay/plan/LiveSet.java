package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The entries that run in real processes; every other call is stubbed. It starts as the paths that
 * its {@link Scope} names, and grows when a stub cannot answer. Not thread-safe.
 */
public final class LiveSet {
  /** Up to this many processes start together, and a second exploration would cost more. */
  private static final int MAX_WHOLE_PROCESS_COUNT = 4;

  /** The counters and caches of more hops multiply the schedules, in however few processes. */
  private static final int MAX_WHOLE_ROUTE_COUNT = 8;

  /** A changed value that reaches this many stubs is taken to reach all later ones. */
  private static final int MAX_SINGLE_CALLEE_COUNT = 2;

  private final PlanSource source;
  private final Scope scope;
  private final Recording recording;
  private final Predicate<String> inCatalog;
  private final List<Event> actorEvents;
  private final InertKeys inertKeys;
  private final SharedKeys sharedKeys;
  private final List<Resource> feedingCounters;

  /** The set whose stubs keep production's order. */
  private final LiveSet orderedSet;

  private final Set<EventId> entryIds = new HashSet<>();
  private final Set<Origin> origins = new LinkedHashSet<>();
  private final Set<String> routes = new HashSet<>();

  /** The replayed calls that no stub could answer. */
  private final List<Event> unansweredCalls = new ArrayList<>();

  /** By call target, a stand-in for the entry that the recording lacks. */
  private final Map<String, Event> unrecordedEntries = new HashMap<>();

  LiveSet(PlanSource source, Scope scope) {
    this.source = source;
    this.scope = scope;
    recording = source.recording();
    inCatalog = source.inCatalog();
    actorEvents = source.listEvents();
    inertKeys =
        scope == Scope.WHOLE
            ? new InertKeys()
            : new InertKeys(recording, actorEvents, source.declarations());
    FeedingCounters feeding = FeedingCounters.find(source, scope);
    feedingCounters = List.copyOf(feeding.counters());
    feeding.counters().forEach(inertKeys::removeKey);
    feeding.targets().forEach(inertKeys::removeKey);
    sharedKeys = new SharedKeys(source.eventsByActor(), inertKeys, feedingCounters);
    orderedSet = scope == Scope.ANY_ORDER ? new LiveSet(source, Scope.WHOLE) : this;
    if (!scope.entersSubtrees()) {
      sharedKeys.listCoupledEvents().forEach(this::addPathTo);
    }
    actorEvents.stream().filter(event -> isSeed(event) && canRun(event)).forEach(this::addPathTo);
    source.required().forEach(this::addPathTo);
    addDependents();
  }

  /** Returns the whole set if it is small, and otherwise a slice. */
  static LiveSet select(PlanSource source) {
    LiveSet whole = new LiveSet(source, Scope.WHOLE);
    return whole.isSmall() ? whole : new LiveSet(source, Scope.ANY_ORDER);
  }

  boolean isSmall() {
    return origins.size() <= MAX_WHOLE_PROCESS_COUNT && routes.size() <= MAX_WHOLE_ROUTE_COUNT;
  }

  private boolean isSeed(Event event) {
    boolean root = event.getPath().depth() == 1;
    boolean effect = isEffect(event);
    return scope == Scope.WHOLE
        ? root || effect || Events.isPublish(event)
        : (root && event.kind() == EventKind.ENTRY && findOwnPublish(event).isEmpty())
            || (effect && !scope.entersSubtrees());
  }

  /** Returns the set of {@code newScope}, with the callees that this one has had to add. */
  LiveSet withScope(Scope newScope) {
    LiveSet set = new LiveSet(source, newScope);
    set.unrecordedEntries.putAll(unrecordedEntries);
    unansweredCalls.forEach(set::addCallee);
    return set;
  }

  /** Makes live what {@code other} runs. Its recording must differ from this one's only in data. */
  void addAll(LiveSet other) {
    entryIds.addAll(other.entryIds);
    origins.addAll(other.origins);
    routes.addAll(other.routes);
    unrecordedEntries.putAll(other.unrecordedEntries);
  }

  public Scope getScope() {
    return scope;
  }

  public InertKeys getInertKeys() {
    return inertKeys;
  }

  /** Lists the keys of the counters whose results may decide what the witness's commands store. */
  public List<Resource> listFeedingCounters() {
    return feedingCounters;
  }

  public Optional<OmittedCallers> findOmittedCallers() {
    return Optional.ofNullable(source.callers());
  }

  Predicate<String> getCatalog() {
    return inCatalog;
  }

  /**
   * Lists the required events, the accesses to {@code contested} of each actor that has no required
   * one and, if {@code withCoupled}, the accesses to coupled keys.
   */
  public List<Event> listAnchors(Resource contested, boolean withCoupled) {
    List<Event> anchors = new ArrayList<>(source.required());
    for (int actor = 0; actor < source.eventsByActor().size(); actor++) {
      if (Collections.disjoint(source.required(), source.eventsByActor().get(actor))) {
        sharedKeys.streamAccessors(actor, contested).forEach(anchors::add);
      }
    }
    if (withCoupled) {
      anchors.addAll(sharedKeys.listCoupledEvents());
    }
    return anchors;
  }

  /** Whether this set runs an entry that {@code other}, a set of the same recording, does not. */
  public boolean exceeds(LiveSet other) {
    return !other.entryIds.containsAll(entryIds);
  }

  /** Returns a copy of the routes whose calls go to real processes. */
  public Set<String> getRoutes() {
    return Set.copyOf(routes);
  }

  public Set<Origin> getOrigins() {
    return Set.copyOf(origins);
  }

  /** Whether the runs execute the recorded {@code event}. */
  public boolean contains(Event event) {
    return recording
        .findEnclosingEntry(event)
        .filter(entry -> entryIds.contains(entry.getId()))
        .isPresent();
  }

  /** Whether {@code call}, recorded or replayed, goes to a real process. */
  public boolean isForwarded(Event call) {
    return routes.contains(Events.describeRoute(call));
  }

  /** Whether {@code call} goes to the outside world, which may have imposed production's order. */
  boolean isOutside(Event call) {
    return !isForwarded(call) && !orderedSet.isForwarded(call);
  }

  /** Makes the callee of the replayed {@code call} live, and returns whether that was possible. */
  public boolean addCallee(Event call) {
    Optional<Event> entry = addRoute(call);
    if (entry.isEmpty()) {
      return false;
    }
    unansweredCalls.add(call);
    if (scope != Scope.WHOLE) {
      listLaterCalls(call, entry.get()).forEach(this::addRoute);
    }
    return true;
  }

  /**
   * Makes each entry of the actors live that the catalog can run, unless it is a declared effect.
   */
  void addAllEntries() {
    addPathsTo(actorEvents.stream().filter(event -> event.kind() == EventKind.ENTRY));
  }

  /** As {@link #addAllEntries}, for the handlers of {@link #listStubbedConflicts}. */
  void addConflictingEntries() {
    addPathsTo(listStubbedConflicts().stream());
  }

  private void addPathsTo(Stream<Event> events) {
    events.filter(event -> canRun(event) && !isBehindEffect(event)).forEach(this::addPathTo);
    addDependents();
  }

  /**
   * Lists the commands that do not run although another actor writes their key, or uses a key that
   * they write. Their handlers' recorded replies may hold only for production's order.
   */
  public List<Event> listStubbedConflicts() {
    return sharedKeys.listConflictingEvents().stream()
        .filter(event -> !contains(event) && !isBehindEffect(event))
        .toList();
  }

  /** A declared effect counts only as a stubbed call. */
  private boolean isBehindEffect(Event event) {
    return IntStream.range(1, event.getPath().depth())
        .mapToObj(
            depth -> new EventId(event.position().traceId(), event.getPath().getPrefix(depth)))
        .flatMap(id -> recording.findEvent(id).stream())
        .anyMatch(this::isEffect);
  }

  private boolean isEffect(Event event) {
    return event.kind() == EventKind.CALL
        && Events.findDependencyKind(event, source.declarations()) == Dependency.Kind.EFFECT;
  }

  /** Makes the callees of the recorded {@code calls} live, if {@link Scope#WHOLE} runs them. */
  boolean addWholeCallees(List<Event> calls) {
    LiveSet whole = new LiveSet(source, Scope.WHOLE);
    int previousCount = routes.size();
    calls.stream().filter(whole::isForwarded).forEach(this::addRoute);
    return routes.size() > previousCount;
  }

  /** Returns the callee's entry, unless it was live already or cannot be. */
  private Optional<Event> addRoute(Event call) {
    Optional<Event> entry =
        findEntries(call)
            .filter(each -> inCatalog.test(each.origin().service()))
            .findFirst()
            .filter(unused -> routes.add(Events.describeRoute(call)));
    if (entry.isPresent()) {
      addDependents();
      if (findLiveEntry(call).isEmpty()) {
        origins.add(entry.get().origin());
      }
    }
    return entry;
  }

  /**
   * Lists the calls that are likely to need their callees next, since each growth repeats all runs.
   * An actor that production refused has no reply to any call that the other made from there on.
   */
  private List<Event> listLaterCalls(Event call, Event entry) {
    Set<Site> ownSites =
        recording.getTrace(call.position().traceId()).events().stream()
            .map(Event::site)
            .collect(Collectors.toSet());
    return recording.getTrace(entry.position().traceId()).events().stream()
        .filter(later -> later.kind() == EventKind.CALL)
        .filter(later -> later.getPath().compareTo(entry.getPath()) > 0)
        .filter(
            later ->
                recording
                    .findCalleeEntry(later)
                    .filter(
                        callee ->
                            unansweredCalls.size() > MAX_SINGLE_CALLEE_COUNT
                                || !ownSites.contains(callee.site()))
                    .isPresent())
        .toList();
  }

  /**
   * Stops treating as inert each key that {@code steps} use otherwise than the recording does, and
   * makes the code that shares it live. Returns the first key that changed the set, if any.
   */
  public Optional<Resource> addChangedKeys(List<RunStep> steps) {
    if (scope == Scope.WHOLE || scope == Scope.SINGLE_KEY) {
      return Optional.empty();
    }
    List<Resource> keys =
        new ArrayList<>(inertKeys.listDeviations(steps.stream().map(RunStep::event).toList()));
    keys.addAll(listUnwrittenConstants(steps));
    int previousSize = entryIds.size();
    boolean affectsSearch =
        keys.stream()
            .anyMatch(key -> inertKeys.isCacheFill(key) || sharedKeys.countActors(key) > 1);
    keys.forEach(inertKeys::removeKey);
    for (int actor = 0; actor < source.eventsByActor().size(); actor++) {
      for (Resource key : keys) {
        sharedKeys.streamAccessors(actor, key).filter(this::canRun).forEach(this::addPathTo);
      }
    }
    if (!keys.isEmpty()) {
      addDependents();
    }
    return keys.stream().findFirst().filter(key -> affectsSearch || entryIds.size() > previousSize);
  }

  /**
   * Lists the constants that a stub's recorded reply rests on, but that live code did not write.
   */
  private List<Resource> listUnwrittenConstants(List<RunStep> steps) {
    List<Resource> keys = new ArrayList<>();
    for (RunStep stub : steps) {
      if (stub.execution() == RunStep.Execution.RECORDED && stub.actorIndex() >= 0) {
        listConstantsReadBehind(stub).stream()
            .filter(
                key ->
                    sharedKeys
                        .streamAccessors(stub.actorIndex(), key)
                        .anyMatch(event -> Events.isWrite(event) && contains(event)))
            .filter(
                key ->
                    steps.stream()
                        .filter(step -> step.actorIndex() == stub.actorIndex())
                        .flatMap(step -> step.event().accesses().stream())
                        .noneMatch(
                            access -> access.type().isWrite() && access.resource().overlaps(key)))
            .forEach(keys::add);
      }
    }
    return keys;
  }

  private List<Resource> listConstantsReadBehind(RunStep stub) {
    List<Event> events = source.eventsByActor().get(stub.actorIndex());
    return events.stream()
        .filter(call -> call.kind() == EventKind.CALL && call.site().equals(stub.event().site()))
        .filter(call -> call.operation().target().equals(stub.event().operation().target()))
        .flatMap(
            call ->
                recording.getTrace(call.position().traceId()).events().stream()
                    .filter(event -> event.getPath().isInside(call.getPath())))
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.type() == AccessType.READ)
        .map(Access::resource)
        .filter(inertKeys::isConstant)
        .map(Resource::withoutField)
        .distinct()
        .toList();
  }

  /**
   * As {@link #addCallee}, for a target that no recorded call reached and at which {@code service}
   * listens. Such calls share a process with the service's other requests, so that its in-process
   * locks hold. If the recording lacks the service, that process has an empty build digest.
   */
  public boolean addUnrecordedCallee(Event call, String service) {
    if (findEntries(call).findAny().isPresent()) {
      return false;
    }
    Origin origin =
        Stream.concat(origins.stream(), recording.streamEvents().map(Event::origin))
            .filter(each -> each.service().equals(service))
            .findFirst()
            .orElse(new Origin(0, service, "", ""));
    unrecordedEntries.put(
        call.operation().target(),
        new Event(
            EventKind.ENTRY,
            origin,
            call.site(),
            call.position(),
            call.task(),
            call.operation(),
            List.of(),
            List.of()));
    return addCallee(call);
  }

  /**
   * Returns the recorded calls with the route of {@code call} that have a live entry point. Those
   * of actors come first.
   */
  public List<Event> listRelayedCalls(Event call) {
    return streamRelayedCalls(call)
        .filter(
            other ->
                recording.getEntryPoints().listEntries(other).stream().anyMatch(this::contains))
        .toList();
  }

  /**
   * Makes the entry points behind the route of the replayed {@code call} live: those of the actors,
   * or else those of one other trace. Returns whether that added any.
   */
  public boolean addEntryPoints(Event call) {
    List<Event> senders = streamRelayedCalls(call).toList();
    int previousSize = entryIds.size();
    senders.stream()
        .filter(sender -> actorEvents.contains(sender) || sender.equals(senders.get(0)))
        .flatMap(sender -> recording.getEntryPoints().listEntries(sender).stream())
        .filter(entry -> inCatalog.test(entry.origin().service()))
        .forEach(
            entry -> {
              entryIds.add(entry.getId());
              origins.add(entry.origin());
            });
    addDependents();
    return entryIds.size() > previousSize;
  }

  private Stream<Event> streamRelayedCalls(Event call) {
    return recording
        .streamEvents()
        .filter(
            other ->
                other.kind() == EventKind.CALL
                    && !recording.getEntryPoints().listEntries(other).isEmpty()
                    && Events.describeRoute(other).equals(Events.describeRoute(call)))
        .sorted(Comparator.comparing(other -> !actorEvents.contains(other)));
  }

  /** Whether the recording shows a watched service at the target of {@code call}. */
  public boolean hasRecordedCallee(Event call) {
    return findEntries(call).findAny().isPresent();
  }

  /** Returns an entry of a live process at the target of {@code call}. */
  public Optional<Event> findLiveEntry(Event call) {
    return findEntries(call).filter(entry -> origins.contains(entry.origin())).findFirst();
  }

  /** Returns the entries at the target of {@code call}, those of its own trace and route first. */
  private Stream<Event> findEntries(Event call) {
    Event unrecorded = unrecordedEntries.get(call.operation().target());
    if (unrecorded != null) {
      return Stream.of(unrecorded);
    }
    return CalleeRouting.listSimilarCalls(recording, call).stream()
        .sorted(
            Comparator.comparing(
                    (Event other) -> other.position().traceId() != call.position().traceId())
                .thenComparing(
                    other -> !Events.describeRoute(other).equals(Events.describeRoute(call))))
        .flatMap(other -> recording.findCalleeEntry(other).stream());
  }

  /** Adds the callees of live routes, and whatever writes the keys that live code uses. */
  private void addDependents() {
    for (int previousSize = -1; previousSize != entryIds.size(); ) {
      previousSize = entryIds.size();
      List<Event> liveEvents = actorEvents.stream().filter(this::contains).toList();
      liveEvents.stream()
          .filter(event -> event.kind() == EventKind.CALL)
          .filter(call -> isForwarded(call) || mayChangeLiveMemory(call))
          .flatMap(call -> recording.findCalleeEntry(call).stream())
          .forEach(this::addPathTo);
      if (scope != Scope.SINGLE_KEY) {
        liveEvents.stream().flatMap(sharedKeys::streamDependents).forEach(this::addPathTo);
      }
      if (scope != Scope.WHOLE && scope != Scope.SINGLE_KEY) {
        liveEvents.stream()
            .flatMap(this::streamMessagePeers)
            .filter(this::canRun)
            .forEach(this::addPathTo);
      }
    }
  }

  /** A stub cannot release a lock that another route of a live process took in memory. */
  private boolean mayChangeLiveMemory(Event call) {
    return scope != Scope.WHOLE
        && scope != Scope.SINGLE_KEY
        && !isEffect(call)
        && recording.findCalleeEntry(call).map(Event::origin).filter(origins::contains).isPresent();
  }

  /** Streams the actors' deliveries of a publish, or their publish of a delivery. */
  private Stream<Event> streamMessagePeers(Event event) {
    return Events.isPublish(event)
        ? recording.listDeliveries(event).stream().filter(actorEvents::contains)
        : findOwnPublish(event).stream();
  }

  private Optional<Event> findOwnPublish(Event delivery) {
    return recording.findPublish(delivery).filter(actorEvents::contains);
  }

  private void addPathTo(Event event) {
    recording
        .streamEnclosingEntries(event)
        .filter(entry -> entryIds.add(entry.getId()))
        .forEach(
            entry -> {
              origins.add(entry.origin());
              recording
                  .findEvent(
                      new EventId(
                          entry.position().traceId(),
                          entry.getPath().getPrefix(entry.getPath().depth() - 1)))
                  .ifPresent(call -> routes.add(Events.describeRoute(call)));
            });
  }

  private boolean canRun(Event event) {
    return source.canRun(event);
  }
}
