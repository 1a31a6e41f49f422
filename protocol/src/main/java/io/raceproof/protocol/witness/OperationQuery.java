package io.raceproof.protocol.witness;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects a read or call that a replay lacks, among those that its process made for other requests.
 * In production, its result may have come from a cache in that process.
 *
 * @param targetHash the hash of a key, or of a call's method and path
 * @param fromMicros batches created before this time need not be searched
 * @param fallback the query to try if this one adds no event
 */
public record OperationQuery(
    long emitterId, long targetHash, long fromMicros, @Nullable OperationQuery fallback) {
  private static final long ALL_EMITTERS = 0;

  /** Collectors of earlier releases take this for an emitter without batches. */
  private static final long ALL_WRITERS = 1;

  /** As {@link #ALL_WRITERS}. The halves of the target hash name a table and a column. */
  private static final long TABLE_WRITERS = 2;

  /** As {@link #ALL_WRITERS}. The target hash names a store. */
  private static final long UNMODELED_WRITERS = 3;

  /**
   * As {@link #ALL_WRITERS}. The target hash has a {@link LinkIds#hashCallee callee's id} in its
   * high bits, and the hash of an id in the others.
   */
  private static final long ALL_CALLERS = 4;

  /**
   * As {@link #ALL_WRITERS}. The target hash has the hash of a service's name in its high bits, and
   * that of a request's id in the others.
   */
  private static final long SERVICE_EXCHANGES = 5;

  /**
   * As {@link #ALL_WRITERS}. The target hash has 16 bits each of the hashes of a service's name and
   * of a {@link #hashWriter writer}, and then the low half of a key's hash, or 0 for any key.
   */
  private static final long SERVICE_WRITES = 6;

  private static final long KEY_MASK = 0xffffffffL;
  private static final long WRITER_MASK = ~LinkIds.CALLEE_MASK & ~KEY_MASK;
  private static final Pattern WORD = Pattern.compile("[\\w-]++");

  public OperationQuery(long emitterId, long targetHash) {
    this(emitterId, targetHash, 0, null);
  }

  /** Selects the reads and writes of {@code resource} by any process. */
  public static OperationQuery ofAccesses(Resource resource) {
    return new OperationQuery(ALL_EMITTERS, resource.hashKey());
  }

  /** Selects the writes of {@code resource} by any process. */
  public static OperationQuery ofWrites(Resource resource) {
    return new OperationQuery(ALL_WRITERS, resource.hashKey());
  }

  /**
   * Selects the SQL writes by any process that name rows of the table of {@code row} by another
   * column than {@code row} does, or by none.
   */
  public static OperationQuery ofTableWrites(Resource row) {
    return new OperationQuery(TABLE_WRITERS, hashTableAndColumn(row));
  }

  /**
   * Selects the commands by any process that may write {@code resource} without an access to it.
   */
  public static OperationQuery ofUnmodeledWrites(Resource resource) {
    return new OperationQuery(UNMODELED_WRITERS, Hashing.hashText(resource.store()));
  }

  /**
   * Selects the calls by any process to the target of {@code effect}, other than GET, that carry
   * {@code id}.
   */
  public static OperationQuery ofCallsWithId(Event effect, String id) {
    return ofCallsWithId(effect, id, effect.position().startMicros());
  }

  public static OperationQuery ofCallsWithId(Event effect, String id, long fromMicros) {
    return new OperationQuery(
        ALL_CALLERS, LinkIds.hashCallee(effect) | hashId(id), fromMicros, null);
  }

  /**
   * Selects the requests since {@code fromMicros}, other than GET, that {@code service} has served
   * and that carry {@code id}. Their callers record neither their bodies nor an index entry.
   */
  public static OperationQuery ofRequestsWithId(String service, String id, long fromMicros) {
    return new OperationQuery(
        SERVICE_EXCHANGES, hashService(service) | hashId(id), fromMicros, null);
  }

  /**
   * Selects the writes since {@code fromMicros} by the {@link #hashWriter writer} of {@code
   * example}: those of {@code key} or, if that is null, all.
   */
  public static OperationQuery ofWriter(
      Event example, boolean byRoot, @Nullable Resource key, long fromMicros) {
    return new OperationQuery(
        SERVICE_WRITES,
        hashService(example.origin().service())
            | (hashWriter(example, byRoot) & WRITER_MASK)
            | (key == null ? 0 : key.hashKey() & KEY_MASK),
        fromMicros,
        null);
  }

  /**
   * Hashes the service and the endpoint of {@code event}, and with {@code byRoot} that of its root.
   */
  public static long hashWriter(Event event, boolean byRoot) {
    return Hashing.combineHashes(
        byRoot ? event.task().rootEndpointId() : 0,
        Hashing.hashText(event.site().service() + " " + event.site().endpoint()));
  }

  /** Whether only events that access a key that {@link #matchesKey} can match. */
  public boolean selectsByKey() {
    return emitterId == SERVICE_WRITES;
  }

  public boolean matchesKey(long keyHash) {
    return (targetHash & KEY_MASK) == 0 || ((targetHash ^ keyHash) & KEY_MASK) == 0;
  }

  /** Whether this query needs every batch of the emitters that {@link #matchesService}. */
  public boolean coversService() {
    return emitterId == SERVICE_EXCHANGES || emitterId == SERVICE_WRITES;
  }

  public boolean matchesService(Origin origin) {
    return hashService(origin.service()) == (targetHash & LinkIds.CALLEE_MASK);
  }

  /** Returns the id under which emitters index the batches that this query needs, if they do. */
  public OptionalLong findIndexedId() {
    return emitterId == ALL_CALLERS
        ? OptionalLong.of(targetHash & LinkIds.CALLEE_MASK)
        : OptionalLong.empty();
  }

  private boolean carriesId(Event exchange) {
    return findRequestUnlessGet(exchange).stream()
        .flatMap(
            request ->
                WORD.matcher(request.uri() + " " + request.body().content().toUtf8()).results())
        .anyMatch(word -> hashId(word.group()) == (targetHash & ~LinkIds.CALLEE_MASK));
  }

  private static Optional<RecordedRequest> findRequestUnlessGet(Event exchange) {
    return LinkIds.findRequest(exchange).filter(request -> !request.method().equals("GET"));
  }

  private static long hashService(String service) {
    return Hashing.mixBits(Hashing.hashText(service)) & LinkIds.CALLEE_MASK;
  }

  private static long hashId(String id) {
    return Hashing.hashText(id) & ~LinkIds.CALLEE_MASK;
  }

  private static long hashTableAndColumn(Resource row) {
    long tableHash = new Resource(row.store(), KeyTemplate.ofTable(row.key()).text(), "").hashKey();
    long columnHash = Hashing.hashText(row.key().split("=", 2)[0]);
    return (tableHash << Integer.SIZE) | Integer.toUnsignedLong((int) columnHash);
  }

  public static OperationQuery ofRead(Origin origin, Resource resource) {
    return new OperationQuery(origin.emitterId(), resource.hashKey());
  }

  public static OperationQuery ofCall(Event call) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return new OperationQuery(
        call.origin().emitterId(), Hashing.hashText(request.method() + " " + request.getPath()));
  }

  public OperationQuery withFallback(@Nullable OperationQuery query) {
    return new OperationQuery(emitterId, targetHash, fromMicros, query);
  }

  public boolean coversAllEmitters() {
    return emitterId == ALL_EMITTERS
        || emitterId == ALL_WRITERS
        || emitterId == TABLE_WRITERS
        || emitterId == UNMODELED_WRITERS
        || emitterId == ALL_CALLERS
        || coversService();
  }

  public boolean matches(Event event) {
    // A request without a reply may have taken effect.
    if (emitterId == ALL_CALLERS) {
      return event.kind() == EventKind.CALL
          && LinkIds.hashCallee(event) == (targetHash & LinkIds.CALLEE_MASK)
          && carriesId(event);
    }
    if (emitterId == SERVICE_EXCHANGES) {
      return matchesService(event.origin()) && event.kind() == EventKind.ENTRY && carriesId(event);
    }
    if (emitterId == SERVICE_WRITES) {
      return matchesService(event.origin())
          && Stream.of(false, true)
              .anyMatch(byRoot -> ((hashWriter(event, byRoot) ^ targetHash) & WRITER_MASK) == 0)
          && event.accesses().stream()
              .anyMatch(
                  access -> access.type().isWrite() && matchesKey(access.resource().hashKey()));
    }
    if (event.operation().completion() != Completion.REPLIED) {
      return false;
    }
    if (emitterId == UNMODELED_WRITERS) {
      Operation operation = event.operation();
      return operation.protocol().isDatabase()
          && Hashing.hashText(operation.target()) == targetHash
          && operation.seedHints().toUtf8().contains(Operation.UNMODELED_WRITES_HINT);
    }
    if (emitterId == TABLE_WRITERS) {
      return event.operation().protocol().isDatabase()
          && event.accesses().stream()
              .filter(access -> access.type().isWrite())
              .mapToLong(access -> hashTableAndColumn(access.resource()))
              .anyMatch(
                  hash ->
                      hash != targetHash && hash >>> Integer.SIZE == targetHash >>> Integer.SIZE);
    }
    if (coversAllEmitters()) {
      return event.accesses().stream()
          .filter(access -> emitterId == ALL_EMITTERS || access.type().isWrite())
          .anyMatch(access -> access.resource().hashKey() == targetHash);
    }
    return event.kind() == EventKind.CALL
        ? LinkIds.findRequest(event).isPresent() && withFallback(null).equals(ofCall(event))
        : (event.kind() == EventKind.COMMAND
            && event.accesses().stream()
                .anyMatch(
                    access ->
                        access.type() == AccessType.READ
                            && withFallback(null)
                                .equals(ofRead(event.origin(), access.resource()))));
  }
}
