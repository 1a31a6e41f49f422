package io.raceproof.replay.plan;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the actors of a replay, and their issue order, from a witness's traces. */
public final class Planner {
  private static final int MAX_THIRD_ACTOR_COUNT = 2;

  private final Witness witness;
  private final Recording recording;
  private final Declarations declarations;
  private final Predicate<String> inCatalog;
  private final Event first;
  private final Event second;

  public Planner(Candidate candidate, Declarations declarations, Predicate<String> inCatalog) {
    this.declarations = declarations;
    this.inCatalog = inCatalog;
    witness = candidate.witness();
    recording = new Recording(candidate.traces());
    first = requireEvent(witness.first());
    second = requireEvent(witness.second());
  }

  /** Plans the two conflicting actors, or returns nothing if their trace orders the accesses. */
  public Optional<ReplayPlan> planPair() {
    if (first.position().traceId() != second.position().traceId()) {
      return Optional.of(createPlan(new ActorSet.Traces(listRoots())));
    }
    return findBranches().map(branches -> createPlan(branches.createActors(getRoot(first), false)));
  }

  /** Plans the pair with each issue order that the recording allows but does not establish. */
  public List<ReplayPlan> planUncertainIssueOrders() {
    return planPair().stream()
        .flatMap(
            pair ->
                Stream.concat(
                        new IssueOrder(recording)
                            .listUncertainOrders(pair.actors(), first, second).stream(),
                        new OutsideCauses(pair).findCallbackOrder().stream())
                    .distinct()
                    .map(order -> createPlan(pair.actors()).withIssueOrder(order)))
        .toList();
  }

  /** Plans the pair with the earlier requests of their workflows, if there are any. */
  public Optional<ReplayPlan> planWorkflows() {
    Workflows workflows = new Workflows(recording, getContested());
    // Such deliveries may maintain a copy, which diverges if the publishes reverse the writes.
    boolean mayCopySource =
        overwritesContestedKey(first)
            && overwritesContestedKey(second)
            && workflows.haveConflictingPublishers(getRoot(first), getRoot(second));
    return workflows
        .findActors(getRoot(first), getRoot(second))
        .map(this::createPlan)
        .or(() -> mayCopySource ? planPublishers() : Optional.empty());
  }

  /** Plans the pair with the earlier requests that carry ids which their clients chose. */
  public Optional<ReplayPlan> planChosenWorkflows() {
    return new Workflows(recording, getContested())
        .findActorsByChosenIds(getRoot(first), getRoot(second))
        .map(this::createPlan);
  }

  private boolean overwritesContestedKey(Event event) {
    return event.accesses().stream()
        .anyMatch(
            access ->
                access.type() == AccessType.WRITE && access.resource().overlaps(getContested()));
  }

  /** Plans the pair with the requests that published their messages, if there are any. */
  public Optional<ReplayPlan> planPublishers() {
    return new Workflows(recording, getContested())
        .findPublishers(getRoot(first), getRoot(second))
        .map(this::createPlan)
        .filter(
            plan ->
                plan.liveSet().getOrigins().stream()
                    .allMatch(origin -> inCatalog.test(origin.service())));
  }

  private Optional<ParallelBranches> findBranches() {
    List<Event> events =
        Stream.of(first, second).sorted(Comparator.comparing(Event::getPath)).toList();
    return Optional.of(
            new ParallelBranches(
                recording.getTrace(first.position().traceId()),
                witness,
                events.get(0),
                events.get(1)))
        .filter(ParallelBranches::isConcurrent);
  }

