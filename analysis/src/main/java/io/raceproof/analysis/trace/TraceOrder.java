package io.raceproof.analysis.trace;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The causal order inside one whole trace: its labels, completed by its join events. Immutable. */
public final class TraceOrder {
  private final List<Join> joins;

  public TraceOrder(Trace trace) {
    this(
        trace.events().stream()
            .filter(event -> event.kind() == EventKind.JOIN)
            .map(
                event ->
                    new Join(
                        Label.readFrom(new ByteReader(event.operation().request())),
                        event.position().label()))
            .toList());
  }

  TraceOrder(List<Join> joins) {
    this.joins = joins;
  }

  public boolean precedes(Label earlier, Label later) {
    List<Join> unused = new ArrayList<>(later.inexact() ? joins : List.of());
    Deque<Label> successors = new ArrayDeque<>(List.of(earlier));
    while (!successors.isEmpty()) {
      Label label = successors.remove();
      if (label.precedes(later) || (label.equals(later) && !label.equals(earlier))) {
        return true;
      }
      unused.removeIf(
          join ->
              (label.equals(join.source) || label.precedes(join.source))
                  && successors.add(join.target));
    }
    return false;
  }

  /** An edge from the end of the joined task to the joining step. */
  record Join(Label source, Label target) {}
}
