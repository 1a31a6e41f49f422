package io.raceproof.analysis.trace;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Unmasks the hops that forward all request headers. The first request of such a hop carries the
 * call's own context, and is recorded as its direct callee. It becomes an entry point if the call
 * has other ones, or got a reply that no agent sent and that is not that request's response.
 */
final class IndirectCallees {
  private final Trace trace;

  /** The paths of those calls, deepest first, so that each is still valid when it is applied. */
  private final List<StepPath> callPaths;

  IndirectCallees(Trace trace) {
    this.trace = trace;
    EntryPoints entryPoints = new EntryPoints(trace.events());
    callPaths =
        trace.events().stream()
            .filter(call -> call.kind() == EventKind.CALL && isRelayed(call, entryPoints))
            .map(Event::getPath)
            .sorted(Comparator.comparingInt(StepPath::depth).reversed())
            .toList();
  }

  /** Returns the trace with each such callee on a relay branch. */
  Trace moveCallees() {
    return callPaths.isEmpty()
        ? trace
        : new Trace(
            trace.traceId(),
            TraceBodies.fillBodies(trace).events().stream().map(this::moveEvent).toList());
  }

  EventId moveId(EventId id) {
    return id.traceId() == trace.traceId()
        ? trace.findEvent(id.path()).map(this::moveEvent).map(Event::getId).orElse(id)
        : id;
  }

  private boolean isRelayed(Event call, EntryPoints entryPoints) {
    boolean hasEntryPoints = !entryPoints.listEntries(call).isEmpty();
    return (hasEntryPoints || LinkIds.findUnansweredRequest(call).isPresent())
        && trace
            .findEvent(call.getPath().appendStep(0))
            .filter(callee -> hasEntryPoints || hasOtherResponse(call, callee))
            .isPresent();
  }

  /** The caller records only as much of a body as its application read. */
  private static boolean hasOtherResponse(Event call, Event callee) {
    if (call.operation().completion() != Completion.REPLIED
        || callee.operation().completion() != Completion.REPLIED) {
      return false;
    }
    try {
      RecordedResponse reply = RecordedResponse.decode(call.operation().response());
      RecordedResponse response = RecordedResponse.decode(callee.operation().response());
      return reply.status() != response.status()
          || (response.body().capture() == HttpBody.Capture.COMPLETE
              && !response.body().content().toUtf8().startsWith(reply.body().content().toUtf8()));
    } catch (FormatException otherFormat) {
      // An emitter without the agent may record any bytes.
      return false;
    }
  }

  private Event moveEvent(Event event) {
    Event moved = event;
    for (StepPath call : callPaths) {
      if (event.getPath().isInside(call)
          && !StepPath.isRelayStep(event.getPath().getStep(call.depth()))) {
        StepPath branch = call.appendStep(findUnusedRelayStep(call));
        moved =
            Subtrees.replaceLabels(
                moved, label -> Subtrees.moveLabel(label, call, branch, List.of()));
      }
    }
    return moved;
  }

  private int findUnusedRelayStep(StepPath call) {
    return IntStream.rangeClosed(StepPath.MIN_RELAY_STEP, StepPath.MAX_RELAY_STEP)
        .filter(step -> trace.findEvent(call.appendStep(step).appendStep(0)).isEmpty())
        .findFirst()
        .orElseThrow();
  }
}
