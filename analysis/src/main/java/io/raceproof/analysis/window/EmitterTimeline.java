package io.raceproof.analysis.window;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.EventRange;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.cluster.WindowDefect.Scope;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.MissingEvidence.Cause;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one emitter has sealed. Every instant of the emitter's life is either sealed by batches that
 * arrived in time, or inside one of the defects that this class lists. Not thread-safe.
 */
final class EmitterTimeline {
  private static final int MAX_UNWATCHED_COUNT = 32;

  /** The events without any access after which a service counts as stateless. */
  private static final int MIN_STATELESS_EVENT_COUNT = 100;

  /**
   * How long windows wait for an emitter that is not on the roster. A running one is registered by
   * its collector, and an old log may hold the batches of one that left the roster long ago.
   */
  private static final long UNREGISTERED_TIMEOUT_MICROS = 300_000_000;

  private final long emitterId;
  private final ReceivedBatches batches;
  private final DefectList gaps;
  private final Map<String, UnwatchedOperation> unwatched = new LinkedHashMap<>();
  private Set<Long> patternIds = new HashSet<>();
  private @Nullable RosterEntry rosterEntry;

  private long statelessEventCount;

  EmitterTimeline(long emitterId, long deadlineMicros) {
    this.emitterId = emitterId;
    this.batches = new ReceivedBatches(deadlineMicros);
    this.gaps = new DefectList();
  }

  /** Copies what {@link #listDefects} reads. */
  EmitterTimeline(EmitterTimeline source) {
    emitterId = source.emitterId;
    batches = new ReceivedBatches(source.batches);
    gaps = new DefectList(source.gaps);
    patternIds = new HashSet<>(source.patternIds);
    rosterEntry = source.rosterEntry;
  }

  /**
   * From now on, adds the emitter's patterns to {@code servicePatternIds}, which its service
   * shares.
   */
  void setRosterEntry(RosterEntry entry, Set<Long> servicePatternIds) {
    if (rosterEntry == null) {
      servicePatternIds.addAll(patternIds);
    }
    rosterEntry = entry;
    patternIds = servicePatternIds;
  }

  @Nullable RosterEntry findRosterEntry() {
    return rosterEntry;
  }

  void addReceipt(BatchReceipt receipt) {
    if (!batches.addReceipt(receipt)) {
      return;
    }
    addPatterns(receipt.patternIds());
    if (patternIds.stream().allMatch(DestinationIds::isDestination)) {
      statelessEventCount += receipt.header().eventCount();
      if (statelessEventCount >= MIN_STATELESS_EVENT_COUNT) {
        patternIds.add(ServicePatterns.STATELESS_PATTERN_ID);
      }
    }
    for (Gap gap : receipt.header().gaps()) {
      addPatterns(gap.patternIds());
      String cause = gap.cause().name().toLowerCase(Locale.ROOT).replace('_', ' ');
      gaps.addDefect(
          new WindowDefect(
              createEvidence(
                  Cause.GAP,
                  receipt.getSequence(),
                  receipt.getSequence(),
                  "omitted events: " + cause),
              gap.startMicros(),
              gap.endMicros(),
              gap.allPatterns() ? Scope.ALL : Scope.PATTERNS,
              gap.patternIds(),
              true,
              Set.of(),
              gap.keepsCalls()));
    }
    for (UnwatchedOperation operation : receipt.header().unwatched()) {
      String key = operation.library() + " " + operation.description();
      if (unwatched.size() < (operation.isPermanent() ? 2 : 1) * MAX_UNWATCHED_COUNT
          || unwatched.containsKey(key)) {
        unwatched.merge(
            key,
            operation,
            (total, added) ->
                new UnwatchedOperation(
                    total.library(), total.description(), total.count() + added.count()));
      }
    }
  }

  /** Returns the time of the latest seal, which may follow missing batches. */
  long getSealedThroughMicros() {
    BatchReceipt latest = batches.findLatest();
    return latest == null ? getStartMicros(0) : latest.getSealMicros();
  }

  long getLastReceivedMicros() {
    BatchReceipt latest = batches.findLatest();
    return latest == null ? 0 : latest.receivedMicros();
  }

  boolean hasShutDown() {
    BatchReceipt latest = batches.findLatest();
    return latest != null && latest.header().seal().last();
  }

  /** Returns the roster's entry, advanced by the seals that the controller may not know yet. */
  @Nullable RosterEntry findCurrentEntry() {
    if (rosterEntry == null) {
      return null;
    }
    long sealMicros = getSealedThroughMicros();
    return hasShutDown()
        ? rosterEntry.applyRetirement(
            new Retirement(emitterId, Retirement.Cause.SHUTDOWN, sealMicros))
        : rosterEntry.applySignOfLife(sealMicros);
  }

