package io.raceproof.agent.context;

import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import java.util.List;

/** What is known of an event when its operation starts. */
record Step(EntryScope scope, Label label, Site site, TaskState state, long startMicros) {
  static Step start(EntryScope scope, Label label, Site site) {
    return new Step(scope, label, site, scope.getTaskState(), readClock());
  }

  static long readClock() {
    return AgentRuntime.getBackend().getClock().readMicros();
  }

  void emitEvent(EventKind kind, long endMicros, ContentSource source) {
    Backend backend = AgentRuntime.getBackend();
    boolean outsideWrite = source.isOutsideWrite();
    if (outsideWrite) {
      scope.addOutsideWrite();
    }
    if (scope.isEntrySkipped()
        || (scope.isSampledOut(startMicros, endMicros)
            && (kind != EventKind.ENTRY || scope.trySkipEntry()))) {
      if (outsideWrite) {
        backend.skipOutsideWrite(startMicros);
      } else {
        backend.skipEvent(kind, startMicros, endMicros);
      }
      source.discardContent();
      return;
    }
    backend.emit(
        new DeferredEvent(
            startMicros, endMicros, source.estimateBytes() + label.estimateBytes(), scope) {
          @Override
          public Event createEvent() {
            EventContent content = source.createContent(scope.getRedactor());
            source.discardContent();
            Event event =
                Step.this.createEvent(
                    kind, endMicros, content.operation(), content.accesses(), content.messages());
            if (kind == EventKind.ENTRY) {
              scope.releaseEvents(event);
            }
            return event;
          }

          @Override
          public boolean isExemptFromSampling() {
            return outsideWrite && !scope.hasSkippedEvents();
          }

          @Override
          public boolean isStoreUnknown() {
            return source.isStoreUnknown();
          }
        });
  }

  Event createEvent(EventKind kind, long endMicros, Operation operation) {
    return createEvent(kind, endMicros, operation, List.of(), List.of());
  }

  Event createEvent(
      EventKind kind,
      long endMicros,
      Operation operation,
      List<Access> accesses,
      List<MessageLink> messages) {
    Position position =
        new Position(
            scope.traceId,
            label,
            scope.traceStartMicros,
            startMicros,
            Math.max(startMicros, endMicros));
    return new Event(
        kind,
        AgentRuntime.getBackend().getOrigin(),
        site,
        position,
        state,
        operation,
        accesses,
        messages);
  }
}
