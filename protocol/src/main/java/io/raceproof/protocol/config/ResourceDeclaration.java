package io.raceproof.protocol.config;

/** Overrides the inferred kind of the matching keys. */
public record ResourceDeclaration(Glob keys, Kind kind) {
  public enum Kind {
    BUSINESS,
    BOOKKEEPING
  }
}
