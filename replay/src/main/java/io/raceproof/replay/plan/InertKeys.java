package io.raceproof.replay.plan;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.api.StoreDrivers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys whose recorded accesses give the actors the same data in any order: counters, logs,
 * constants, time stamps and cache fills. They neither make a service live nor multiply the
 * schedules. Any other key that two actors share is <em>coupled</em>. Not thread-safe.
 */
public final class InertKeys {

  private enum Kind {
    READ_ONLY,
    COUNTER,
    LOG,
    /** Every write stores one value, and every read follows its own actor's write. */
    CONSTANT,
    /** Every write stores the current time, and nothing reads it. */
    TIME_STAMP,
    CACHE_FILL
  }

  /** One access of {@code event}. */
  record Use(Event event, Access access) {}

  /**
   * @param value what every write of a constant or a cache fill stores
   * @param missSites where a cache fill loads and stores its value
   */
  private record Role(Kind kind, ValueSummary value, Set<Site> missSites) {
    Role(Kind kind) {
      this(kind, ValueSummary.UNKNOWN, Set.of());
    }

    boolean allows(Use use) {
      AccessType type = use.access.type();
      return switch (kind) {
        case READ_ONLY -> type == AccessType.READ;
        case COUNTER -> use.access.isUnitIncrement();
        case LOG -> type == AccessType.APPEND || isTrim(use.event);
        case TIME_STAMP -> type == AccessType.WRITE;
        case CONSTANT ->
            type == AccessType.READ
                ? use.access.before().isKnownEqual(value)
                : type == AccessType.WRITE && use.access.after().isKnownEqual(value);
        case CACHE_FILL ->
            type == AccessType.READ
                ? use.access.before().equals(ValueSummary.ABSENT)
                    || use.access.before().isKnownEqual(value)
                : type == AccessType.WRITE && use.access.after().isKnownEqual(value);
      };
    }
  }

  /** By key, the role of each of its fields that the recording uses. */
  private final Map<Resource, Map<String, Role>> rolesByKey = new HashMap<>();

  /** Creates an empty set. */
  InertKeys() {}

  InertKeys(Recording recording, List<Event> actorEvents, Declarations declarations) {
    Map<Resource, List<Use>> usesByKey =
        streamUses(actorEvents)
            .filter(use -> !isDeclared(use.access.resource().key(), declarations))
            .collect(Collectors.groupingBy(use -> use.access.resource().withoutField()));
    CacheFills fills = new CacheFills(recording, actorEvents, declarations);
    usesByKey.forEach(
        (key, uses) ->
            findRoles(uses, fills)
                .filter(roles -> !mayDecideResponse(uses, recording))
                .ifPresent(roles -> rolesByKey.put(key, roles)));
  }

  /**
   * Whether one handler incremented a counter for two requests and gave them different responses,
   * although nothing else conflicts between them. Its stub would then refuse one of them even
   * alone.
   */
  private static boolean mayDecideResponse(List<Use> uses, Recording recording) {
    List<Event> entries =
        uses.stream()
            .filter(use -> use.access.isUnitIncrement())
            .flatMap(use -> recording.findEnclosingEntry(use.event).stream())
            .filter(entry -> entry.getPath().depth() > 1 && Events.isHttpExchange(entry))
            .distinct()
            .toList();
    return entries.stream()
        .anyMatch(
            first ->
                entries.stream()
                    .filter(second -> first.position().traceId() < second.position().traceId())
                    .anyMatch(
                        second ->
                            first.site().equals(second.site())
                                && !ResponseShapes.describeShape(first)
                                    .equals(ResponseShapes.describeShape(second))
                                && doHandlersCommute(first, second, recording)));
  }

  private static boolean doHandlersCommute(Event first, Event second, Recording recording) {
    List<Event> others = streamHandlerEvents(second, recording).toList();
    return streamHandlerEvents(first, recording)
        .allMatch(event -> others.stream().allMatch(other -> Commutativity.commute(event, other)));
  }

  private static Stream<Event> streamHandlerEvents(Event entry, Recording recording) {
    return recording.getTrace(entry.position().traceId()).events().stream()
        .filter(event -> event.getPath().isInside(entry.getPath().getParent()));
  }

  /** The owner says that the value of {@code key} matters, whatever its commands look like. */
  private static boolean isDeclared(String key, Declarations declarations) {
    return declarations.isDeclared(key, ResourceDeclaration.Kind.BUSINESS)
        || declarations.invariants().stream().anyMatch(invariant -> invariant.keys().matches(key));
  }

  /** A delivery's own accesses only take its message from the queue. */
  static Stream<Use> streamUses(List<Event> events) {
    return events.stream()
        .filter(event -> !Events.isDelivery(event))
        .flatMap(event -> event.accesses().stream().map(access -> new Use(event, access)));
  }

