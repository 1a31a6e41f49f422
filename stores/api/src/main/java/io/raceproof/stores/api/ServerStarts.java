package io.raceproof.stores.api;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Counts the starts and activations of private servers. A start polls on a real timer, and an
 * activation uses a process that is not scanned, so a sandbox can look quiescent during either.
 * Thread-safe.
 */
public final class ServerStarts {
  /** Each start in progress holds the read lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final AtomicLong count = new AtomicLong();

  /** Returns the server once it accepts commands. */
  public interface Start<S> {
    S startServer() throws IOException;
  }

  public <S> S runStart(Start<S> start) throws IOException {
    lock.readLock().lock();
    try {
      count.incrementAndGet();
      return start.startServer();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Waits until no start is in progress, and returns the number of starts so far. */
  long awaitCount() {
    lock.writeLock().lock();
    try {
      return count.get();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
