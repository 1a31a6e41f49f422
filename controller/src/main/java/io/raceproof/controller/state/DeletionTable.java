package io.raceproof.controller.state;

import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * When each signature and root cause was last deleted, oldest first. Collectors offer old witnesses
 * again after a restart, and those must not bring a deleted finding back. It holds only hashes.
 */
@Stored
public final class DeletionTable {
  /** Collectors keep a witness for minutes, so only the recent deletions matter. */
  private static final int MAX_ENTRY_COUNT = 2 * SignatureTable.MAX_SIGNATURES;

  private static final String REQUEST_PREFIX = "request:";

  private final Map<String, Instant> deletionTimes = new LinkedHashMap<>();

  /** Whether the signature of {@code witness} was deleted after the witness occurred. */
  public boolean precedesDeletion(Witness witness) {
    return precedesDeletion(witness, List.of(SignatureTable.getId(witness.signature())));
  }

  boolean precedesDeletion(Witness witness, Collection<String> ids) {
    Instant end = EpochMicros.toInstant(witness.endMicros());
    return ids.stream().anyMatch(id -> isDeletedAfter(id, end));
  }

  boolean isDeletedAfter(String id, Instant time) {
    return time.isBefore(deletionTimes.getOrDefault(id, Instant.MIN));
  }

  Map<String, Instant> getDeletionTimes() {
    return Collections.unmodifiableMap(deletionTimes);
  }

  /** Whether the API request with {@code requestHash} has deleted its finding. */
  public boolean hasRequest(long requestHash) {
    return deletionTimes.containsKey(REQUEST_PREFIX + requestHash);
  }

  void addRequest(long requestHash, Instant at) {
    addDeletion(REQUEST_PREFIX + requestHash, at);
  }

  void addDeletion(String id, Instant at) {
    deletionTimes.remove(id);
    deletionTimes.put(id, at);
    for (Iterator<String> oldest = deletionTimes.keySet().iterator();
        deletionTimes.size() > MAX_ENTRY_COUNT;
        oldest.remove()) {
      oldest.next();
    }
  }
}
