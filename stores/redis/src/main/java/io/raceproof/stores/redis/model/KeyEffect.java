package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One fact that a command and its reply establish about a key. Accesses, seeds and unknown reads
 * all derive from these, so each command's meaning is stated once.
 */
public sealed interface KeyEffect {
  Bytes key();

  default KeyType keyType() {
    return KeyType.ANY;
  }

  /**
   * An access to one cell.
   *
   * @param field null for a string's value, or for the existence of a key of any type
   */
  record CellAccess(
      Bytes key, KeyType keyType, @Nullable Bytes field, AccessType type, Cell before, Cell after)
      implements KeyEffect {
    public static CellAccess ofRead(Bytes key, KeyType keyType, @Nullable Bytes field, Cell cell) {
      return new CellAccess(key, keyType, field, AccessType.READ, cell, cell);
    }
  }

  /** A read of the fields, members or entries that a query selected. */
  record Selection(Bytes key, KeyType keyType, Map<Bytes, Cell> cells, Coverage coverage)
      implements KeyEffect {}

  record SizeRead(Bytes key, KeyType keyType, long size) implements KeyEffect {}

  sealed interface ListEffect extends KeyEffect {
    @Override
    default KeyType keyType() {
      return KeyType.LIST;
    }
  }

  /** A read of consecutive list elements. A negative {@code index} counts from the tail. */
  record ListRead(Bytes key, long index, List<Bytes> elements) implements ListEffect {}

  record ListPush(Bytes key, boolean head, List<Bytes> elements, OptionalLong sizeAfter)
      implements ListEffect {}

  record ListPop(Bytes key, boolean head, Bytes element) implements ListEffect {}

  /** A message that a consumer can receive; {@code identity} is its entry id or its content. */
  record Publication(Bytes key, Bytes identity, boolean ordered) implements KeyEffect {}

  /** The whole content of {@code key} replaced that of {@code destination}. */
  record Rename(Bytes key, Bytes destination) implements KeyEffect {}

  /** A read of the remaining time to live, which is negative if there is none. */
  record TtlRead(Bytes key, long millis) implements KeyEffect {}

  /** A time to live that the agent probed; see {@link RedisSeedHints#ttlMillis()}. */
  record TtlEstimate(Bytes key, long millis) implements KeyEffect {}

  /**
   * A new time to live.
   *
   * @param millis since the epoch if {@code absolute}; negative if the key became persistent
   */
  record TtlWrite(Bytes key, long millis, boolean absolute) implements KeyEffect {}

  /** Whether a key existed, revealed by a command that does not access its content. */
  record Existence(Bytes key, boolean exists) implements KeyEffect {}

  /** An access whose reply does not reveal the values involved, such as a script. */
  record Opaque(Bytes key, AccessType type) implements KeyEffect {}

  /** An operation on a Redisson lock, whose content identifies threads of one process. */
  record LockAccess(Bytes key, LockOutcome outcome) implements KeyEffect {}

  /** How much of a key a {@link Selection} holds. */
  enum Coverage {
    WHOLE_KEY,
    /** Every element that matches the query. */
    ALL_MATCHES,
    /** A limit, a rank or a cursor may have left out matches. */
    SOME_MATCHES
  }
}
