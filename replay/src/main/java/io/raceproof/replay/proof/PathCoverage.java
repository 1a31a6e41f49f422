package io.raceproof.replay.proof;

import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.ActorSet;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.stub.RepeatedKeys;
import io.raceproof.stores.api.StoreDrivers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recorded work that a plan's runs have not repeated. Code that did not run has not been
 * shown to be harmless.
 *
 * @param rerunProof the proof that the runs repeat on another build; null on the recorded build
 */
record PathCoverage(ReplayPlan plan, @Nullable Proof rerunProof) {
  static final String SETTINGS_REMEDY =
      "give the services in the catalog the settings and credentials that they need";
  static final String EXCLUSION_REMEDY =
      "look for a lock that fails to exclude in production or a read from a lagging replica, and check that the sandbox has production's settings and schema; RACEPROOF_SANDBOX_LOG=1 logs each run";
  private static final String RERUN_REMEDY =
      SETTINGS_REMEDY + "; if the build no longer has this request or key, delete the report";

  /** Something that an actor did in production, and the test for a step that repeats it. */
  private record Work(String description, Predicate<RunStep> repetition) {
    boolean isRepeatedIn(Run run) {
      return run.steps().stream().anyMatch(repetition);
    }
  }

  /** Finds work of an actor that none of {@code runs} has. */
  Optional<Verdict.Inconclusive> findUnrepeatedWork(List<Run> runs) {
    List<Event> entries = runs.stream().flatMap(Run::streamEvents).toList();
    return RejectedRequests.findDoubt(plan.actors().listEntries(), entries)
        .or(
            () ->
                listWork().stream()
                    .filter(work -> runs.stream().noneMatch(work::isRepeatedIn))
                    .findFirst()
                    .map(
                        work ->
                            new Verdict.Inconclusive(
                                "In the sandbox, " + work.description + " in no run",
                                rerunProof == null ? SETTINGS_REMEDY : RERUN_REMEDY)));
  }

  /**
   * Finds an anomaly whose actors both completed their work in production, but in none of {@code
   * runs} together and from reads as stale. Whatever refuses or excludes one of them in the sandbox
   * did not do so there.
   */
  Optional<Verdict.Inconclusive> findUnexplainedAnomaly(List<Run> runs) {
    List<Work> work = listWork();
    boolean overlapped = hasOverlappedUpdates();
    return hasInterveningWriter()
            || runs.stream()
                .anyMatch(
                    run ->
                        work.stream().allMatch(each -> each.isRepeatedIn(run))
                            && (!overlapped || haveSharedBasis(run)))
        ? Optional.empty()
        : Optional.of(createExclusionDoubt());
  }

  /** Whether in production each of two actors wrote after a read that lacked the other's write. */
  boolean hasOverlappedUpdates() {
    return haveSharedBasis(
        plan.eventsByActor().get(0),
        plan.eventsByActor().get(1),
        (read, write) ->
            Events.isCertainlyBefore(
                read.position().endMicros(), read, write.position().startMicros(), write));
  }

  /**
   * Finds two updates from one value that none of {@code runs} repeats. A read from a lagging
   * replica follows the write that it lacks, so its times show no anomaly.
   */
  Optional<Verdict.Inconclusive> findUnexplainedStaleRead(List<Run> runs) {
    return haveSharedBasis(
                plan.eventsByActor().get(0), plan.eventsByActor().get(1), (read, write) -> false)
            && !hasInterveningWriter()
            && runs.stream().noneMatch(this::haveSharedBasis)
        ? Optional.of(createExclusionDoubt())
        : Optional.empty();
  }

  /**
   * Finds a check whose arguments select a part of the contested key, as a range of dates does, if
   * the actors' parts are disjoint. Pairs whose parts overlap have the same witness class, so this
   * pair does not stand for them.
   */
  Optional<Verdict.Inconclusive> findDisjointChecks(List<Run> runs) {
    List<Event> checks =
        plan.eventsByActor().stream()
            .flatMap(events -> findUpdate(events).stream())
            .map(Update::read)
            .toList();
    boolean disjoint =
        checks.size() == 2
            && checks.get(0).site().equals(checks.get(1).site())
            && collectResources(checks.get(0)).equals(collectResources(checks.get(1)))
            && !checks.get(0).operation().request().equals(checks.get(1).operation().request())
            && plan.listActors().stream()
                .allMatch(actor -> countCheckResults(runs, actor, checks.get(actor)) == 1);
    return disjoint
        ? Optional.of(
            new Verdict.Inconclusive(
                "Both requests check and then write "
                    + plan.contested().key()
                    + " without waiting for each other, but their arguments select different data, so the replay does not test requests whose data overlaps",
                "wait for a replay of such requests, or make the check and the write atomic"))
        : Optional.empty();
  }

