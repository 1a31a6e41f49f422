package io.raceproof.stores.redis.server;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.Expiry;
import io.raceproof.stores.redis.model.Cell;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.LockOutcome;
import io.raceproof.stores.redis.model.RedisClassifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the keys that a command saw absent after their time to live. Elapsed time alone shows
 * nothing, because a watchdog outside the traces may have renewed the lease.
 */
final class ExpiryFinder {
  private final Map<Resource, Lease> leases = new HashMap<>();
  private final List<Expiry> expiries = new ArrayList<>();

  private final RedissonLocks locks;

  private ExpiryFinder(RedissonLocks locks) {
    this.locks = locks;
  }

  static List<Expiry> findExpiries(List<RedisEvent> commands) {
    ExpiryFinder finder = new ExpiryFinder(new RedissonLocks(commands));
    for (RedisEvent command : commands) {
      command.findEffectsWithPreImage().forEach(effect -> finder.applyEffect(command, effect));
    }
    return finder.expiries;
  }

  private void applyEffect(RedisEvent command, KeyEffect effect) {
    Resource key = command.getResource(effect.key());
    Event event = command.event();
    Lease lease = leases.get(key);
    if (lease != null && showsAbsence(effect) && lease.mayHaveElapsed(event)) {
      long atMicros = Math.min(lease.latestMicros, event.position().startMicros());
      expiries.add(new Expiry(key, lease.setBy, atMicros, event.getId()));
      leases.remove(key);
    }
    if (effect instanceof KeyEffect.TtlWrite ttl) {
      boolean mayExpire = ttl.millis() >= 0 && !locks.isUnlockedByHolder(command, ttl.key());
      leases.compute(key, (unused, previous) -> mayExpire ? Lease.of(event, ttl) : null);
    } else if (effect instanceof KeyEffect.TtlRead ttl && ttl.millis() > 0) {
      leases.putIfAbsent(
          key, Lease.of(event, new KeyEffect.TtlWrite(ttl.key(), ttl.millis(), false)));
    } else if (effect instanceof KeyEffect.Rename || replacesKey(effect)) {
      leases.remove(key);
    } else if (RedisClassifier.isLockRelease(effect)) {
      // A script may have deleted or renewed the key.
      leases.remove(key);
    }
  }

  private static boolean replacesKey(KeyEffect effect) {
    return effect instanceof KeyEffect.CellAccess cell
        && cell.field() == null
        && cell.type().isWrite()
        && cell.type() != AccessType.INCREMENT;
  }

  private static boolean showsAbsence(KeyEffect effect) {
    return (effect instanceof KeyEffect.Existence existence && !existence.exists())
        || (effect instanceof KeyEffect.LockAccess lock && lock.outcome() == LockOutcome.ACQUIRED)
        || (effect instanceof KeyEffect.CellAccess cell
            && cell.field() == null
            && cell.before().equals(Cell.ABSENT));
  }

  /** A time to live, with bounds on its end that follow from the setting command's interval. */
  private record Lease(EventId setBy, long earliestMicros, long latestMicros) {
    private static final long MAX_MICROS = Long.MAX_VALUE / 2;

    static Lease of(Event event, KeyEffect.TtlWrite ttl) {
      long micros = Math.min(MAX_MICROS, TimeUnit.MILLISECONDS.toMicros(ttl.millis()));
      long uncertainty = event.task().clockUncertaintyMicros() + TimeUnit.MILLISECONDS.toMicros(1);
      return new Lease(
          event.getId(),
          (ttl.absolute() ? 0 : event.position().startMicros()) + micros - uncertainty,
          (ttl.absolute() ? 0 : event.position().endMicros()) + micros + uncertainty);
    }

    boolean mayHaveElapsed(Event observer) {
      return earliestMicros
          <= observer.position().endMicros() + observer.task().clockUncertaintyMicros();
    }
  }
}