  /**
   * Whether the cheap evidence of a healthy emitter shows that {@link #listDefects} from {@code
   * fromMicros} has none that starts before {@code throughMicros}.
   */
  boolean isCertainlyComplete(long fromMicros, long throughMicros) {
    ReceivedBatches.Run run = batches.findOnlyRun();
    if (run == null || !batches.getLateBatches().isEmpty() || !gaps.getDefects().isEmpty()) {
      return false;
    }
    Seal seal = run.last().header().seal();
    for (Seal.InFlightAccess access : seal.inFlight()) {
      if (access.startMicros() < throughMicros) {
        return false;
      }
    }
    return seal.throughMicros() >= throughMicros
        && (run.first().header().createdMicros() < fromMicros
            || (run.first().getSequence() == 0
                && batches.getLateThroughMicros(run.first())
                    < getStartMicros(run.first().getSealMicros())));
  }

  List<WindowDefect> listDefects(long fromMicros) {
    DefectList defects = new DefectList();
    Seal seal = new Seal(getStartMicros(0), List.of(), false);
    long nextSequence = 0;
    for (ReceivedBatches.Run run : batches.getRuns()) {
      BatchReceipt first = run.first();
      if (first.getSequence() == 0) {
        addLateRun(
            defects,
            new Seal(getStartMicros(first.getSealMicros()), List.of(), false),
            List.of(first));
      } else if (first.header().createdMicros() >= fromMicros) {
        addUnknownRange(
            defects,
            createEvidence(
                Cause.MISSING_BATCH,
                nextSequence,
                first.getSequence() - 1,
                "has batches that did not arrive"),
            seal,
            first.header().createdMicros());
      }
      seal = run.last().header().seal();
      nextSequence = run.last().getSequence() + 1;
    }
    addLateBatches(defects, fromMicros);
    gaps.getDefects().stream()
        .filter(gap -> gap.endMicros() >= fromMicros)
        .map(this::limitToServicePatterns)
        .forEach(defects::addDefect);
    if (!seal.last()) {
      long endMicros =
          Optional.ofNullable(findCurrentEntry())
              .map(RosterEntry::retirement)
              .map(Retirement::getEndMicros)
              .orElse(Long.MAX_VALUE);
      String detail =
          endMicros == Long.MAX_VALUE
              ? "has not sealed this time"
              : "ended without sealing, so an unknown number of events is lost";
      if (rosterEntry == null) {
        endMicros = getLastReceivedMicros() + UNREGISTERED_TIMEOUT_MICROS;
      }
      addUnknownRange(
          defects, createEvidence(Cause.UNSEALED, nextSequence, -1, detail), seal, endMicros);
    }
    defects.removeBefore(fromMicros);
    return defects.getDefects();
  }

  void removeBefore(long micros) {
    gaps.removeBefore(micros);
    batches.removeLateBatchesBefore(micros);
  }

  /** Returns null before the first receipt. */
  @Nullable EmitterProgress findProgress() {
    BatchReceipt latest = batches.findLatest();
    if (latest == null) {
      return null;
    }
    List<EventRange> missingRanges = new ArrayList<>();
    long analyzedCount = 0;
    long end = 0;
    for (ReceivedBatches.Run run : batches.getRuns()) {
      long start = run.first().header().precedingEventCount();
      if (start > end) {
        missingRanges.add(new EventRange(end, start));
      }
      end = run.last().header().precedingEventCount() + run.last().header().eventCount();
      analyzedCount += end - start;
    }
    return new EmitterProgress(
        emitterId,
        latest.getSequence(),
        latest.getSealMicros(),
        latest.header().ledger(),
        analyzedCount,
        missingRanges,
        List.copyOf(unwatched.values()),
        latest.header().gaps().stream().map(Gap::cause).distinct().toList());
  }

  /** A gap that names no patterns affects what the emitter's silence would. */
  private WindowDefect limitToServicePatterns(WindowDefect gap) {
    return gap.scope() != Scope.ALL || ServicePatterns.mayAccessAny(patternIds)
        ? gap
        : new WindowDefect(
            gap.evidence(),
            gap.startMicros(),
            gap.endMicros(),
            Scope.PATTERNS,
            addServiceId(patternIds),
            true,
            Set.of(),
            gap.keepsCalls());
  }

