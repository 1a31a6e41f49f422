package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.ConflictHints;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The signatures, least recently submitted first. Past the limits, signatures without a queued job
 * are evicted, which costs a repeated replay if they occur again. Reports, anomalies and decisions
 * are in other tables, and stay.
 */
@Stored
public final class SignatureTable {
  static final int MAX_SIGNATURES = 50_000;
  private static final int MAX_TOTAL_CLASSES = 400_000;
  private static final int MAX_EARLY_MARKS = 100_000;
  private static final long MAX_KEPT_BYTES = 1L << 30;

  /** The share of each limit that undecided signatures may fill, so that verdicts have room too. */
  private static final int UNDECIDED_PERCENT = 80;

  /** An eviction scans the table, so it frees this share of a limit at once. */
  private static final int EVICTED_PERCENT = 1;

  private final Map<String, SignatureHistory> histories = new LinkedHashMap<>();

  /** For each lineage, the signature that was last refuted. */
  private final SortedMap<Long, String> refutedLineages = new TreeMap<>();

  /** By id, oldest first, the marks of the signatures that have had no candidate yet. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final Map<String, UntestedMarks> earlyMarks = new LinkedHashMap<>();

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private int earlyMarkCount;

  private int totalClassCount;
  private long keptBytes;
  private long evictedCount;
  private long evictedUndecidedCount;
  private @Nullable Instant undecidedEvictedAt;

  /** Returns the id of the finding that shows {@code signature} until it is confirmed. */
  public static String getId(Signature signature) {
    long hash =
        Hashing.combineHashes(
            Hashing.combineHashes(signature.patternId(), signature.firstSiteId()),
            signature.secondSiteId());
    return "sig-" + HexFormat.of().toHexDigits(hash);
  }

  /** Returns an equal table that shares nothing mutable with this one. */
  SignatureTable copyTable() {
    SignatureTable copy = new SignatureTable();
    histories.forEach((id, history) -> copy.histories.put(id, history.copyHistory()));
    copy.refutedLineages.putAll(refutedLineages);
    earlyMarks.forEach((id, marks) -> copy.earlyMarks.put(id, marks.copyMarks()));
    copy.earlyMarkCount = earlyMarkCount;
    copy.totalClassCount = totalClassCount;
    copy.keptBytes = keptBytes;
    copy.evictedCount = evictedCount;
    copy.evictedUndecidedCount = evictedUndecidedCount;
    copy.undecidedEvictedAt = undecidedEvictedAt;
    return copy;
  }

  public Collection<SignatureHistory> listHistories() {
    return Collections.unmodifiableCollection(histories.values());
  }

  public Optional<SignatureHistory> findHistory(String id) {
    return Optional.ofNullable(histories.get(id));
  }

  /** Returns the stored history of {@code signature}, or an empty one that is not stored. */
  public SignatureHistory getHistory(Signature signature) {
    String id = getId(signature);
    return findHistory(id)
        .orElseGet(
            () ->
                new SignatureHistory(
                    new SignatureHistory.Identity(
                        id,
                        new ConflictSummary(
                            "", List.of(), List.of(), 0, 0, 0, 0, List.of(), ConflictHints.NONE),
                        Instant.EPOCH,
                        false)));
  }

  /** Stores the witness's signature if it is new, and makes it the most recent. */
  SignatureHistory touchSignature(Witness witness, ConflictSummary conflict) {
    String id = getId(witness.signature());
    SignatureHistory history = histories.remove(id);
    if (history == null) {
      boolean inherited =
          Optional.ofNullable(refutedLineages.get(conflict.lineageId()))
              .flatMap(this::findHistory)
              .filter(
                  earlier ->
                      earlier.isRefuted()
                          && earlier.getIdentity().conflict().buildId() != conflict.buildId())
              .isPresent();
      history =
          new SignatureHistory(
              new SignatureHistory.Identity(
                  id, conflict, EpochMicros.toInstant(witness.endMicros()), inherited));
      history.setUntestedMarks(takeEarlyMarks(id));
    }
    histories.put(id, history);
    return history;
  }

  /** Stores a history whose id is new. */
  void addHistory(SignatureHistory history) {
    histories.put(history.getId(), history);
    totalClassCount += history.countTestedClasses();
    keptBytes += history.getKeptCandidates().countBytes();
  }

  /**
   * Whether nothing but a mark would keep the signature {@code id} from being refuted too early.
   */
  public boolean lacksUntestedMark(String id, WitnessClass witnessClass, JobTable jobs) {
    SignatureHistory history = histories.get(id);
    UntestedMarks marks = history == null ? earlyMarks.get(id) : history.getUntestedMarks();
    return (marks == null || !marks.containsClass(witnessClass))
        && (history == null || !history.hasVerdict(witnessClass))
        && jobs.countClassJobs(id, witnessClass) == 0;
  }

