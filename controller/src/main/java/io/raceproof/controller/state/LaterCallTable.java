package io.raceproof.controller.state;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Witness;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The searches for calls that may offset a candidate's effects, by occurrence and oldest first. A
 * replay may run long after the logs have lost those calls. Past the limits the oldest entry goes,
 * which leaves the offset of its occurrence unknown.
 */
@Stored
public final class LaterCallTable {
  private static final int MAX_ENTRY_COUNT = 10_000;

  /** Candidates without an anomaly are many, and must leave the others their searches. */
  private static final int MAX_COUNT_WITHOUT_ANOMALY = 256;

  private final Map<String, Search> pending = new LinkedHashMap<>();
  private final Map<String, List<LaterCalls>> results = new LinkedHashMap<>();

  private final LostRanges losses = new LostRanges();

  /**
   * A search that is not complete.
   *
   * @param candidate is not kept for this search
   * @param endMicros that of the witness, or of the last effect once a search has found it
   * @param searchedMicros the time of the last search, or at first {@code endMicros}
   * @param lowPriority whether only a repeated call suggests a race, as in many harmless conflicts
   */
  public record Search(
      String occurrenceId,
      String signatureId,
      BlobId candidate,
      long endMicros,
      long searchedMicros,
      boolean lowPriority) {}

  /** Returns the oldest first, and those of low priority last. */
  public List<Search> listPending() {
    return Stream.concat(
            pending.values().stream().filter(search -> !search.lowPriority),
            pending.values().stream().filter(Search::lowPriority))
        .toList();
  }

  /** Whether a batch that is yet to be searched may change the verdict on {@code witness}. */
  public boolean awaitsSearch(Witness witness) {
    return pending.containsKey(getOccurrenceId(witness)) && findOffsettingRoute(witness).isEmpty();
  }

  /** Describes why production may have offset an effect, as far as is known without a replay. */
  Optional<String> describePossibleOffset(Witness witness) {
    return findOffsettingRoute(witness)
        .map(LaterCalls::describeOffset)
        .or(
            () ->
                getResults(witness).stream().anyMatch(LaterCalls::hasGap)
                    ? Optional.of(LaterCalls.GAP_REASON)
                    : Optional.empty());
  }

  private Optional<String> findOffsettingRoute(Witness witness) {
    return LaterCalls.findOffsettingRoute(getResults(witness));
  }

  /** Whether a complete search has found that nothing offsets an effect of {@code witness}. */
  public boolean rulesOutOffset(Witness witness) {
    List<LaterCalls> found = getResults(witness);
    return found.stream().anyMatch(result -> !result.sibling())
        && found.stream().allMatch(LaterCalls::complete)
        && describePossibleOffset(witness).isEmpty();
  }

  public LostRanges getLosses() {
    return losses;
  }

  public List<LaterCalls> getResults(Witness witness) {
    return getResults(getOccurrenceId(witness));
  }

  public List<LaterCalls> getResults(String occurrenceId) {
    return results.getOrDefault(occurrenceId, List.of());
  }

  /**
   * Adds a search if production's record may show a race of {@code job}. A workflow's shows only in
   * the related traces, which hold its checks.
   */
  void addSearchIfSuspicious(Job job) {
    if (!job.hints().likelyHarmless()
        && (job.witnessClass().isAnomalous()
            || (!job.witness().relatedTraceIds().isEmpty()
                && pending.values().stream()
                        .filter(search -> !search.lowPriority)
                        .limit(MAX_COUNT_WITHOUT_ANOMALY)
                        .count()
                    < MAX_COUNT_WITHOUT_ANOMALY))) {
      addSearch(job);
    }
  }

  void removeSearch(Job job) {
    pending.remove(getOccurrenceId(job.witness()));
  }

  /** Returns the results by occurrence id, oldest first. */
  Map<String, List<LaterCalls>> getAllResults() {
    return Collections.unmodifiableMap(results);
  }

  /** Adds the results of another history, whose logs had calls that this one's may lack. */
  void addForeignResults(String occurrenceId, List<LaterCalls> foreignResults) {
    results.putIfAbsent(occurrenceId, foreignResults);
    evictOldest(results);
  }

  void addSearch(Job job) {
    addSearch(job, /* lowPriority= */ false);
  }

  /** Raises the priority of a pending search, and never lowers it. */
  void addSearch(Job job, boolean lowPriority) {
    String id = getOccurrenceId(job.witness());
    Search known = pending.get(id);
    if (known == null ? !results.containsKey(id) : known.lowPriority && !lowPriority) {
      long endMicros = job.witness().endMicros();
      long searchedMicros = known == null ? endMicros : known.searchedMicros;
      pending.put(
          id,
          new Search(id, job.groupId(), job.candidate(), endMicros, searchedMicros, lowPriority));
      evictOldest(pending);
    }
  }

  void saveSearch(StateCommand.SaveLaterCalls command) {
    Search search = pending.get(command.occurrenceId());
    if (search == null) {
      return;
    }
    if (command.results().stream().allMatch(LaterCalls::complete)) {
      pending.remove(search.occurrenceId());
    } else {
      pending.put(
          search.occurrenceId(),
          new Search(
              search.occurrenceId(),
              search.signatureId(),
              search.candidate(),
              command.results().stream()
                  .mapToLong(LaterCalls::repliedMicros)
                  .reduce(search.endMicros(), Math::max),
              command.searchedMicros(),
              search.lowPriority()));
    }
    if (!command.results().isEmpty()) {
      results.put(search.occurrenceId(), command.results());
      evictOldest(results);
    }
  }

  private static String getOccurrenceId(Witness witness) {
    return Long.toHexString(witness.keyHash())
        + formatEvent(witness.first())
        + formatEvent(witness.second());
  }

  private static String formatEvent(EventId id) {
    return " " + Long.toHexString(id.traceId()) + "/" + id.path();
  }

  private static void evictOldest(Map<String, ?> entries) {
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
