package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.QueuedMessage;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A message that {@code actor} will handle as {@code entry}.
 *
 * @param publish the command of this run that published it; null if it comes from the recording
 * @param requeued whether its consumer published it, to retry later
 */
record PendingMessage(int actor, Event entry, @Nullable Event publish, boolean requeued) {
  boolean isInjected() {
    return publish == null;
  }

  /** Another build may publish to one queue what the recorded build spread over two. */
  boolean sharesQueue(PendingMessage other) {
    return Events.shareQueue(entry, other.entry)
        || (publish != null && other.publish != null && Events.shareQueue(publish, other.publish));
  }

  /** {@code entryReadiness} says whether a recorded entry may start. */
  Move.Readiness getReadiness(Function<Event, Move.Readiness> entryReadiness) {
    return Collections.max(
        List.of(
            entryReadiness.apply(entry), requeued ? Move.Readiness.FUTILE : Move.Readiness.READY));
  }

  QueuedMessage toMessage() {
    return new QueuedMessage(entry, publish);
  }
}
