package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What a replay runs.
 *
 * @param contested the witness's key
 * @param unboundedPatterns whether production's code sites access keys of many patterns
 * @param eventsByActor each actor's recorded events, and last those that belong to no actor
 * @param issueOrder see {@link IssueOrder}; empty if there is none
 */
public record ReplayPlan(
    Recording recording,
    Declarations declarations,
    Resource contested,
    boolean unboundedPatterns,
    ActorSet actors,
    List<List<Event>> eventsByActor,
    LiveSet liveSet,
    ArgumentNoise argumentNoise,
    LazyLoads lazyLoads,
    List<Integer> issueOrder) {
  /**
   * Whether {@code key} is the contested key, apart from ids that a run allocates anew. A SQL row
   * has several keys, so any of its table's counts.
   */
  public boolean isContested(String key) {
    return haveSamePattern(contested, key);
  }

  /**
   * Whether two actors conflicted in production on a key like {@code key}, which then has a witness
   * of its own.
   */
  public boolean hasRecordedConflict(String key) {
    return eventsByActor.get(0).stream()
        .anyMatch(
            first ->
                eventsByActor.get(1).stream()
                    .anyMatch(
                        second ->
                            Events.hasAccessPair(
                                first,
                                second,
                                (access, other) ->
                                    access.resource().overlaps(other.resource())
                                        && !Commutativity.commute(access.type(), other.type())
                                        && haveSamePattern(
                                            access.resource().withoutField(), key))));
  }

  /** Whether an actor read a key like {@code key} in production. */
  public boolean hasRecordedRead(String key) {
    return eventsByActor.stream()
        .flatMap(List::stream)
        .flatMap(event -> event.accesses().stream())
        .anyMatch(
            access ->
                access.type().isRead() && haveSamePattern(access.resource().withoutField(), key));
  }

  /** Whether every actor wrote a key like {@code key} in production. */
  public boolean isWrittenByAll(String key) {
    return listActors().stream()
        .allMatch(
            actor ->
                eventsByActor.get(actor).stream()
                    .flatMap(event -> event.accesses().stream())
                    .anyMatch(
                        access ->
                            access.type().isWrite()
                                && haveSamePattern(access.resource().withoutField(), key)));
  }

  private static boolean haveSamePattern(Resource resource, String key) {
    return StoreDrivers.getPattern(new Resource(resource.store(), key, ""))
        .equals(StoreDrivers.getPattern(resource));
  }

  /** Whether some actor first reads the contested key and later writes it. */
  public boolean isCheckThenAct() {
    return eventsByActor.stream()
        .map(
            events ->
                events.stream()
                    .flatMap(event -> event.accesses().stream())
                    .filter(access -> access.resource().overlaps(contested))
                    .map(Access::type)
                    .toList())
        .anyMatch(
            types ->
                types.indexOf(AccessType.READ) == 0
                    && types.stream().anyMatch(AccessType::isWrite));
  }

  /**
   * Whether each recorded message of the actors has a recorded delivery to each of its consumers.
   */
  public boolean hasAllDeliveries() {
    return eventsByActor.stream()
        .flatMap(List::stream)
        .filter(Events::isPublish)
        .allMatch(
            publish ->
                recording.listDeliveries(publish).stream()
                    .map(Event::site)
                    .toList()
                    .containsAll(
                        recording
                            .streamEvents()
                            .filter(entry -> Events.reachesConsumer(publish, entry))
                            .map(Event::site)
                            .toList()));
  }

  ReplayPlan withIssueOrder(List<Integer> order) {
    return new ReplayPlan(
        recording,
        declarations,
        contested,
        unboundedPatterns,
        actors,
        eventsByActor,
        liveSet,
        argumentNoise,
        lazyLoads,
        order);
  }

  /** Returns this plan with the live set of {@code scope}, which must not be the subtrees'. */
  public ReplayPlan withScope(Scope scope) {
    ReplayPlan plan = withLiveSet(liveSet.withScope(scope));
    boolean grown = scope == Scope.FEASIBLE_ORDER;
    while (grown) {
      grown = plan.liveSet.addWholeCallees(new OutsideOrder(plan).listOrderingCalls());
    }
    return plan;
  }

  /** Returns this plan with every catalog service of its actors live. */
  public ReplayPlan withAllServices() {
    return widenLiveSet(LiveSet::addAllEntries);
  }

  /** Returns this plan with those catalog services live whose commands conflict with an actor's. */
  public ReplayPlan withConflictingServices() {
    return widenLiveSet(LiveSet::addConflictingEntries);
  }

  /** A slice keeps its inert keys, which would otherwise multiply the schedules. */
  private ReplayPlan widenLiveSet(Consumer<LiveSet> growth) {
    LiveSet wider =
        liveSet.withScope(liveSet.getScope() == Scope.WHOLE ? Scope.WHOLE : Scope.FEASIBLE_ORDER);
    wider.addAll(liveSet);
    growth.accept(wider);
    return withLiveSet(wider);
  }

  private ReplayPlan withLiveSet(LiveSet replacement) {
    return new ReplayPlan(
        recording,
        declarations,
        contested,
        unboundedPatterns,
        actors,
        eventsByActor,
        replacement,
        argumentNoise,
        lazyLoads,
        issueOrder);
  }

  /**
   * Adopts the live callees, noisy arguments and lazy loads that the runs of {@code explored} have
   * found. That plan must differ from this one only in its data.
   */
  public void adoptGrowth(ReplayPlan explored) {
    liveSet.addAll(explored.liveSet);
    argumentNoise.addAll(explored.argumentNoise);
    lazyLoads.addAll(explored.lazyLoads);
  }

  /** Whether the search can leave the order of the accesses to {@code resource} to chance. */
  public boolean ignoresOrderOf(Resource resource) {
    return (liveSet.getScope() == Scope.SINGLE_KEY || liveSet.getInertKeys().contains(resource))
        && !resource.overlaps(contested);
  }

  /** Whether {@code event} has accesses, and {@link #ignoresOrderOf} holds for each. */
  public boolean accessesOnlyInertKeys(Event event) {
    return !event.accesses().isEmpty()
        && event.accesses().stream().map(Access::resource).allMatch(this::ignoresOrderOf);
  }

  /** Whether the runs give {@code command} its recorded result in any schedule. */
  public boolean keepsRecordedResult(Event command) {
    return liveSet.getScope() == Scope.SINGLE_KEY
        && command.accesses().stream().noneMatch(access -> access.resource().overlaps(contested));
  }

  /**
   * Whether schedules count {@code operation}. What only a cache miss causes would shift the counts
   * from run to run.
   */
  public boolean isCounted(Event operation) {
    return !liveSet.getScope().ignoresCacheMisses()
        || !liveSet.getInertKeys().followsCacheMiss(operation, this::ignoresOrderOf);
  }

  public List<Integer> listActors() {
    return IntStream.range(0, actors.size()).boxed().toList();
  }

  /** Returns the actor that publishes the message whose delivery starts {@code actor}. */
  public Optional<Integer> findPublisher(int actor) {
    return actors instanceof ActorSet.Traces
        ? recording
            .findPublish(actors.roots().get(actor))
            .flatMap(
                publish ->
                    listActors().stream()
                        .filter(other -> eventsByActor.get(other).contains(publish))
                        .findFirst())
        : Optional.empty();
  }
}
