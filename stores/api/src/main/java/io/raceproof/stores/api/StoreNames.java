package io.raceproof.stores.api;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives the content of private servers the store identities of one job's recording. An identity has
 * the form {@code SCHEME://SERVER/DATABASE}; any other text is left as it is. Several identities
 * share a private server if they are shards of a cluster, or if the catalog gives them one address.
 * Not thread-safe.
 */
public final class StoreNames {
  private static final Pattern IDENTITY = Pattern.compile("(\\w+://)([^/]+)(/.*)");

  private final UnaryOperator<ServerKey> findRoot;
  private final Map<String, RecordedStore> storesByIdentity = new LinkedHashMap<>();

  StoreNames(UnaryOperator<ServerKey> findRoot) {
    this.findRoot = findRoot;
  }

  /** Learns the identity of a recorded event. Earlier identities take precedence. */
  void addEvent(Event event) {
    Operation operation = event.operation();
    Matcher identity = IDENTITY.matcher(operation.target());
    if (identity.matches()) {
      RecordedStore store =
          storesByIdentity.computeIfAbsent(
              operation.target(),
              text ->
                  new RecordedStore(
                      text,
                      identity.group(3),
                      ServerKey.of(operation),
                      new HashSet<>(),
                      new HashSet<>()));
      for (Access access : event.accesses()) {
        store.keys.add(access.resource().key());
        store.patterns.add(StoreDrivers.getPattern(access.resource()));
      }
    }
  }

  /** Whether the private server {@code root} holds {@code key}. */
  boolean isHeldBy(Resource key, ServerKey root) {
    RecordedStore store = storesByIdentity.get(key.store());
    Matcher identity = IDENTITY.matcher(key.store());
    return store != null
        ? findRoot.apply(store.address).equals(root)
        : identity.matches() && identity.group(2).equals(root.toString());
  }

  /** Renames the store of a {@code resource} of the private server {@code root}. */
  Resource renameResource(ServerKey root, Resource resource) {
    Matcher identity = IDENTITY.matcher(resource.store());
    if (!identity.matches()) {
      return resource;
    }
    String name =
        storesByIdentity.values().stream()
            .filter(
                store ->
                    store.path.equals(identity.group(3))
                        && findRoot.apply(store.address).equals(root))
            .min(
                Comparator.comparing((RecordedStore store) -> !store.keys.contains(resource.key()))
                    .thenComparing(
                        store -> !store.patterns.contains(StoreDrivers.getPattern(resource))))
            .map(RecordedStore::identity)
            .orElseGet(() -> identity.group(1) + root + identity.group(3));
    return new Resource(name, resource.key(), resource.field());
  }

  Event renameEvent(Event event) {
    ServerKey root = findRoot.apply(ServerKey.of(event.operation()));
    return renameEvent(event, resource -> renameResource(root, resource));
  }

  /**
   * Gives the identity of {@code keys} to the stores in which {@code examples} access keys of their
   * pattern, because an example may come from another shard or precede a failover. Addresses stay,
   * so an example of an unrelated store still runs on a server of its own.
   */
  public static List<Trace> renameExamples(List<Trace> examples, List<Resource> keys) {
    Map<String, String> names = new HashMap<>();
    examples.stream()
        .flatMap(trace -> trace.events().stream())
        .flatMap(event -> event.accesses().stream())
        .map(Access::resource)
        .forEach(
            resource ->
                keys.stream()
                    .filter(
                        key ->
                            Resource.omitServer(key.store())
                                    .equals(Resource.omitServer(resource.store()))
                                && StoreDrivers.getPattern(key)
                                    .equals(StoreDrivers.getPattern(resource)))
                    .forEach(key -> names.putIfAbsent(resource.store(), key.store())));
    keys.forEach(key -> names.remove(key.store()));
    UnaryOperator<Resource> rename =
        resource ->
            new Resource(
                names.getOrDefault(resource.store(), resource.store()),
                resource.key(),
                resource.field());
    return examples.stream()
        .map(
            trace ->
                new Trace(
                    trace.traceId(),
                    trace.events().stream()
                        .map(event -> renameExampleEvent(event, rename))
                        .toList()))
        .toList();
  }

  /**
   * Keeps a target that holds the server's address, because 0.1.0 agents record it nowhere else.
   */
  private static Event renameExampleEvent(Event event, UnaryOperator<Resource> rename) {
    Operation operation = event.operation();
    Event renamed = renameEvent(event, rename);
    return !renamed.operation().target().equals(operation.target())
            && operation.target().contains("://" + ServerKey.of(operation) + "/")
        ? renamed.withOperation(operation)
        : renamed;
  }

  private static Event renameEvent(Event event, UnaryOperator<Resource> rename) {
    Operation operation = event.operation();
    String firstKey = event.accesses().isEmpty() ? "" : event.accesses().get(0).resource().key();
    return event
        .withOperation(
            operation.withTarget(
                rename.apply(new Resource(operation.target(), firstKey, "")).store()))
        .withAccesses(
            event.accesses().stream()
                .map(
                    access ->
                        new Access(
                            rename.apply(access.resource()),
                            access.type(),
                            access.before(),
                            access.after()))
                .toList());
  }

  private record RecordedStore(
      String identity, String path, ServerKey address, Set<String> keys, Set<String> patterns) {}
}