  /**
   * Finds an idempotency key that two actors share in the sandbox, although none of their recorded
   * keys is shared and none of {@code runs} repeats that.
   */
  Optional<Verdict.Inconclusive> findUnrepeatedKeys(List<Run> runs) {
    RepeatedKeys keys = new RepeatedKeys(plan.declarations());
    Set<KeyRelation> replayed =
        runs.stream()
            .map(run -> compareKeys(keys, listEvents(run, 0), listEvents(run, 1)))
            .collect(Collectors.toSet());
    return replayed.contains(KeyRelation.EQUAL)
            && !replayed.contains(KeyRelation.DIFFERENT)
            && compareKeys(keys, plan.eventsByActor().get(0), plan.eventsByActor().get(1))
                == KeyRelation.DIFFERENT
        ? Optional.of(
            new Verdict.Inconclusive(
                "In production the requests sent different idempotency keys, but in the sandbox they send the same",
                ProcessHistory.REMEDY))
        : Optional.empty();
  }

  private enum KeyRelation {
    ABSENT,
    EQUAL,
    DIFFERENT
  }

  private static KeyRelation compareKeys(RepeatedKeys keys, List<Event> first, List<Event> second) {
    Set<String> firstKeys = keys.collectKeys(first.stream());
    Set<String> secondKeys = keys.collectKeys(second.stream());
    if (firstKeys.isEmpty() || secondKeys.isEmpty()) {
      return KeyRelation.ABSENT;
    }
    return firstKeys.containsAll(secondKeys) || secondKeys.containsAll(firstKeys)
        ? KeyRelation.EQUAL
        : KeyRelation.DIFFERENT;
  }

  private static long countCheckResults(List<Run> runs, int actor, Event check) {
    return runs.stream()
        .flatMap(run -> listEvents(run, actor).stream())
        .filter(
            event ->
                event.site().equals(check.site())
                    && !event.accesses().isEmpty()
                    && event.accesses().stream().noneMatch(access -> access.type().isWrite()))
        .map(event -> event.operation().response())
        .distinct()
        .count();
  }

  private static Set<Resource> collectResources(Event event) {
    return event.accesses().stream().map(Access::resource).collect(Collectors.toSet());
  }

  private static List<Event> listEvents(Run run, int actor) {
    return run.steps().stream()
        .filter(step -> step.actorIndex() == actor)
        .map(RunStep::event)
        .toList();
  }

  private Verdict.Inconclusive createExclusionDoubt() {
    return new Verdict.Inconclusive(
        "In production both requests acted on "
            + plan.contested().key()
            + " without seeing each other, but in the sandbox one of them always waits or stops earlier",
        EXCLUSION_REMEDY);
  }

  /** Whether {@code repetition} lacks recorded work that {@code original} has. */
  boolean omitsWork(Run repetition, Run original) {
    return listWork().stream()
        .anyMatch(work -> work.isRepeatedIn(original) && !work.isRepeatedIn(repetition));
  }

  /** An actor's first write to the contested key, and its last read of what that write changes. */
  private record Update(Event read, Access value, Event write) {}

  private boolean haveSharedBasis(Run run) {
    List<Event> events = run.streamEvents().toList();
    return haveSharedBasis(
        listEvents(run, 0),
        listEvents(run, 1),
        (read, write) -> events.indexOf(read) < events.indexOf(write));
  }

  /** Whether both actors update the contested key from a read that lacks the other's write. */
  private boolean haveSharedBasis(
      List<Event> firstActor, List<Event> secondActor, BiPredicate<Event, Event> precedes) {
    return findUpdate(firstActor)
        .flatMap(
            first ->
                findUpdate(secondActor)
                    .filter(
                        second ->
                            (first.value.resource().equals(second.value.resource())
                                    && first.value.before().isKnownEqual(second.value.before()))
                                || (precedes.test(first.read, second.write)
                                    && precedes.test(second.read, first.write))))
        .isPresent();
  }

