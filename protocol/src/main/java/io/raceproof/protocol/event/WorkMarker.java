package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Bytes;

/**
 * Brackets the work that outlives an entry's task, such as a forked task or a call, which has no
 * event until it ends. A marker is a {@link EventKind#VALUES} event without values.
 */
public enum WorkMarker {
  BEGIN("work begins"),
  END("work ends");

  private final String target;

  WorkMarker(String target) {
    this.target = target;
  }

  public Operation toOperation() {
    return new Operation(Protocol.RUNTIME, target, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED);
  }

  /** Whether some work of {@code trace} has begun and not ended. */
  public static boolean hasUnfinishedWork(Trace trace) {
    return BEGIN.countEvents(trace) > END.countEvents(trace);
  }

  public static Trace removeMarkers(Trace trace) {
    return new Trace(
        trace.traceId(),
        trace.events().stream()
            .filter(event -> !BEGIN.matchesEvent(event) && !END.matchesEvent(event))
            .toList());
  }

  private long countEvents(Trace trace) {
    return trace.events().stream().filter(this::matchesEvent).count();
  }

  private boolean matchesEvent(Event event) {
    return event.kind() == EventKind.VALUES && event.operation().target().equals(target);
  }
}
