package io.raceproof.replay.worker;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.worker.RacedKey.Write;
import io.raceproof.stores.api.StoreDrivers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A request or consumer whose write may undo a race on a key, judged by its recorded example. A
 * write that builds on the raced value, or that brings a client's new data, undoes nothing.
 *
 * @param example the write, usually to another key of the same pattern
 */
record PossibleRepair(RacedKey raced, Write example, Kind kind) {
  enum Kind {
    /** Replaces the value by one that it derives from elsewhere, or lets a reader do so. */
    RECOMPUTATION(ProofKind.LOST_WRITE, ProofKind.STALE_FOR_GOOD, ProofKind.INVARIANT),
    /** Removes or replaces the value. That ends staleness, but restores no lost write. */
    INVALIDATION(ProofKind.STALE_FOR_GOOD, ProofKind.INVARIANT),
    /** Takes back the amount of one of the race's writes. */
    COMPENSATION(ProofKind.OVERSELL, ProofKind.INVARIANT);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<ProofKind> undoneProofs;

    Kind(ProofKind... undoneProofs) {
      this.undoneProofs = Set.of(undoneProofs);
    }

    boolean undoesProof(ProofKind proof) {
      return undoneProofs.contains(proof);
    }
  }

  /** Lists the repairs among {@code examples}. The oracle tests jobs by running them. */
  static List<PossibleRepair> listRepairs(RacedKey raced, List<Trace> examples) {
    List<Write> writes =
        examples.stream()
            .filter(
                trace ->
                    trace
                        .findRootEntry()
                        .filter(root -> root.operation().protocol() != Protocol.JOB)
                        .isPresent())
            .flatMap(trace -> Write.streamWrites(trace, PossibleRepair::mayEndValue))
            .filter(write -> isAlike(write, raced.key()))
            .toList();
    List<PossibleRepair> repairs = new ArrayList<>();
    for (Write write : writes) {
      boolean refills =
          write.access().type() == AccessType.DELETE
              && writes.stream()
                  .anyMatch(
                      other ->
                          new PossibleRepair(raced, other, Kind.RECOMPUTATION).refillsKey(write));
      for (Kind kind : Kind.values()) {
        PossibleRepair repair = new PossibleRepair(raced, write, kind);
        if ((repair.isRaceItself()
                ? repair.recomputesInRacedEndpoint()
                : repair.fitsExample(refills))
            && repairs.stream().noneMatch(repair::isSameAs)) {
          repairs.add(repair);
        }
      }
    }
    return repairs;
  }

  private static boolean mayEndValue(Access access) {
    return RacedKey.changesContent(access) || access.schedulesDeletion();
  }

  private static boolean deletesByPattern(Write write) {
    return write.access().deletesByPattern() && !write.event().operation().protocol().isDatabase();
  }

  /** An example's trace also writes other keys than the one for which the collectors chose it. */
  private static boolean isAlike(Write write, Resource key) {
    String written = write.getKey().key();
    if (!Resource.omitServer(write.getKey().store()).equals(Resource.omitServer(key.store()))) {
      return false;
    }
    if (write.event().operation().protocol().isDatabase()) {
      return KeyTemplate.ofTable(written).matches(key.key());
    }
    if (deletesByPattern(write) && KeyTemplate.ofPattern(written).matches(key.key())) {
      return true;
    }
    Set<String> suppliedWords = Tokens.collectWords(getRoot(write).operation().request().toUtf8());
    return KeyTemplate.ofKey(written, word -> false).matches(key.key())
        || (KeyPattern.inferPattern(written).equals(written)
            && KeyTemplate.ofKey(written, suppliedWords::contains).matches(key.key()));
  }

  private static Event getRoot(Write write) {
    return write.trace().findRootEntry().orElseThrow();
  }

  /** Whether the race writes at the same endpoint, so that only the root tells the two apart. */
  boolean sharesEndpoint() {
    return raced.writes().stream()
        .anyMatch(write -> isSameWriter(write.event(), /* byRoot= */ false));
  }