  private Optional<Update> findUpdate(List<Event> events) {
    return events.stream()
        .filter(this::writesGuardedKey)
        .findFirst()
        .flatMap(
            write ->
                events.stream()
                    .takeWhile(event -> !event.equals(write))
                    .flatMap(
                        read ->
                            read.accesses().stream()
                                .filter(
                                    value ->
                                        value.type() == AccessType.READ
                                            && plan.isContested(value.resource().key())
                                            && write.accesses().stream()
                                                .anyMatch(
                                                    access ->
                                                        access.type().isWrite()
                                                            && access
                                                                .resource()
                                                                .overlaps(value.resource())))
                                .limit(1)
                                .map(value -> new Update(read, value, write)))
                    .reduce((earlier, later) -> later));
  }

  private List<Work> listWork() {
    List<Work> work = new ArrayList<>();
    for (int actor : plan.listActors()) {
      // Another build may divide a request into other branches.
      Predicate<RunStep> own =
          step ->
              step.actorIndex() == actor
                  || (rerunProof != null && plan.actors() instanceof ActorSet.Branches);
      List<Event> recorded =
          plan.eventsByActor().get(actor).stream().filter(plan.liveSet()::contains).toList();
      recorded.stream()
          .filter(event -> writesGuardedKey(event) && isSerialWork(event, this::writesGuardedKey))
          .findFirst()
          .ifPresent(
              write ->
                  work.add(
                      new Work(
                          describeSite(write)
                              + " makes its recorded write to "
                              + streamGuardedWrites(write).findFirst().orElseThrow().key(),
                          own.and(step -> writesGuardedKey(step.event())))));
      for (Event call : recorded) {
        Predicate<Event> sameTarget =
            event ->
                isEffect(event) && event.operation().target().equals(call.operation().target());
        if (isEffect(call) && isSerialWork(call, sameTarget)) {
          work.add(
              new Work(
                  describeSite(call) + " makes its recorded call to " + call.operation().target(),
                  own.and(step -> sameTarget.test(step.event()))));
        }
      }
    }
    return work;
  }

  /** A fix removes the work that only the race caused, which no reference of the proof has. */
  private boolean isSerialWork(Event recorded, Predicate<Event> repetition) {
    Certificate certificate = rerunProof == null ? null : rerunProof.certificate();
    return certificate == null
        || certificate.references().stream()
            .flatMap(Run::streamEvents)
            .anyMatch(
                event ->
                    event.position().traceId() == recorded.position().traceId()
                        && repetition.test(event));
  }

  /**
   * Whether {@code event} is a declared effect, or accesses the contested key or one of the harm.
   */
  boolean isGuardedOperation(Event event) {
    return isEffect(event)
        || event.accesses().stream()
            .anyMatch(access -> isGuardedKey(access.resource().withoutField()));
  }

  private boolean isEffect(Event event) {
    return event.kind() == EventKind.CALL
        && Events.findDependencyKind(event, plan.declarations()) == Dependency.Kind.EFFECT;
  }

  private boolean writesGuardedKey(Event event) {
    return streamGuardedWrites(event).findAny().isPresent();
  }

  /** A fix may replace the contested key, if it still writes another key of the harm. */
  private Stream<Resource> streamGuardedWrites(Event event) {

    return event.accesses().stream()
        .filter(access -> access.type().isWrite())
        .map(access -> access.resource().withoutField())
        .filter(this::isGuardedKey);
  }

  private boolean isGuardedKey(Resource key) {
    List<String> harmedKeys = rerunProof == null ? List.of() : rerunProof.diagnosis().resources();
    return plan.isContested(key.key())
        || harmedKeys.stream()
            .anyMatch(
                harmed ->
                    StoreDrivers.getPattern(new Resource(key.store(), harmed, ""))
                        .equals(StoreDrivers.getPattern(key)));
  }

  /** A write by a third request between those of the actors may have admitted the later one. */
  private boolean hasInterveningWriter() {
    Set<Event> actorEvents =
        plan.eventsByActor().stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<Boolean, List<Position>> writesByOwnership =
        plan.recording()
            .streamEvents()
            .filter(
                event ->
                    event.accesses().stream()
                        .anyMatch(
                            access ->
                                access.type().isWrite()
                                    && access.resource().overlaps(plan.contested())))
            .collect(
                Collectors.partitioningBy(
                    actorEvents::contains,
                    Collectors.mapping(Event::position, Collectors.toList())));
    List<Position> own = writesByOwnership.getOrDefault(true, List.of());
    return writesByOwnership.getOrDefault(false, List.of()).stream()
        .anyMatch(
            third ->
                own.stream().anyMatch(write -> write.startMicros() < third.endMicros())
                    && own.stream().anyMatch(write -> third.startMicros() < write.endMicros()));
  }

  private static String describeSite(Event event) {
    return event.origin().service() + " " + event.site().endpoint();
  }
}
