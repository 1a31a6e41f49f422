package io.raceproof.protocol.run;

import io.raceproof.protocol.event.Resource;
import java.util.List;
import java.util.Optional;

/** The content of all of a sandbox's stores. A key with no entry is absent. */
public record StoreState(List<Entry> entries) {
  /** Returns the value of the key that {@code resource} belongs to. */
  public Optional<StoredValue> findValue(Resource resource) {
    return entries.stream()
        .filter(entry -> entry.key.overlaps(resource))
        .map(Entry::value)
        .findFirst();
  }

  /** One key, with an empty field, its value, and its time to live or else 0. */
  public record Entry(Resource key, StoredValue value, long ttlMillis) {
    /** Stands for a time to live that the recording does not reveal. It lasts over nine days. */
    public static final long UNKNOWN_TTL_MILLIS = 808_000_001;

    /** Whether the key may expire at any time, or never. */
    public boolean hasUnknownTtl() {
      return ttlMillis == UNKNOWN_TTL_MILLIS;
    }

    public boolean expiring() {
      return ttlMillis > 0;
    }

    public Entry(Resource key, StoredValue value) {
      this(key, value, 0);
    }
  }
}
