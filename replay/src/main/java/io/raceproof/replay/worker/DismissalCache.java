package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.replay.proof.DismissalStore;
import io.raceproof.replay.proof.DismissalStore.Dismissal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The latest dismissals of all slots of a worker. They outlive a sandbox. Thread-safe. */
final class DismissalCache {
  private static final int MAX_ENTRY_COUNT = 8192;

  /** Oldest first. */
  private final Map<Long, Dismissal> dismissals = new LinkedHashMap<>();

  /** Returns the part for a job with these settings and builds, as in {@link ReplayInputs}. */
  DismissalStore selectCatalog(long settingsFingerprint, Map<String, Long> buildFingerprints) {
    long catalogHash =
        Hashing.hashText(settingsFingerprint + " " + new TreeMap<>(buildFingerprints));
    return new DismissalStore() {
      @Override
      public Optional<Dismissal> findDismissal(long planHash) {
        return findEntry(Hashing.combineHashes(catalogHash, planHash));
      }

      @Override
      public void addDismissal(long planHash, Dismissal dismissal) {
        addEntry(Hashing.combineHashes(catalogHash, planHash), dismissal);
      }
    };
  }

  private synchronized Optional<Dismissal> findEntry(long key) {
    return Optional.ofNullable(dismissals.get(key));
  }

  private synchronized void addEntry(long key, Dismissal dismissal) {
    dismissals.put(key, dismissal);
    if (dismissals.size() > MAX_ENTRY_COUNT) {
      dismissals.remove(dismissals.keySet().iterator().next());
    }
  }
}
