package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import java.time.Duration;

/** A point at which a service's thread or task waits for the replay engine. */
public sealed interface Gate {
  /** Unique within one {@link Testbed}. */
  long id();

  /** A store command that has not been sent. {@code event} is {@code PENDING}. */
  record Command(long id, Event event) implements Gate {}

  /** An outgoing request. {@code event} is {@code PENDING} and holds the whole request body. */
  record Call(long id, Event event) implements Gate {}

  /**
   * A consumer loop's fetch, which belongs to no trace and stays parked across runs. Release it
   * only when its queue holds a message; each fetched message then appears as a {@link Delivery}.
   */
  record Poll(long id, Event event) implements Gate {}

  /**
   * A fetched message whose handler has not started. {@code event} is the {@code PENDING} root
   * entry with its message links; its trace id is provisional.
   */
  record Delivery(long id, Event event) implements Gate {}

  /**
   * A wait in virtual time, which expires only when released.
   *
   * @param path the path that the waiting task's next step will have
   */
  record Timer(long id, Kind kind, Origin origin, long traceId, StepPath path, Duration duration)
      implements Gate {
    public enum Kind {
      /** A sleep, a back-off or a delayed task. The run is unfinished until it is released. */
      SLEEP,
      /**
       * The timeout of a wait, such as {@code Future.get}, {@code orTimeout} or {@code tryLock}. It
       * disappears when the wait ends normally.
       */
      TIMEOUT
    }
  }
}
