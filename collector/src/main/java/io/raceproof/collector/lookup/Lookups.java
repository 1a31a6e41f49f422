package io.raceproof.collector.lookup;

import io.raceproof.collector.peer.LookupKey;
import java.util.List;
import java.util.function.Consumer;

/** Fetches events from the logs of all collectors. Confined to one thread. */
public interface Lookups {
  /** Later runs one of the callbacks on the caller's thread. A change of the epoch is a failure. */
  void startLookup(List<LookupKey> keys, Consumer<LookupResult> onResult, Runnable onFailure);

  int getPendingCount();
}
