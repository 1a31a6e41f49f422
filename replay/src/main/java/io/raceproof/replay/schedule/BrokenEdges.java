package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.OutsideOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The edges of the outside order that one run gave up because nothing else could move. That is
 * sound only if their outputs never happen in the run. Not thread-safe.
 */
final class BrokenEdges {
  private final List<OutsideOrder.Edge> unmet = new ArrayList<>();
  private final List<Event> outputs = new ArrayList<>();

  /** Adds edges that hold back one of the current moves. */
  void addUnmet(List<OutsideOrder.Edge> edges) {
    unmet.addAll(edges);
  }

  /**
   * Notes that {@code selected}, of {@code moves}, is performed. An uncertain edge whose sender the
   * order holds back too cannot have been real together with that other edge, and does not count.
   */
  void addSelection(Move selected, List<Move> moves) {
    for (OutsideOrder.Edge edge : unmet) {
      boolean broken =
          edge.certain()
              ? selected.readiness() == Move.Readiness.ORDERED
              : selected.readiness() == Move.Readiness.POSSIBLY_ORDERED
                  && moves.stream().noneMatch(move -> move.actor() == edge.sender());
      if (broken && edge.sender() != selected.actor()) {
        outputs.add(edge.output());
      }
    }
    unmet.clear();
  }

  List<Event> listOutputs() {
    return outputs;
  }
}
