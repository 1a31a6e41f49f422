package io.raceproof.collector.simulation;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import java.util.List;

/** Creates the events of one test trace, whose sites all belong to {@code endpoint}. */
public record TraceBuilder(long traceId, long traceStartMicros, String endpoint) {
  /** Where and when an event happens. */
  public record Step(Origin origin, Label label, long startMicros, long endMicros) {}

  public Event createEvent(
      EventKind kind, Step step, Bytes request, List<Access> accesses, List<MessageLink> messages) {
    Site site =
        Site.of(
            step.origin.service(),
            endpoint,
            List.of(
                new CodeFrame(
                    "Handler", endpoint + " step " + step.label.path(), "Handler.java", 1)));
    return new Event(
        kind,
        step.origin,
        site,
        new Position(traceId, step.label, traceStartMicros, step.startMicros, step.endMicros),
        new TaskState(endpoint.hashCode(), false, 0, 50_000),
        new Operation(
            kind == EventKind.COMMAND ? Protocol.REDIS : Protocol.HTTP,
            "target",
            request,
            Bytes.EMPTY,
            Completion.REPLIED),
        accesses,
        messages);
  }

  public Event createMessage(EventKind kind, Step step) {
    return createEvent(kind, step, Bytes.EMPTY, List.of(), List.of());
  }

  /** Returns a command that reads the value 5 from {@code key}, or writes 4 to it. */
  public Event createCommand(Step step, String key, AccessType type) {
    Access access =
        new Access(
            getResource(key),
            type,
            type.isRead() ? ValueSummary.ofNumber(5) : ValueSummary.UNKNOWN,
            ValueSummary.ofNumber(type.isWrite() ? 4 : 5));
    return createEvent(
        EventKind.COMMAND, step, Bytes.ofUtf8(type + " " + key), List.of(access), List.of());
  }

  public static Resource getResource(String key) {
    return new Resource("redis://store:6379/0", key, "");
  }
}
