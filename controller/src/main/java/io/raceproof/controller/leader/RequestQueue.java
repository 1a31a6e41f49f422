package io.raceproof.controller.leader;

import io.raceproof.protocol.cluster.LeaderBusyException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a bounded number of one kind of request at a time, in the order of their arrival. The
 * operating system shares the CPU by thread, so this bound also keeps a share for heartbeats and
 * Raft. Thread-safe.
 */
public final class RequestQueue {
  /** Below the 6 s after which a collector of an earlier release repeats its request. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(4);

  /** The work of a request, which includes parsing it. */
  public interface Request<T> {
    T serveRequest() throws IOException;
  }

  private final String subject;
  private final Semaphore runPermits;
  private final Semaphore waitPermits;
  private final Queue<Long> arrivalNanos = new ConcurrentLinkedQueue<>();
  private final AtomicLong busyNanos = new AtomicLong();

  /** {@code subject} names the requests in a refusal. */
  RequestQueue(String subject, int maxRunningCount, int maxWaitingCount) {
    this.subject = subject;
    runPermits = new Semaphore(maxRunningCount, /* fair= */ true);
    waitPermits = new Semaphore(maxWaitingCount);
  }

  /** Throws {@link LeaderBusyException} without running {@code request} if it waits too long. */
  public <T> T runRequest(Request<T> request) throws IOException {
    if (!tryAcquirePermit()) {
      throw new LeaderBusyException(
          "the leader is overloaded; its queue of " + subject + " is full");
    }
    long startNanos = System.nanoTime();
    try {
      return request.serveRequest();
    } finally {
      busyNanos.addAndGet(System.nanoTime() - startNanos);
      runPermits.release();
    }
  }

  private boolean tryAcquirePermit() throws InterruptedIOException {
    if (!waitPermits.tryAcquire()) {
      return false;
    }
    Long arrival = System.nanoTime();
    arrivalNanos.add(arrival);
    try {
      return runPermits.tryAcquire(WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in the queue of " + subject);
    } finally {
      arrivalNanos.remove(arrival);
      waitPermits.release();
    }
  }

  public boolean isFull() {
    return waitPermits.availablePermits() == 0;
  }

  /** Returns how long the oldest waiting request has waited. */
  Duration getDelay() {
    Long oldestNanos = arrivalNanos.peek();
    return oldestNanos == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - oldestNanos);
  }

  /** Returns the total duration of the finished requests. */
  Duration getBusyTime() {
    return Duration.ofNanos(busyNanos.get());
  }
}
