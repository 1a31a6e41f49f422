package io.raceproof.server.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one kind of request to one peer open one connection at a time. The others wait for that, or
 * for a connection that becomes idle, so a peer's stall causes no burst of TLS handshakes. The JDK
 * hides its pool, so this class counts what the pool must hold. Thread-safe.
 */
final class ConnectionGate {
  static final int MAX_IDLE_COUNT = 32;
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(4);

  /** The right to send one request. Its holder must pass it to {@link #releasePermit}. */
  static final class Permit {}

  private final long setupTimeoutNanos;

  /** When each idle connection had its last response, latest first. */
  private final Deque<Long> idleNanos = new ArrayDeque<>();

  private final Deque<Permit> waiting = new ArrayDeque<>();
  private @Nullable Permit connecting;
  private long connectingNanos;

  /** After {@code setupTimeout}, a connection's set-up may be lost, and delays no other. */
  ConnectionGate(Duration setupTimeout) {
    setupTimeoutNanos = setupTimeout.toNanos();
  }

  /** Returns null if {@code abandoned} holds after a call of {@link #wakeWaiters}. */
  synchronized @Nullable Permit acquirePermit(BooleanSupplier abandoned)
      throws InterruptedException {
    Permit permit = new Permit();
    waiting.add(permit);
    try {
      while (!abandoned.getAsBoolean()) {
        long nowNanos = System.nanoTime();
        long remainingNanos = connectingNanos + setupTimeoutNanos - nowNanos;
        if (!permit.equals(waiting.element())) {
          wait();
        } else if (tryTakeIdleConnection(nowNanos)) {
          return permit;
        } else if (connecting == null || remainingNanos <= 0) {
          connecting = permit;
          connectingNanos = nowNanos;
          return permit;
        } else {
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
      }
      return null;
    } finally {
      waiting.remove(permit);
      notifyAll();
    }
  }

  private boolean tryTakeIdleConnection(long nowNanos) {
    Long sinceNanos = idleNanos.poll();
    return sinceNanos != null && nowNanos - sinceNanos < IDLE_TIMEOUT.toNanos();
  }

  /** Records that the holder of {@code permit} has its connection. */
  synchronized void recordConnection(Permit permit) {
    if (permit.equals(connecting)) {
      connecting = null;
      notifyAll();
    }
  }

  /** After a request that is not {@code answered}, the peer may have closed all connections. */
  synchronized void releasePermit(Permit permit, boolean answered) {
    recordConnection(permit);
    if (!answered) {
      idleNanos.clear();
    } else if (idleNanos.size() < MAX_IDLE_COUNT) {
      idleNanos.push(System.nanoTime());
      notifyAll();
    }
  }

  synchronized void wakeWaiters() {
    notifyAll();
  }
}