  /** Adds the defects of batches that follow {@code seal} and have not arrived. */
  private void addUnknownRange(
      DefectList defects, MissingEvidence evidence, Seal seal, long endMicros) {
    // Without a roster entry, the patterns are only those of the receipts that have arrived so far.
    if ((rosterEntry == null || ServicePatterns.mayAccessAny(patternIds))
        && seal.throughMicros() <= endMicros) {
      defects.addDefect(
          new WindowDefect(evidence, seal.throughMicros(), endMicros, Scope.ALL, Set.of(), false));
    }
    addOpenRange(defects, evidence, seal, endMicros, patternIds);
  }

  /** Adds what {@code seal} leaves open, through {@code endMicros}. */
  private void addOpenRange(
      DefectList defects,
      MissingEvidence evidence,
      Seal seal,
      long endMicros,
      Set<Long> affectedPatternIds) {
    if (seal.throughMicros() <= endMicros) {
      defects.addDefect(
          new WindowDefect(
              evidence,
              seal.throughMicros(),
              endMicros,
              Scope.PATTERNS,
              addServiceId(affectedPatternIds),
              false));
    }
    for (Seal.InFlightAccess access : seal.inFlight()) {
      if (access.startMicros() <= endMicros) {
        defects.addDefect(
            new WindowDefect(
                evidence,
                access.startMicros(),
                endMicros,
                Scope.KEYS,
                Set.of(access.keyHash()),
                false));
      }
    }
  }

  /**
   * Adds one defect for each run of late batches that were wholly late and had no access in flight.
   */
  private void addLateBatches(DefectList defects, long fromMicros) {
    List<ReceivedBatches.LateBatch> late = List.copyOf(batches.getLateBatches());
    for (int first = 0, last = 0; last < late.size(); last++) {
      BatchReceipt receipt = late.get(last).receipt();
      boolean continues =
          last + 1 < late.size()
              && late.get(last + 1).receipt().getSequence() == receipt.getSequence() + 1
              && receipt.header().seal().inFlight().isEmpty()
              && receipt.getSealMicros() <= batches.getLateThroughMicros(receipt);
      if (!continues) {
        if (receipt.header().createdMicros() >= fromMicros) {
          addLateRun(
              defects,
              late.get(first).previousSeal(),
              late.subList(first, last + 1).stream()
                  .map(ReceivedBatches.LateBatch::receipt)
                  .toList());
        }
        first = last + 1;
      }
    }
  }

  private void addLateRun(DefectList defects, Seal previousSeal, List<BatchReceipt> receipts) {
    BatchReceipt last = receipts.get(receipts.size() - 1);
    Set<Long> affectedPatternIds = new HashSet<>(patternIds);
    receipts.forEach(receipt -> affectedPatternIds.addAll(receipt.patternIds()));
    long endMicros = Math.min(last.header().createdMicros(), batches.getLateThroughMicros(last));
    List<Seal.InFlightAccess> overdue =
        previousSeal.inFlight().stream()
            .filter(access -> previousSeal.getDueMicros(access) <= endMicros)
            .toList();
    addOpenRange(
        defects,
        createEvidence(
            Cause.LATE_BATCH,
            receipts.get(0).getSequence(),
            last.getSequence(),
            "has batches that arrived after the window deadline"),
        new Seal(previousSeal.throughMicros(), overdue, previousSeal.last()),
        endMicros,
        affectedPatternIds);
  }

  /** Returns a copy of {@code ids} with {@link ServicePatterns#hashService}, unless it is empty. */
  private Set<Long> addServiceId(Set<Long> ids) {
    Set<Long> result = new HashSet<>(ids);
    if (rosterEntry != null && !ids.isEmpty()) {
      result.add(ServicePatterns.hashService(rosterEntry.registration().origin().service()));
    }
    return Set.copyOf(result);
  }

  private void addPatterns(Set<Long> ids) {
    for (Long id : ids) {
      if (DestinationIds.isDestination(id)
          ? !patternIds.contains(id) && DestinationIds.isBelowLimit(patternIds, id)
          : patternIds.size() < ServicePatterns.MAX_PATTERN_COUNT) {
        patternIds.add(id);
      }
    }
  }

  private long getStartMicros(long defaultMicros) {
    return rosterEntry == null ? defaultMicros : rosterEntry.registration().startMicros();
  }

  private MissingEvidence createEvidence(
      Cause cause, long firstSequence, long lastSequence, String predicate) {
    Origin origin = rosterEntry == null ? null : rosterEntry.registration().origin();

    return new MissingEvidence(
        cause,
        emitterId,
        firstSequence,
        lastSequence,
        MissingEvidence.formatSubject(origin) + predicate);
  }
}