  public boolean contains(Resource resource) {
    return rolesByKey.containsKey(resource.withoutField());
  }

  /** Whether {@code event} is a call or a write that its request makes after a cache hit too. */
  public boolean isAction(Event event) {
    return (event.kind() == EventKind.CALL || Events.isWrite(event)) && !followsCacheMiss(event);
  }

  /** Whether {@code event} loads or stores the value of a cache fill. */
  public boolean followsCacheMiss(Event event) {
    return followsCacheMiss(event, key -> true);
  }

  boolean followsCacheMiss(Event event, Predicate<Resource> keyFilter) {
    return rolesByKey.entrySet().stream()
        .filter(key -> keyFilter.test(key.getKey()))
        .flatMap(key -> key.getValue().values().stream())
        .anyMatch(role -> role.missSites.contains(event.site()));
  }

  /** Whether {@code resource} has a value only because of an actor's own write. */
  boolean isConstant(Resource resource) {
    return findRole(resource).filter(role -> role.kind == Kind.CONSTANT).isPresent();
  }

  /**
   * Whether {@code event} uses {@code key} only to read constants. It then gets the same values
   * before and after any other actor's write, so the two commute.
   */
  public boolean readsOnlyConstants(Event event, Resource key) {
    List<Access> accesses =
        event.accesses().stream().filter(access -> access.resource().overlaps(key)).toList();
    return !accesses.isEmpty()
        && accesses.stream()
            .allMatch(access -> access.type() == AccessType.READ && isConstant(access.resource()));
  }

  boolean isCacheFill(Resource key) {
    return rolesByKey.getOrDefault(key, Map.of()).values().stream()
        .anyMatch(role -> role.kind == Kind.CACHE_FILL);
  }

  /** Lists the inert keys that {@code replayed} use otherwise than the recording does. */
  List<Resource> listDeviations(List<Event> replayed) {
    return streamUses(replayed)
        .filter(use -> contains(use.access.resource()))
        .filter(
            use ->
                !findRole(use.access.resource())
                    .map(role -> role.allows(use))
                    .orElse(!use.access.type().isWrite()))
        .map(use -> use.access.resource().withoutField())
        .distinct()
        .toList();
  }

  void removeKey(Resource key) {
    rolesByKey.remove(key);
  }

  private Optional<Role> findRole(Resource resource) {
    return Optional.ofNullable(
        rolesByKey.getOrDefault(resource.withoutField(), Map.of()).get(resource.field()));
  }

  private static Optional<Map<String, Role>> findRoles(List<Use> uses, CacheFills fills) {
    Map<String, List<Use>> usesByField = new LinkedHashMap<>();
    for (Use use : uses) {
      usesByField
          .computeIfAbsent(use.access.resource().field(), field -> new ArrayList<>())
          .add(use);
    }
    if (usesByField.containsKey("")
        && usesByField.size() > 1
        && uses.stream().anyMatch(use -> use.access.type() != AccessType.READ)) {
      return Optional.empty();
    }
    Map<String, Role> roles = new HashMap<>();
    usesByField.forEach(
        (field, fieldUses) ->
            inferRole(fieldUses, fills).ifPresent(role -> roles.put(field, role)));
    return Optional.of(roles).filter(found -> found.size() == usesByField.size());
  }

  private static Optional<Role> inferRole(List<Use> uses, CacheFills fills) {
    List<Use> writes = uses.stream().filter(use -> use.access.type().isWrite()).toList();
    List<Role> roles = new ArrayList<>();
    roles.add(new Role(Kind.READ_ONLY));
    roles.add(new Role(Kind.COUNTER));
    roles.add(new Role(Kind.LOG));
    if (uses.stream().allMatch(InertKeys::storesCurrentTime)) {
      roles.add(new Role(Kind.TIME_STAMP));
    }
    if (!writes.isEmpty()) {
      ValueSummary value = writes.get(0).access.after();
      if (uses.stream().allMatch(use -> writes.contains(use) || followsOwnWrite(use, writes))) {
        roles.add(new Role(Kind.CONSTANT, value, Set.of()));
      }
      fills
          .findMissSites(uses, value)
          .ifPresent(sites -> roles.add(new Role(Kind.CACHE_FILL, value, sites)));
    }
    return roles.stream().filter(role -> uses.stream().allMatch(role::allows)).findFirst();
  }

  private static boolean isTrim(Event event) {
    return event.accesses().size() == 1
        && StoreDrivers.findDriver(event.operation().protocol())
            .filter(driver -> driver.describeOperation(event).matches("(?s)[LX]TRIM .*"))
            .isPresent();
  }

  private static boolean followsOwnWrite(Use read, List<Use> writes) {
    return writes.stream().anyMatch(write -> Events.precedes(write.event, read.event));
  }

  private static boolean storesCurrentTime(Use use) {
    return use.access.after().isTimeNear(use.event.position().startMicros());
  }
}
