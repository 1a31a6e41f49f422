package io.raceproof.collector.peer;

/**
 * An id whose events a lookup fetches.
 *
 * @param fromMicros batches created before this time are skipped
 * @param nearMicros if too many batches match, those created nearest to this time are read
 */
public record LookupKey(Kind kind, long id, long fromMicros, long nearMicros) {
  public enum Kind {
    TRACE,
    MESSAGE
  }
}