  /** A request to the race's own endpoint is ordinary work, whichever caller sends it. */
  private boolean isRaceItself() {
    return sharesEndpoint()
        && (!Events.isDelivery(getRoot(example))
            || raced.writes().stream()
                .anyMatch(write -> isSameWriter(write.event(), /* byRoot= */ true)));
  }

  /**
   * Whether the race's own endpoint has a path that the race did not take, on which it reads a
   * source before it replaces the value. Code that does so for a missing value only fills a cache.
   */
  boolean recomputesInRacedEndpoint() {
    if (kind != Kind.RECOMPUTATION
        || example.access().type() != AccessType.WRITE
        || !isRaceItself()) {
      return false;
    }
    Set<String> sources = raced.collectOtherPatterns(AccessType::isWrite);
    sources.removeAll(raced.collectOtherPatterns(type -> type == AccessType.READ));
    return readsBeforeWrite(sources)
        && example
            .streamEarlierAccesses()
            .filter(earlier -> earlier.resource().overlaps(example.getKey()))
            .noneMatch(earlier -> earlier.before().kind() == ValueSummary.Kind.ABSENT);
  }

  String getService() {
    return example.event().origin().service();
  }

  String describeWriter() {
    Site site = example.event().site();
    return site.service() + " (" + site.endpoint() + ")";
  }

  boolean isSameWriter(Event event, boolean byRoot) {
    return OperationQuery.hashWriter(event, byRoot)
        == OperationQuery.hashWriter(example.event(), byRoot);
  }

  long getWriterId() {
    return OperationQuery.hashWriter(example.event(), sharesEndpoint());
  }

  private boolean isSameAs(PossibleRepair other) {
    return kind == other.kind
        && getWriterId() == other.getWriterId()
        && isAutomatic() == other.isAutomatic()
        && example.access().type() == other.example.access().type();
  }

  /** Whether no client asks for it: it handles a message, or picks its keys itself. */
  boolean isAutomatic() {
    Event root = getRoot(example);
    Set<String> ids = EntityCalls.collectIds(example.getKey().key());
    return Events.isDelivery(root)
        || (deletesByPattern(example) && ids.isEmpty())
        || (!ids.isEmpty()
            && Collections.disjoint(ids, Tokens.collectWords(root.operation().request().toUtf8())));
  }

  /** A pattern, or a statement that selects its rows by other columns, may cover the raced key. */
  boolean namesRacedKey() {
    return example.event().operation().protocol().isDatabase()
        ? KeyPattern.inferPattern(example.getKey().key())
            .equals(KeyPattern.inferPattern(raced.key().key()))
        : !deletesByPattern(example);
  }

  private boolean mayWriteRacedKey(Access write) {
    if (namesRacedKey()) {
      return write.resource().overlaps(raced.key());
    }
    return deletesByPattern(example)
        ? write.resource().selectsKey(raced.key()) || write.resource().overlaps(raced.key())
        : KeyTemplate.ofTable(raced.key().key()).matches(write.resource().key());
  }

  /** Whether production's later {@code write}, by this writer, is such a repair of the race. */
  boolean isRepair(Event event, Access write) {
    if (write.type() != example.access().type()
        || !mayEndValue(write)
        || !mayWriteRacedKey(write)) {
      return false;
    }
    if (kind != Kind.COMPENSATION) {
      return raced.writes().stream()
              .noneMatch(
                  own ->
                      own.event().position().traceId() == event.position().traceId()
                          && isSameWriter(own.event(), /* byRoot= */ true))
          && !write.after().isKnownEqual(raced.getFinalValue(write.resource()));
    }
    OptionalLong delta = RacedKey.computeDelta(write, raced.getFinalValue(write.resource()));
    Set<Long> racedDeltas = raced.collectDeltas();
    if (delta.isEmpty()) {
      return NumberChanges.mayReverse(event, write, raced);
    }
    return racedDeltas.isEmpty() || racedDeltas.contains(-delta.getAsLong());
  }