  /**
   * Plans the pair with each related trace that wrote the contested key while both were running,
   * with an insert that overtook it, with the second worker of a requeued task, or with the
   * parallel branches that overlapped it.
   */
  public List<ReplayPlan> planFurtherActors() {
    if (first.position().traceId() == second.position().traceId()) {
      return findBranches().stream()
          .map(branches -> branches.createActors(getRoot(first), true))
          .filter(actors -> actors.size() > 2)
          .map(this::createPlan)
          .toList();
    }
    if (witness.anomaly() == Anomaly.NONE) {
      return Stream.concat(
              new OvertakenInserts(recording, getContested()).listActors(first, second).stream(),
              new RequeuedWork(recording, getContested()).findActors(first, second).stream())
          .limit(MAX_THIRD_ACTOR_COUNT)
          .map(this::createPlan)
          .toList();
    }
    List<Event> roots = listRoots();
    Set<Site> thirdSites = new HashSet<>();
    return witness.relatedTraceIds().stream()
        .map(recording::getTrace)
        .filter(trace -> writesKeyAfter(trace, roots.get(1).position().startMicros()))
        .flatMap(trace -> trace.findRootEntry().stream())
        .filter(root -> !roots.contains(root) && thirdSites.add(root.site()))
        .limit(MAX_THIRD_ACTOR_COUNT)
        .map(third -> createPlan(new ActorSet.Traces(List.of(roots.get(0), roots.get(1), third))))
        // A third log line or equal cache fill shows nothing that the pair did not.
        .filter(plan -> !plan.liveSet().getInertKeys().contains(plan.contested()))
        .toList();
  }

  /**
   * Whether {@code trace} started before the witness ended, and wrote its key after {@code
   * startMicros}.
   */
  private boolean writesKeyAfter(Trace trace, long startMicros) {
    return trace.events().stream()
        .filter(event -> event.position().endMicros() > startMicros)
        .filter(event -> event.position().traceStartMicros() < witness.endMicros())
        .flatMap(event -> event.accesses().stream())
        .anyMatch(
            access -> access.type().isWrite() && access.resource().hashKey() == witness.keyHash());
  }

  /** Plans the traces of {@code events}, in that order, as one actor each. */
  public ReplayPlan planTracesOf(List<Event> events) {
    return createPlan(new ActorSet.Traces(events.stream().map(this::getRoot).distinct().toList()));
  }

  private List<Event> listRoots() {
    List<Event> roots =
        Stream.of(first, second).map(this::getRoot).sorted(Events.BY_START).toList();
    return new IssueOrder(recording).isIssuedBefore(roots.get(1), roots.get(0))
        ? List.of(roots.get(1), roots.get(0))
        : roots;
  }

  private static List<List<Event>> assignEvents(Recording recording, ActorSet actors) {
    List<List<Event>> eventsByActor =
        Stream.<List<Event>>generate(ArrayList::new).limit(actors.size() + 1L).toList();
    Set<Long> assignedTraceIds =
        actors.roots().stream()
            .map(root -> root.position().traceId())
            .collect(Collectors.toCollection(HashSet::new));
    for (int rootIndex = 0; rootIndex < actors.roots().size(); rootIndex++) {
      for (Event event :
          recording.getTrace(actors.roots().get(rootIndex).position().traceId()).events()) {
        int actor = actors.findActor(rootIndex, event.position().label());
        addWithDeliveries(
            recording,
            event,
            eventsByActor.get(actor == RunStep.SHARED_ACTOR ? actors.size() : actor),
            assignedTraceIds);
      }
    }
    for (FollowUp followUp : actors.followUps()) {
      List<Event> events = eventsByActor.get(actors.roots().indexOf(followUp.predecessor()));
      recording
          .getTrace(followUp.entry().position().traceId())
          .events()
          .forEach(event -> addWithDeliveries(recording, event, events, assignedTraceIds));
    }
    return eventsByActor;
  }

  private ReplayPlan createPlan(ActorSet actors) {
    List<List<Event>> eventsByActor = assignEvents(recording, actors);
    List<Event> required =
        Stream.concat(Stream.of(first, second), actors.followUps().stream().map(FollowUp::creation))
            .toList();
    LiveSet liveSet =
        LiveSet.select(
            new PlanSource(recording, eventsByActor, declarations, inCatalog, required, null));

    return new ReplayPlan(
        recording,
        declarations,
        getContested(),
        witness.signature().patternId() == Signature.ANY_PATTERN,
        actors,
        eventsByActor,
        liveSet,
        new ArgumentNoise(),
        new LazyLoads(),
        new IssueOrder(recording).listActors(actors, first, second));
  }

