package io.raceproof.replay.worker;

import io.raceproof.protocol.witness.Witness;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;

/**
 * Runs the jobs of one conflict in turn: the same two traces on the same key. The first one's
 * search usually decides the others, or its proof spares them the start of fresh processes.
 * Thread-safe.
 *
 * @param <T> a job
 */
final class ConflictQueues<T> {
  /** Has an entry for each conflict that has a running job. */
  private final Map<Conflict, Queue<T>> waitingJobs = new HashMap<>();

  private record Conflict(long lowerTraceId, long higherTraceId, long keyHash) {
    static Conflict of(Witness witness) {
      long first = witness.first().traceId();
      long second = witness.second().traceId();
      return new Conflict(Math.min(first, second), Math.max(first, second), witness.keyHash());
    }
  }

  /** Returns true if {@code job} may start, and otherwise keeps it for {@link #finishJob}. */
  synchronized boolean admitJob(Witness witness, T job) {
    Queue<T> waiting = waitingJobs.putIfAbsent(Conflict.of(witness), new ArrayDeque<>());
    if (waiting != null) {
      waiting.add(job);
    }
    return waiting == null;
  }

  /** Ends the running job of the witness's conflict, and returns the one that must start now. */
  synchronized Optional<T> finishJob(Witness witness) {
    Conflict conflict = Conflict.of(witness);
    Optional<T> next = Optional.ofNullable(waitingJobs.get(conflict)).map(Queue::poll);
    if (next.isEmpty()) {
      waitingJobs.remove(conflict);
    }
    return next;
  }

  /** Ends the running job of the witness's conflict, and returns all jobs that waited for it. */
  synchronized List<T> abandonJobs(Witness witness) {
    return List.copyOf(Objects.requireNonNull(waitingJobs.remove(Conflict.of(witness))));
  }
}