  /** Whether the example may restore a lost write after {@code deletion}. */
  private boolean refillsKey(Write deletion) {
    if (example.access().type() == AccessType.DELETE) {
      return false;
    }
    return example.trace().traceId() == deletion.trace().traceId()
        ? readsSource() || !readsKey()
        : Messages.hasSafeMethod(getRoot(example)) && readsSource();
  }

  /** With {@code refills}, code is known that fills the key again after a deletion. */
  private boolean fitsExample(boolean refills) {
    AccessType type = example.access().type();
    if (kind == Kind.COMPENSATION) {
      return mayCompensate();
    }
    if (type == AccessType.INCREMENT || type == AccessType.APPEND || changesSource()) {
      return false;
    }
    boolean automatic = isAutomatic();
    if (type == AccessType.DELETE) {
      return (automatic || !readsKey()) && (kind == Kind.RECOMPUTATION) == refills;
    }
    boolean blind = (type == AccessType.WRITE || derivesFromSource()) && !readsKey();
    boolean recomputes = readsSource() ? blind || automatic : blind && automatic;
    return kind == Kind.RECOMPUTATION ? recomputes : blind && !recomputes;
  }

  /**
   * An atomic write whose values the store does not return may add any amount, and so may a recount
   * of data that the race wrote.
   */
  private boolean mayCompensate() {
    if (example.access().type() == AccessType.WRITE
        && readsBeforeWrite(raced.collectOtherPatterns(AccessType::isWrite))) {
      return true;
    }
    OptionalLong delta = example.findDelta();
    Set<Long> racedDeltas = raced.collectDeltas();
    if (delta.isEmpty()) {
      return example.access().type().isRead();
    }
    return racedDeltas.isEmpty()
        || racedDeltas.stream()
            .anyMatch(other -> Long.signum(other) == -Long.signum(delta.getAsLong()));
  }

  /** Whether the statement computes the value from data that the race wrote, as a subquery does. */
  private boolean derivesFromSource() {
    return example.access().type() == AccessType.UPDATE
        && readsAnyPattern(
            example.event().accesses().stream(), raced.collectOtherPatterns(AccessType::isWrite));
  }

  private boolean readsBeforeWrite(Set<String> patterns) {
    return readsAnyPattern(example.streamEarlierAccesses(), patterns);
  }

  private static boolean readsAnyPattern(Stream<Access> accesses, Set<String> patterns) {
    return accesses
        .filter(access -> access.type() == AccessType.READ)
        .map(access -> StoreDrivers.getPattern(access.resource().withoutField()))
        .anyMatch(patterns::contains);
  }

  private boolean readsKey() {
    String pattern = StoreDrivers.getPattern(example.getKey());
    return example
        .streamEarlierAccesses()
        .anyMatch(
            earlier ->
                earlier.type().isRead()
                    && StoreDrivers.getPattern(earlier.resource().withoutField()).equals(pattern));
  }

  /** Whether the example reads, and leaves as it is, other data to which the race has written. */
  private boolean readsSource() {
    Set<String> sources = raced.collectOtherPatterns(AccessType::isWrite);
    RacedKey.streamPatterns(example.trace(), AccessType::isWrite).forEach(sources::remove);
    return RacedKey.streamPatterns(example.trace(), AccessType::isRead).anyMatch(sources::contains)
        || example.trace().events().stream()
            .filter(event -> event.kind() == EventKind.CALL && Messages.hasSafeMethod(event))
            .anyMatch(call -> isWrittenByRace(call.operation().target()));
  }

  private boolean isWrittenByRace(String target) {
    return raced.traces().stream()
        .flatMap(trace -> trace.events().stream())
        .filter(event -> event.kind() == EventKind.CALL && !Messages.hasSafeMethod(event))
        .anyMatch(call -> call.operation().target().equals(target));
  }

  /** Whether the example is a further update of other data that the race reads and writes. */
  private boolean changesSource() {
    Set<String> sources = raced.collectOtherPatterns(type -> type == AccessType.READ);
    sources.retainAll(raced.collectOtherPatterns(AccessType::isWrite));
    return RacedKey.streamPatterns(example.trace(), AccessType::isWrite)
        .anyMatch(sources::contains);
  }
}
