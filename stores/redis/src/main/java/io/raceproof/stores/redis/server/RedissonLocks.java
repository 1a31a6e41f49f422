package io.raceproof.stores.redis.server;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.LockOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What recorded commands show of Redisson's locks. Immutable. */
final class RedissonLocks {
  /** The hash field of a holder that is not part of the replay. */
  private static final String OUTSIDE_HOLDER = "outside-holder";

  private static final StoredValue HELD = StoredValue.ofScalar(Bytes.ofUtf8("held"));

  private final List<LockEvent> events = new ArrayList<>();

  /** {@code commands} are in recorded order. */
  RedissonLocks(List<RedisEvent> commands) {
    for (RedisEvent command : commands) {
      for (KeyEffect effect : command.findEffects()) {
        if (effect instanceof KeyEffect.LockAccess lock) {
          events.add(new LockEvent(command, command.qualifyKey(lock.key()), lock.outcome()));
        }
      }
    }
  }

  /** Lists the refused attempts after which the task went on without the lock. */
  List<Event> listAbandonedAttempts() {
    return events.stream().filter(this::isAbandoned).map(lock -> lock.command.event()).toList();
  }

  /**
   * Whether the trace of {@code acquisition} later unlocked {@code key} as its holder, which shows
   * that the lease had not expired, however long it was held.
   */
  boolean isUnlockedByHolder(RedisEvent acquisition, Bytes key) {
    return streamLaterEvents(acquisition, acquisition.qualifyKey(key))
        .anyMatch(
            later ->
                later.outcome == LockOutcome.RELEASED || later.outcome == LockOutcome.STILL_HELD);
  }

  /**
   * Makes each lock of {@code command} unavailable exactly if the task abandoned it in production.
   *
   * @return the keys of those locks
   */
  Set<DatabaseKey> restoreAvailability(RedisServer server, RedisEvent command) throws IOException {
    Set<DatabaseKey> keys = new HashSet<>();
    for (LockEvent lock : new RedissonLocks(List.of(command)).events) {
      keys.add(lock.key);
      if (isAbandoned(lock)) {
        server.executeOnKey("HSET", lock.key, OUTSIDE_HOLDER, 1, "mode", "write");
      } else if (server.executeOnKey("HEXISTS", lock.key, OUTSIDE_HOLDER).asLong() == 1) {
        server.executeOnKey("DEL", lock.key);
      }
    }
    return keys;
  }

  /** Returns {@code value} without the holder's thread id if {@code key} is named like a lock. */
  StoredValue maskHolder(DatabaseKey key, StoredValue value) {
    return value.shape() == StoredValue.Shape.FIELDS && isLock(key) ? HELD : value;
  }

  /** Reverses {@link #maskHolder}, with a holder that is not part of the replay. */
  StoredValue unmaskHolder(DatabaseKey key, StoredValue value) {
    return value.equals(HELD) && isLock(key)
        ? new StoredValue(
            StoredValue.Shape.FIELDS,
            List.of(new StoredValue.Element(Bytes.ofUtf8(OUTSIDE_HOLDER), Bytes.ofUtf8("1"))))
        : value;
  }

  private boolean isLock(DatabaseKey key) {
    return events.stream().anyMatch(event -> hashPattern(event.key) == hashPattern(key));
  }

  private static long hashPattern(DatabaseKey key) {
    return KeyPattern.hashPattern(DisplayText.escapeBytes(key.name()));
  }

  private boolean isAbandoned(LockEvent attempt) {
    return attempt.outcome == LockOutcome.REFUSED
        && streamLaterEvents(attempt.command, attempt.key)
            .noneMatch(later -> later.outcome == LockOutcome.ACQUIRED);
  }

  private Stream<LockEvent> streamLaterEvents(RedisEvent command, DatabaseKey key) {
    return events.stream()
        .filter(
            later ->
                later.key.equals(key)
                    && later.command.getTraceId() == command.getTraceId()
                    && later.command.event().getPath().compareTo(command.event().getPath()) > 0);
  }

  private record LockEvent(RedisEvent command, DatabaseKey key, LockOutcome outcome) {}
}
