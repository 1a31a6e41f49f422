package io.raceproof.protocol.event;

import io.raceproof.protocol.clock.StepPath;
import java.util.List;

/**
 * One recorded operation. Production traces and sandbox runs consist of the same events.
 *
 * @param messages the messages that a command published, or that an entry was delivered
 */
public record Event(
    EventKind kind,
    Origin origin,
    Site site,
    Position position,
    TaskState task,
    Operation operation,
    List<Access> accesses,
    List<MessageLink> messages) {
  public EventId getId() {
    return new EventId(position.traceId(), getPath());
  }

  public StepPath getPath() {
    return position.label().path();
  }

  public Event withOperation(Operation replacement) {
    return new Event(kind, origin, site, position, task, replacement, accesses, messages);
  }

  public Event withAccesses(List<Access> replacement) {
    return new Event(kind, origin, site, position, task, operation, replacement, messages);
  }

  public Event withOrigin(Origin replacement) {
    return new Event(kind, replacement, site, position, task, operation, accesses, messages);
  }
}
