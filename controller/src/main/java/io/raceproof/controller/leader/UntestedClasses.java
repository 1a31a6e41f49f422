package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.OfferBacklog;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one leader remembers of the classes that were offered without a verdict: when each appeared,
 * which is all that distinguishes a new bug from a backlog, and which ones wait on collectors.
 * Callers hold the state's lock.
 */
final class UntestedClasses {
  /** How late the next offer may be, without a backlog, before its class counts as shed. */
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(20);

  private final FirstOfferTimes firstOfferTimes = new FirstOfferTimes();
  private final Map<ClassKey, Deferral> deferrals = new HashMap<>();
  private final Map<Signature, Integer> deferralCountsBySignature = new HashMap<>();

  // Each deferral is in one of these, so that an expiry reads no other.
  private final NavigableSet<Deferral> keptDeferrals = new TreeSet<>();
  private final NavigableSet<Deferral> droppedDeferrals = new TreeSet<>();
  private long nextSequence;

  /** The classes that were deferred since the last {@link #takeUnsavedClasses}. */
  private final Set<ClassKey> unsavedClasses = new LinkedHashSet<>();

  private final Map<Long, OfferBacklog> backlogsByIncarnation = new HashMap<>();
  private long shedCount;

  /** {@code dropped} is whether no collector has to keep the class's witness. */
  private record Deferral(ClassKey key, long retryMillis, long sequence, boolean dropped)
      implements Comparable<Deferral> {
    @Override
    public int compareTo(Deferral other) {
      return retryMillis != other.retryMillis
          ? Long.compare(retryMillis, other.retryMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** Returns the time since the first offer of the witness's class. */
  Duration recordOffer(Witness witness, Instant now) {
    return firstOfferTimes.recordOffer(witness, now);
  }

  /** Returns {@link Instant#EPOCH} for a class that only an earlier leader has seen. */
  Instant getFirstOfferTime(Witness witness) {
    return firstOfferTimes.getTime(witness);
  }

  void markDeferred(Witness witness, Instant retryAt) {
    addDeferral(ClassKey.of(witness), retryAt, /* dropped= */ false);
  }

  /** Records that no collector has to keep {@code witness}. Its class may still recur. */
  void markDropped(Witness witness, Instant retryAt) {
    addDeferral(ClassKey.of(witness), retryAt, /* dropped= */ true);
  }

  private void addDeferral(ClassKey key, Instant retryAt, boolean dropped) {
    removeDeferral(key);
    Deferral deferral = new Deferral(key, retryAt.toEpochMilli(), nextSequence++, dropped);
    deferrals.put(key, deferral);
    (dropped ? droppedDeferrals : keptDeferrals).add(deferral);
    deferralCountsBySignature.merge(key.signature(), 1, Integer::sum);
    unsavedClasses.add(key);
  }

  private void removeDeferral(ClassKey key) {
    Deferral deferral = deferrals.remove(key);
    if (deferral != null) {
      (deferral.dropped ? droppedDeferrals : keptDeferrals).remove(deferral);
      deferralCountsBySignature.computeIfPresent(
          key.signature(), (signature, count) -> count == 1 ? null : count - 1);
    }
  }

  /** The first total from a collector is not counted, because an earlier leader may have. */
  void recordBacklog(long incarnation, OfferBacklog backlog) {
    OfferBacklog former = backlogsByIncarnation.put(incarnation, backlog);
    if (former != null) {
      shedCount += Math.max(0, backlog.droppedClassCount() - former.droppedClassCount());
    }
  }

  void clearDeferred(Witness witness) {
    ClassKey key = ClassKey.of(witness);
    removeDeferral(key);
    unsavedClasses.remove(key);
  }

  List<ClassKey> takeUnsavedClasses() {
    List<ClassKey> classes = List.copyOf(unsavedClasses);
    unsavedClasses.clear();
    return classes;
  }

  void restoreUnsavedClasses(List<ClassKey> classes) {
    unsavedClasses.addAll(classes);
  }

  /**
   * Counts the deferred classes that no collector has offered again. A collector of {@code map}
   * that has a backlog may still hold any of them, except the dropped ones and those past {@link
   * OfferDecision#MAX_DEFERRAL}.
   */
  void shedExpired(ClusterMap map, Instant now) {
    backlogsByIncarnation
        .keySet()
        .removeIf(incarnation -> map.findCollector(incarnation).isEmpty());
    boolean offersAreTimely =
        backlogsByIncarnation.values().stream().noneMatch(OfferBacklog::delaysOffers);
    Instant cutoff = now.minus(OFFER_TIMEOUT);
    shedBefore(droppedDeferrals, cutoff);
    shedBefore(keptDeferrals, offersAreTimely ? cutoff : cutoff.minus(OfferDecision.MAX_DEFERRAL));
  }

  private void shedBefore(NavigableSet<Deferral> ordered, Instant cutoff) {
    while (!ordered.isEmpty() && ordered.first().retryMillis < cutoff.toEpochMilli()) {
      removeDeferral(ordered.first().key);
      shedCount++;
    }
  }

  boolean hasDeferredClass(Signature signature) {
    return deferralCountsBySignature.containsKey(signature);
  }

  int getDeferredCount() {
    return deferrals.size()
        + backlogsByIncarnation.values().stream().mapToInt(OfferBacklog::unofferedClassCount).sum();
  }

  long getShedCount() {
    return shedCount;
  }
}