  void markUntested(StateCommand.UntestedClass mark, JobTable jobs) {
    String id = mark.signatureId();
    if (!lacksUntestedMark(id, mark.witnessClass(), jobs)) {
      return;
    }
    SignatureHistory history = histories.get(id);
    UntestedMarks marks =
        Objects.requireNonNullElseGet(
            history == null ? takeEarlyMarks(id) : history.getUntestedMarks(), UntestedMarks::new);
    marks.addClass(mark.witnessClass());
    if (history != null) {
      history.setUntestedMarks(marks);
      return;
    }
    earlyMarks.put(id, marks);
    earlyMarkCount += marks.countClasses();
    while (earlyMarkCount > MAX_EARLY_MARKS) {
      takeEarlyMarks(earlyMarks.keySet().iterator().next());
    }
  }

  private @Nullable UntestedMarks takeEarlyMarks(String id) {
    UntestedMarks marks = earlyMarks.remove(id);
    earlyMarkCount -= marks == null ? 0 : marks.countClasses();
    return marks;
  }

  void updateHistory(SignatureHistory history, Runnable update) {
    totalClassCount -= history.countTestedClasses();
    keptBytes -= history.getKeptCandidates().countBytes();
    update.run();
    totalClassCount += history.countTestedClasses();
    keptBytes += history.getKeptCandidates().countBytes();
  }

  /** Whether {@code job} replays a kept candidate. */
  public boolean isRetry(Job job) {
    return findHistory(job.groupId())
        .filter(history -> history.getKeptCandidates().containsWitness(job.witness()))
        .isPresent();
  }

  void recordVerdict(
      SignatureHistory history,
      Job job,
      StateCommand.CompleteJob command,
      boolean upgraded,
      boolean hasFormat5) {
    updateHistory(history, () -> history.recordVerdict(job, command, upgraded, hasFormat5));
    long lineageId = history.getIdentity().conflict().lineageId();
    if ((command.verdict() instanceof Verdict.Refuted
            || command.verdict() instanceof Verdict.Benign)
        && lineageId != 0) {
      refutedLineages.put(lineageId, history.getId());
    }
  }

  public long getEvictedCount() {
    return evictedCount;
  }

  public long getEvictedUndecidedCount() {
    return evictedUndecidedCount;
  }

  /** Returns when an incomplete or inconclusive signature was last evicted. */
  public Optional<Instant> findUndecidedEvictionTime() {
    return Optional.ofNullable(undecidedEvictedAt);
  }

  void evictByState(JobTable jobs, Instant now) {
    // The queue has limits of its own.
    enforceLimit(histories.size() - jobs.countGroups(), MAX_SIGNATURES, history -> 1, jobs, now);
    enforceLimit(
        totalClassCount, MAX_TOTAL_CLASSES, SignatureHistory::countTestedClasses, jobs, now);
    enforceLimit(
        keptBytes, MAX_KEPT_BYTES, history -> history.getKeptCandidates().countBytes(), jobs, now);
  }

  /**
   * Evicts the oldest decided signatures, and undecided ones only past their share of the limit.
   */
  private void enforceLimit(
      long total,
      long limit,
      ToLongFunction<SignatureHistory> getSize,
      JobTable jobs,
      Instant now) {
    if (total <= limit) {
      return;
    }
    List<SignatureHistory> evictable =
        histories.values().stream()
            .filter(history -> getSize.applyAsLong(history) > 0)
            .filter(history -> !jobs.hasGroupJobs(history.getId()))
            .sorted(Comparator.comparing(history -> !history.isUndecided()))
            .toList();
    long undecidedExcess =
        evictable.stream().filter(SignatureHistory::isUndecided).mapToLong(getSize).sum()
            - limit * UNDECIDED_PERCENT / 100;
    long excess = total - limit * (100 - EVICTED_PERCENT) / 100;
    for (SignatureHistory history : evictable) {
      if (excess > 0 && (undecidedExcess > 0 || !history.isUndecided())) {
        excess -= getSize.applyAsLong(history);
        evictedCount++;
        if (history.isUndecided()) {
          undecidedExcess -= getSize.applyAsLong(history);
          evictedUndecidedCount++;
          undecidedEvictedAt = now;
        }
        removeSignature(history);
      }
    }
  }

  /** The eviction of formats 1 to 3, whose logs must give the same state on every replica. */
  void evictOldest(JobTable jobs) {
    while (histories.size() > MAX_SIGNATURES
        || totalClassCount > MAX_TOTAL_CLASSES
        || keptBytes > MAX_KEPT_BYTES) {
      Optional<SignatureHistory> oldest =
          histories.values().stream()
              .filter(history -> jobs.listGroupJobs(history.getId()).isEmpty())
              .findFirst();
      if (oldest.isEmpty()) {
        return;
      }
      removeSignature(oldest.get());
    }
  }

  void removeSignature(SignatureHistory history) {
    histories.remove(history.getId());
    keptBytes -= history.getKeptCandidates().countBytes();
    refutedLineages.remove(history.getIdentity().conflict().lineageId(), history.getId());
    totalClassCount -= history.countTestedClasses();
  }
}
