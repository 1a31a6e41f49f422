package io.raceproof.replay.plan;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Extends the two traces of a witness back to the requests that checked the contested key for them:
 * a delivery's publisher, and the request that gave a client its id.
 */
record Workflows(Recording recording, Resource contested) {
  /**
   * One side of the witness.
   *
   * @param roots its root entries, from the witness's back to the one that starts the actor
   */
  private record Workflow(List<Event> roots, List<FollowUp> followUps) {
    Event getStart() {
      return roots.get(roots.size() - 1);
    }
  }

  /** Returns nothing if that adds no request, or if both sides belong to one workflow. */
  Optional<ActorSet> findActors(Event firstRoot, Event secondRoot) {
    List<Event> first = recording.listPublishers(firstRoot);
    List<Event> second = recording.listPublishers(secondRoot);
    List<Workflow> workflows =
        Stream.of(
                findClientWorkflow(first, second, false), findClientWorkflow(second, first, false))
            .flatMap(Optional::stream)
            .toList();
    if (workflows.size() < 2) {
      workflows = List.of(trimToCheck(first), trimToCheck(second));
    }
    return createActors(workflows);
  }

  /**
   * As {@link #findActors}, for clients that choose their ids. Such a link is weaker, because a
   * user's id also joins requests that do not depend on each other.
   */
  Optional<ActorSet> findActorsByChosenIds(Event firstRoot, Event secondRoot) {
    List<Event> first = recording.listPublishers(firstRoot);
    List<Event> second = recording.listPublishers(secondRoot);
    return findClientWorkflow(first, second, true)
        .flatMap(
            one ->
                findClientWorkflow(second, first, true)
                    .flatMap(other -> createActors(List.of(one, other))));
  }

  /** As {@link #findActors}, but starts each side at its first publisher, whatever that read. */
  Optional<ActorSet> findPublishers(Event firstRoot, Event secondRoot) {
    return createActors(
        Stream.of(firstRoot, secondRoot)
            .map(root -> new Workflow(recording.listPublishers(root), List.of()))
            .toList());
  }

  /**
   * Whether the publishers of the two deliveries wrote a common resource, in an order that matters.
   */
  boolean haveConflictingPublishers(Event firstRoot, Event secondRoot) {
    return streamPublisherEvents(firstRoot)
        .anyMatch(
            first ->
                streamPublisherEvents(secondRoot)
                    .anyMatch(
                        second ->
                            Events.hasAccessPair(first, second, Workflows::areConflictingWrites)));
  }

  private Stream<Event> streamPublisherEvents(Event root) {
    List<Event> roots = recording.listPublishers(root);
    return streamEvents(roots.subList(1, roots.size())).filter(event -> event.messages().isEmpty());
  }

  private static boolean areConflictingWrites(Access first, Access second) {
    return first.type().isWrite()
        && second.type().isWrite()
        && first.resource().overlaps(second.resource())
        && !Commutativity.commute(first.type(), second.type());
  }

  private static Optional<ActorSet> createActors(List<Workflow> workflows) {
    List<Event> roots = workflows.stream().flatMap(workflow -> workflow.roots.stream()).toList();
    if (roots.size() == 2 || Set.copyOf(roots).size() < roots.size()) {
      return Optional.empty();
    }
    return Optional.of(
        new ActorSet.Traces(
            workflows.stream().map(Workflow::getStart).sorted(Events.BY_START).toList(),
            workflows.stream().flatMap(workflow -> workflow.followUps.stream()).toList()));
  }

  private Workflow trimToCheck(List<Event> roots) {
    int count = roots.size();
    while (count > 1 && streamEvents(roots.subList(count - 1, count)).noneMatch(this::isCheck)) {
      count--;
    }
    return new Workflow(roots.subList(0, count), List.of());
  }

  private boolean isCheck(Event event) {
    return event.accesses().stream()
        .anyMatch(
            access -> access.type() == AccessType.READ && access.resource().overlaps(contested));
  }

