package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.KeptCandidate;
import io.raceproof.controller.state.LaterCallTable;
import io.raceproof.controller.state.LostRanges;
import io.raceproof.controller.state.Recheck;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the searches of the {@link LaterCallTable} before the logs lose their batches, whether or
 * not a sandbox is free. One thread calls it.
 */
public final class LaterCallService {
  private static final Logger LOG = LoggerFactory.getLogger(LaterCallService.class);

  /** Lets the last events and reader sites within {@code max_staleness} arrive. */
  static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);

  /**
   * How long after {@code max_staleness} a silent emitter's batches are waited for. A search that
   * keeps failing is dropped after twice this time.
   */
  private static final long MAX_WAIT_MICROS = 600_000_000;

  private static final long RETRY_INTERVAL_MICROS = 5_000_000;

  /** Well below the logs' retention of 105 s. */
  private static final long MAX_INTERVAL_MICROS = 65_000_000;

  /** Well below the 52 s for which a collector's status lists a defect. */
  private static final long LOSS_INTERVAL_MICROS = 10_000_000;

  /** A call may precede the end of its witness by this much. */
  private static final long MAX_RACE_MICROS = 120_000_000;

  /** The search of an effect that ends this soon after its witness need not be repeated. */
  private static final long MAX_EFFECT_DELAY_MICROS = 1_000_000;

  private static final int MAX_DROP_COUNT = 256;
  private static final int MAX_SAVED_RANGE_COUNT = 2048;

  /** The caller checks between these rounds that it still leads. */
  private static final int MAX_SEARCH_COUNT = 32;

  private final StateAccess access;
  private final CoverageTracker coverage;
  private final Supplier<Configuration> configuration;

  /** By occurrence, when a failed search may run again. */
  private final Map<String, Long> retryMicros = new HashMap<>();

  private long lossesSavedMicros;

  /** Looks the calls up on the collectors. */
  public interface Searcher {
    /**
     * Searches for the calls within {@code max_staleness}.
     *
     * @param complete whether no further batch of that time is awaited
     * @param losses those that may hide such a call give its result a gap
     */
    List<LaterCalls> searchCalls(
        Candidate candidate, List<LaterCalls> known, boolean complete, List<ServiceLoss> losses)
        throws IOException;
  }

  private record DueSearch(
      LaterCallTable.Search search,
      List<LaterCalls> known,
      boolean complete,
      List<ServiceLoss> losses) {}

  LaterCallService(
      StateAccess access, CoverageTracker coverage, Supplier<Configuration> configuration) {
    this.access = access;
    this.coverage = coverage;
    this.configuration = configuration;
  }

  /** Runs the searches that are due, and drops those whose candidates are gone. */
  public void runDueSearches(Searcher searcher) throws IOException {
    int count = 0;
    while (count < MAX_SEARCH_COUNT && tryRunSearch(searcher)) {
      count++;
    }
  }

  private boolean tryRunSearch(Searcher searcher) throws IOException {
    // A clock that is ahead would complete or drop each search, and prune the stored losses.
    if (access.callLocked(coverage::lacksClusterTime)) {
      return false;
    }
    Duration maxStaleness = configuration.get().declarations().maxStaleness();
    long nowMicros = access.callLocked(state -> EpochMicros.of(coverage.getClusterTime()));
    retryMicros.values().removeIf(micros -> micros <= nowMicros);
    if (Math.abs(nowMicros - lossesSavedMicros) >= LOSS_INTERVAL_MICROS) {
      saveLosses(nowMicros - TimeUnit.MICROSECONDS.convert(maxStaleness) - 2 * MAX_WAIT_MICROS);
      lossesSavedMicros = nowMicros;
    }
    List<StateCommand> drops = new ArrayList<>();
    Optional<DueSearch> selected =
        access.callLocked(state -> selectSearch(state, maxStaleness, nowMicros, drops));
    if (!drops.isEmpty()) {
      access.commitCommand(new StateCommand.ApplyBatch(drops));
    }
    if (selected.isPresent()) {
      DueSearch due = selected.get();
      String id = due.search.occurrenceId();
      // A search that fails must not hold up the others.
      retryMicros.put(id, nowMicros + RETRY_INTERVAL_MICROS);
      List<LaterCalls> results = searchCalls(searcher, due);
      access.commitCommand(new StateCommand.SaveLaterCalls(id, results, nowMicros));
      // Nor must one that stays due although all of its batches have arrived.
      if (!due.complete || results.stream().allMatch(LaterCalls::complete)) {
        retryMicros.remove(id);
      }
    }
    return selected.isPresent();
  }

  /** A malformed candidate has no results, because a repeated search would fail alike. */
  private List<LaterCalls> searchCalls(Searcher searcher, DueSearch due) throws IOException {
    byte[] content = access.readBlob(due.search.candidate());
    try {
      Candidate candidate = CompressedJson.decodeValue(content, Candidate.class);
      List<LaterCalls> results =
          searcher.searchCalls(candidate, due.known, due.complete, due.losses);
      return results.stream()
              .anyMatch(
                  calls -> calls.repliedMicros() > due.search.endMicros() + MAX_EFFECT_DELAY_MICROS)
          ? results.stream().map(calls -> calls.withCompletion(false)).toList()
          : results;
    } catch (FormatException malformed) {
      LOG.warn(
          "Cannot search the later calls of {}: {}",
          due.search.signatureId(),
          malformed.getMessage());
      return List.of();
    }
  }

  private Optional<DueSearch> selectSearch(
      ControllerState state, Duration maxStaleness, long nowMicros, List<StateCommand> drops) {
    long stalenessMicros = TimeUnit.MICROSECONDS.convert(maxStaleness.plus(DELIVERY_DELAY));
    Arrivals arrivals = null;
    for (LaterCallTable.Search search : state.getLaterCalls().listPending()) {
      long deadlineMicros = search.endMicros() + stalenessMicros;
      boolean periodic = nowMicros >= search.searchedMicros() + MAX_INTERVAL_MICROS;
      if (drops.size() == MAX_DROP_COUNT
          || retryMicros.containsKey(search.occurrenceId())
          || (!periodic && nowMicros < deadlineMicros)) {
        continue;
      }
      boolean expired = nowMicros > deadlineMicros + MAX_WAIT_MICROS;
      if (!isKept(state, search) || nowMicros > deadlineMicros + 2 * MAX_WAIT_MICROS) {
        drops.add(new StateCommand.SaveLaterCalls(search.occurrenceId(), List.of(), nowMicros));
        continue;
      }
      arrivals = arrivals == null ? readArrivals(state) : arrivals;
      long lastCallMicros = deadlineMicros - TimeUnit.MICROSECONDS.convert(DELIVERY_DELAY);
      boolean complete =
          expired
              || (nowMicros >= deadlineMicros
                  && arrivals.coversRange(search.endMicros(), lastCallMicros));
      if (periodic || complete || search.searchedMicros() < deadlineMicros) {
        List<LostRanges.Range> ranges =
            new ArrayList<>(state.getLaterCalls().getLosses().listRanges());
        ranges.addAll(EventLosses.listNewRanges(state, coverage.listDefects(state)));
        if (expired) {
          arrivals.outstandingBatches.stream()
              .flatMap(defect -> EventLosses.streamRanges(defect, state.getRoster()))
              .forEach(ranges::add);
        }
        return Optional.of(
            new DueSearch(
                search,
                state.getLaterCalls().getResults(search.occurrenceId()),
                complete,
                EventLosses.listLosses(
                    ranges.stream(),
                    search.endMicros() - MAX_RACE_MICROS,
                    lastCallMicros,
                    state.getRoster(),
                    configuration.get())));
      }
    }
    return Optional.empty();
  }

  /** A later leader may run a search after the collectors have stopped listing its defects. */
  private void saveLosses(long retainedMicros) throws IOException {
    List<LostRanges.Range> ranges =
        access.callLocked(
            state ->
                state.hasFormat(5)
                    ? EventLosses.listNewRanges(state, coverage.listDefects(state))
                    : List.of());
    for (int start = 0; start < ranges.size(); start += MAX_SAVED_RANGE_COUNT) {
      access.commitCommand(
          new StateCommand.SaveLosses(
              ranges.subList(start, Math.min(ranges.size(), start + MAX_SAVED_RANGE_COUNT)),
              retainedMicros));
    }
  }

  /** Whether the candidate may still be replayed. */
  private static boolean isKept(ControllerState state, LaterCallTable.Search search) {
    Optional<SignatureHistory> history = state.getSignatures().findHistory(search.signatureId());
    return Stream.of(
            state.getJobs().listGroupJobs(search.signatureId()).stream(),
            history.stream()
                .flatMap(found -> found.listKeptCandidates().stream())
                .map(KeptCandidate::job),
            // A fix removes the signatures of a report, which a rollback reopens.
            state.getReports().listReports().stream()
                .flatMap(variant -> variant.listRechecks().stream())
                .map(Recheck::job))
        .flatMap(jobs -> jobs)
        .anyMatch(job -> job.candidate().equals(search.candidate()));
  }

  private Arrivals readArrivals(ControllerState state) {
    long sealedMicros = Long.MAX_VALUE;
    for (RosterEntry entry : state.getRoster().listEntries()) {
      if (entry.getState() == RosterEntry.State.LIVE) {
        sealedMicros = Math.min(sealedMicros, EventLosses.getSealedMicros(state, coverage, entry));
      }
    }
    return new Arrivals(
        sealedMicros,
        coverage.listDefects(state).stream().filter(defect -> !defect.permanent()).toList());
  }

  /** Any emitter may make a later call, so each one's batches count. */
  private record Arrivals(long sealedMicros, List<WindowDefect> outstandingBatches) {
    boolean coversRange(long fromMicros, long throughMicros) {
      return sealedMicros >= throughMicros
          && outstandingBatches.stream()
              .noneMatch(defect -> defect.overlapsRange(fromMicros, throughMicros));
    }
  }
}
