package io.raceproof.collector.example;

import io.raceproof.protocol.batch.AccessCursor;
import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.batch.BatchSections;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.KeyTemplate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the traces that show a site for the first time, or better than before, unless two other
 * collectors have it. A batch whose sites are all known costs one hash probe per entry of its site
 * table. Confined to the collector's thread.
 */
final class SiteSampler {
  /** Ids that are words give a site a pattern per key. A SQL site has this many for each table. */
  private static final int MAX_PATTERNS_PER_SITE = 16;

  private static final int MAX_STATE_COUNT = 1 << 17;
  static final long RESET_MICROS = TimeUnit.HOURS.toMicros(1);
  static final long RESAMPLE_MICROS = TimeUnit.MINUTES.toMicros(2);

  /**
   * A site that never finds a value is scanned in this many batches, and then only at intervals.
   */
  private static final int MAX_CONSECUTIVE_SCAN_COUNT = 256;

  private static final long SCAN_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(30);

  /** One site on one key pattern. */
  private static final class State {
    final long id;
    final long siteId;
    long dueMicros;
    long nextScanMicros;
    int scanCount;
    boolean valueSeen;
    boolean captured;
    boolean announced;
    boolean valueAnnounced;

    State(long id, long siteId) {
      this.id = id;
      this.siteId = siteId;
    }

    /** An example that shows a value is announced under both ids. */
    long getAnnouncedId(boolean showsValue) {
      return showsValue ? ~id : id;
    }
  }

  /** A selected trace. */
  static final class Sample {
    final long traceId;
    final long startMicros;
    private final List<State> states = new ArrayList<>();

    private Sample(long traceId, long startMicros) {
      this.traceId = traceId;
      this.startMicros = startMicros;
    }
  }

  private final Long2ObjectHashMap<State> states = new Long2ObjectHashMap<>();
  private final Long2LongHashMap patternCounts = new Long2LongHashMap(0);
  private final Long2ObjectHashMap<LongHashSet> tableHashesBySite = new Long2ObjectHashMap<>();
  private final PeerExamples peerExamples;
  private long resetMicros;

  SiteSampler(PeerExamples peerExamples) {
    this.peerExamples = peerExamples;
  }

  /**
   * Whether other traces have meanwhile shown all the sites for which {@code sample} was selected.
   */
  boolean isRedundant(Sample sample, long nowMicros) {
    return sample.states.stream()
        .allMatch(state -> state.captured || isHeldByPeers(state, state.valueSeen, nowMicros));
  }

  Collection<Sample> selectSamples(BatchSections batch, long nowMicros) {
    if (nowMicros >= resetMicros) {
      states.clear();
      patternCounts.clear();
      tableHashesBySite.clear();
      resetMicros = nowMicros + RESET_MICROS;
    }
    boolean scanDue = false;
    @Nullable State[] siteStates = new State[batch.sites().size()];
    for (int index = 0; index < siteStates.length; index++) {
      State state = obtainState(batch.sites().get(index));
      siteStates[index] = state;
      if (state != null && nowMicros >= state.dueMicros && isHeldByPeers(state, false, nowMicros)) {
        // The holders may leave, so the site is examined again.
        state.dueMicros = nowMicros + RESAMPLE_MICROS;
        state.valueSeen = isHeldByPeers(state, true, nowMicros);
      }
      if (state != null
          && (nowMicros >= state.dueMicros
              || (!state.valueSeen && nowMicros >= state.nextScanMicros))) {
        scanDue = true;
        state.nextScanMicros =
            ++state.scanCount < MAX_CONSECUTIVE_SCAN_COUNT ? 0 : nowMicros + SCAN_INTERVAL_MICROS;
      }
    }
    return scanDue ? scanAccesses(batch, siteStates, nowMicros) : List.of();
  }

  /**
   * Records that {@code trace} is stored. Its sites are sampled again at {@code dueMicros}. Returns
   * the ids of those that are new to the other collectors and need no further sample.
   */
  List<Long> markCaptured(Trace trace, long dueMicros) {
    List<Long> announcedIds = new ArrayList<>();
    for (Event event : trace.events()) {
      for (Access access : event.accesses()) {
        AccessSite site = AccessSite.of(event, access);
        State state = obtainState(site);
        if (state != null) {
          if (event.operation().protocol().isDatabase()) {
            tableHashesBySite
                .computeIfAbsent(site.siteId(), unused -> new LongHashSet())
                .add(Hashing.hashText(KeyTemplate.ofTable(access.resource().key()).text()));
          }
          boolean showsValue = ExampleExtractor.showsValue(access.type(), access.before());
          state.captured |= showsValue || !state.valueSeen;
          state.valueSeen |= showsValue;
          state.dueMicros = dueMicros;
          if (dueMicros == Long.MAX_VALUE && !state.announced) {
            state.announced = true;
            announcedIds.add(state.getAnnouncedId(false));
          }
          if (dueMicros == Long.MAX_VALUE && showsValue && !state.valueAnnounced) {
            state.valueAnnounced = true;
            announcedIds.add(state.getAnnouncedId(true));
          }
        }
      }
    }
    return announcedIds;
  }

  /** A store needs two patterns of a site to see that a word is an id, so it keeps its own. */
  private boolean isHeldByPeers(State state, boolean showsValue, long nowMicros) {
    return peerExamples.hasTwoHolders(state.getAnnouncedId(showsValue), nowMicros)
        && patternCounts.get(state.siteId) == 1;
  }

  private Collection<Sample> scanAccesses(
      BatchSections batch, @Nullable State[] siteStates, long nowMicros) {
    Map<Long, Sample> samples = new LinkedHashMap<>();
    for (AccessCursor cursor = new AccessCursor(batch); cursor.moveToNext(); ) {
      AccessView access = cursor.getAccess();
      State state = siteStates[cursor.getSiteIndex()];
      if (state == null || (state.valueSeen && nowMicros < state.dueMicros)) {
        continue;
      }
      boolean showsValue = ExampleExtractor.showsValue(access.getType(), access.getBefore());
      if (!access.isIndeterminate() && (nowMicros >= state.dueMicros || showsValue)) {
        state.dueMicros = nowMicros + RESAMPLE_MICROS;
        state.valueSeen = showsValue;
        state.captured = false;
        samples
            .computeIfAbsent(
                access.getTraceId(), id -> new Sample(id, access.getTraceStartMicros()))
            .states
            .add(state);
      }
    }
    return samples.values();
  }

  /** A generic handler reads many tables from one site, and is a reader of each. */
  private long computePatternLimit(AccessSite site) {
    LongHashSet tableHashes = tableHashesBySite.get(site.siteId());
    return MAX_PATTERNS_PER_SITE * (tableHashes == null ? 1L : tableHashes.size());
  }

  private @Nullable State obtainState(AccessSite site) {
    long id = Hashing.combineHashes(site.siteId(), site.patternId());
    State state = states.get(id);
    if (state == null
        && states.size() < MAX_STATE_COUNT
        && patternCounts.get(site.siteId()) < computePatternLimit(site)) {
      patternCounts.put(site.siteId(), patternCounts.get(site.siteId()) + 1);
      state = new State(id, site.siteId());
      states.put(id, state);
    }
    return state;
  }
}