  private Optional<Workflow> findClientWorkflow(
      List<Event> roots, List<Event> otherRoots, boolean byChosenId) {
    return recording
        .streamEvents()
        .filter(this::isCheck)
        .flatMap(check -> recording.findRoot(check).stream())
        .flatMap(root -> recording.listPublishers(root).stream())
        .filter(root -> !roots.contains(root) && !otherRoots.contains(root))
        .sorted(Events.BY_START.reversed())
        .flatMap(predecessor -> findFollowUp(predecessor, roots, otherRoots, byChosenId).stream())
        .findFirst()
        .map(
            followUp ->
                new Workflow(
                    Stream.concat(roots.stream(), Stream.of(followUp.predecessor())).toList(),
                    List.of(followUp)));
  }

  /**
   * Two requests are one client's if a value first appears in one's response and returns in the
   * other, and the first writes a record that the second uses. Neither the value nor the record may
   * be shared with the other side of the witness, as a product's id is. With {@code byChosenId} the
   * value is in both requests instead, and names the record.
   */
  private Optional<FollowUp> findFollowUp(
      Event predecessor, List<Event> roots, List<Event> otherRoots, boolean byChosenId) {
    Event entry = roots.get(roots.size() - 1);
    Event otherEntry = otherRoots.get(otherRoots.size() - 1);
    if (!Stream.of(predecessor, entry, otherEntry).allMatch(Events::isHttpExchange)
        || Events.isCertainlyBefore(
            entry.position().startMicros(),
            entry,
            predecessor.position().endMicros(),
            predecessor)) {
      return Optional.empty();
    }
    Map<String, String> namesByValue = recording.findIssuedValues(predecessor);
    Map<String, String> otherFields = HttpFields.parseRequest(otherEntry);
    Map<String, String> responseNames = new TreeMap<>();
    HttpFields.parseRequest(entry)
        .forEach(
            (name, value) -> {
              if (namesByValue.containsKey(value) && !value.equals(otherFields.get(name))) {
                responseNames.put(name, namesByValue.get(value));
              }
            });
    Set<Resource> privateKeys = collectKeys(roots);
    privateKeys.removeAll(collectKeys(otherRoots));
    return recording
        .streamEvents()
        .filter(
            event ->
                event.accesses().stream()
                    .anyMatch(
                        access ->
                            access.type().isWrite()
                                && privateKeys.contains(access.resource().withoutField())))
        .filter(
            write ->
                recording
                    .findRoot(write)
                    .filter(root -> recording.listPublishers(root).contains(predecessor))
                    .isPresent())
        .map(
            creation ->
                byChosenId
                    ? new FollowUp(
                        entry,
                        predecessor,
                        creation,
                        Map.of(),
                        findChosenNames(entry, otherEntry, predecessor, creation))
                    : new FollowUp(entry, predecessor, creation, responseNames))
        .filter(followUp -> !followUp.listIdNames().isEmpty())
        .findFirst();
  }

  private static Set<String> findChosenNames(
      Event entry, Event otherEntry, Event predecessor, Event creation) {
    Collection<String> sent = HttpFields.parseRequest(predecessor).values();
    Collection<String> shared = HttpFields.parseRequest(otherEntry).values();
    return HttpFields.parseRequest(entry).entrySet().stream()
        .filter(
            field ->
                !field.getValue().isEmpty()
                    && sent.contains(field.getValue())
                    && !shared.contains(field.getValue())
                    && creation.accesses().stream()
                        .anyMatch(
                            access ->
                                access.type().isWrite()
                                    && Tokens.matchWords(List.of(field.getValue()))
                                        .matcher(access.resource().key())
                                        .find()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private Set<Resource> collectKeys(List<Event> roots) {
    return streamEvents(roots)
        .flatMap(event -> event.accesses().stream())
        .map(access -> access.resource().withoutField())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private Stream<Event> streamEvents(List<Event> roots) {
    return roots.stream()
        .flatMap(root -> recording.getTrace(root.position().traceId()).events().stream());
  }
}
