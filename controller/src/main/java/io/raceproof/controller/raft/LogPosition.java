package io.raceproof.controller.raft;

/** The term and index of a log's last entry, ordered as Raft compares logs. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, -1);

  /** Ratis encodes an empty log as term 0 with either index 0 or -1. */
  static LogPosition of(long term, long index) {
    return term <= 0 ? EMPTY : new LogPosition(term, index);
  }

  boolean isBehind(LogPosition other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