  /**
   * Plans the trace {@code traceId} alone, with the paths to its {@code required} events live where
   * the catalog allows.
   */
  public static ReplayPlan planProbe(
      ReplayPlan parent,
      List<Trace> traces,
      long traceId,
      Predicate<String> inCatalog,
      Predicate<Event> required) {
    Recording recording = new Recording(traces);
    ActorSet actors =
        new ActorSet.Traces(List.of(recording.getTrace(traceId).findRootEntry().orElseThrow()));
    List<List<Event>> eventsByActor = assignEvents(recording, actors);
    LiveSet whole =
        new LiveSet(
            createProbeSource(parent, recording, eventsByActor, inCatalog, required), Scope.WHOLE);
    return new ReplayPlan(
        recording,
        parent.declarations(),
        parent.contested(),
        parent.unboundedPatterns(),
        actors,
        eventsByActor,
        whole.isSmall() ? whole : whole.withScope(Scope.RECORDED_ORDER),
        parent.argumentNoise(),
        parent.lazyLoads(),
        List.of());
  }

  private static PlanSource createProbeSource(
      ReplayPlan parent,
      Recording recording,
      List<List<Event>> eventsByActor,
      Predicate<String> inCatalog,
      Predicate<Event> required) {
    return new PlanSource(
        recording,
        eventsByActor,
        parent.declarations(),
        inCatalog,
        eventsByActor.get(0).stream()
            .filter(required)
            .filter(event -> PlanSource.canRun(recording, inCatalog, event))
            .toList(),
        null);
  }

  /** Plans the actors of {@code parent} from their roots in {@code subtrees}. */
  static ReplayPlan planSubtrees(
      ReplayPlan parent,
      Recording subtrees,
      List<Event> required,
      OmittedCallers callers,
      Scope scope) {
    ActorSet actors =
        new ActorSet.Traces(
            parent.actors().roots().stream()
                .map(root -> subtrees.findRoot(root).orElseThrow())
                .toList());
    List<List<Event>> eventsByActor = assignEvents(subtrees, actors);
    return new ReplayPlan(
        subtrees,
        parent.declarations(),
        parent.contested(),
        parent.unboundedPatterns(),
        actors,
        eventsByActor,
        new LiveSet(
            new PlanSource(
                subtrees,
                eventsByActor,
                parent.declarations(),
                parent.liveSet().getCatalog(),
                required,
                callers),
            scope),
        parent.argumentNoise(),
        parent.lazyLoads(),
        List.of());
  }

  private Resource getContested() {
    return first.accesses().stream()
        .map(Access::resource)
        .min(Comparator.comparing(resource -> resource.hashKey() != witness.keyHash()))
        .orElseThrow()
        .withoutField();
  }

  private static void addWithDeliveries(
      Recording recording, Event event, List<Event> events, Set<Long> assignedTraceIds) {
    events.add(event);
    if (!Events.isPublish(event)) {
      return;
    }
    for (Event delivery : recording.listDeliveries(event)) {
      if (assignedTraceIds.add(delivery.position().traceId())) {
        recording
            .getTrace(delivery.position().traceId())
            .events()
            .forEach(each -> addWithDeliveries(recording, each, events, assignedTraceIds));
      }
    }
  }

  private Event getRoot(Event event) {
    return requireEvent(new EventId(event.position().traceId(), StepPath.of(0)));
  }

  private Event requireEvent(EventId id) {
    return recording
        .findEvent(id)
        .orElseThrow(
            () ->
                new SandboxException(
                    "The candidate's traces lack step "
                        + id.path()
                        + " of trace "
                        + Long.toHexString(id.traceId()),
                    "wait for a later occurrence"));
  }
}
