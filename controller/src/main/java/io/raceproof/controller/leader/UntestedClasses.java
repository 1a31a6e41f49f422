package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.OfferBacklog;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one leader remembers of the classes that were offered without a verdict: when each appeared,
 * which is all that distinguishes a new bug from a backlog, and which ones wait on collectors.
 * Callers hold the state's lock.
 */
final class UntestedClasses {
  /** How late the next offer may be, without a backlog, before its class counts as shed. */
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(20);

  private final FirstOfferTimes firstOfferTimes = new FirstOfferTimes();
  private final Map<ClassKey, Instant> retryTimes = new HashMap<>();

  /** The keys of {@link #retryTimes} whose witnesses no collector has to keep. */
  private final Set<ClassKey> droppedClasses = new HashSet<>();

  /** The classes that were deferred since the last {@link #takeUnsavedClasses}. */
  private final Set<ClassKey> unsavedClasses = new LinkedHashSet<>();

  private final Map<Long, OfferBacklog> backlogsByIncarnation = new HashMap<>();
  private long shedCount;

  /** Returns the time since the first offer of the witness's class. */
  Duration recordOffer(Witness witness, Instant now) {
    return firstOfferTimes.recordOffer(witness, now);
  }

  /** Returns {@link Instant#EPOCH} for a class that only an earlier leader has seen. */
  Instant getFirstOfferTime(Witness witness) {
    return firstOfferTimes.getTime(witness);
  }

  void markDeferred(Witness witness, Instant retryAt) {
    retryTimes.put(ClassKey.of(witness), retryAt);
    unsavedClasses.add(ClassKey.of(witness));
  }

  /** Records that no collector has to keep {@code witness}. Its class may still recur. */
  void markDropped(Witness witness, Instant retryAt) {
    markDeferred(witness, retryAt);
    droppedClasses.add(ClassKey.of(witness));
  }

  /** The first total from a collector is not counted, because an earlier leader may have. */
  void recordBacklog(long incarnation, OfferBacklog backlog) {
    OfferBacklog former = backlogsByIncarnation.put(incarnation, backlog);
    if (former != null) {
      shedCount += Math.max(0, backlog.droppedClassCount() - former.droppedClassCount());
    }
  }

  void clearDeferred(Witness witness) {
    droppedClasses.remove(ClassKey.of(witness));
    retryTimes.remove(ClassKey.of(witness));
    unsavedClasses.remove(ClassKey.of(witness));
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
    int previousCount = retryTimes.size();
    Instant cutoff = now.minus(OFFER_TIMEOUT);
    retryTimes
        .entrySet()
        .removeIf(
            entry ->
                cutoff.isAfter(entry.getValue())
                    && (offersAreTimely
                        || droppedClasses.contains(entry.getKey())
                        || cutoff.minus(OfferDecision.MAX_DEFERRAL).isAfter(entry.getValue())));
    droppedClasses.retainAll(retryTimes.keySet());
    shedCount += previousCount - retryTimes.size();
  }

  List<Signature> listDeferredSignatures() {
    return retryTimes.keySet().stream().map(ClassKey::signature).toList();
  }

  int getDeferredCount() {
    return retryTimes.size()
        + backlogsByIncarnation.values().stream().mapToInt(OfferBacklog::unofferedClassCount).sum();
  }

  long getShedCount() {
    return shedCount;
  }
}
