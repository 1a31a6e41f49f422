package io.raceproof.payload.serial;

import java.util.List;
import java.util.Set;

/**
 * A value that occupies the bytes {@code [start, end)} of a Java serialization stream.
 *
 * @param lengthWidth the size in bytes of the length that precedes it
 * @param paths for each reference to it, the innermost field names and map keys that lead there
 */
public record StreamValue(Kind kind, int start, int end, int lengthWidth, Set<List<String>> paths) {
  /** How the bytes are read. */
  public enum Kind {
    BYTES,
    /** A map's key. */
    NAME,
    /** Signed and big-endian. */
    INTEGER,
    /** A {@code char[]}, in UTF-16. Its length field counts characters. */
    CHARACTERS,
    /** The remainder of a malformed stream. */
    UNPARSED
  }
}
