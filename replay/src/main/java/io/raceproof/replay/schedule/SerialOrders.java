package io.raceproof.replay.schedule;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Relations between serial orders, each a list of actor indexes. */
public final class SerialOrders {
  private SerialOrders() {}

  /**
   * Finds the first of the longest {@code candidates} of which {@code order} is a proper prefix.
   */
  public static Optional<List<Integer>> findExtension(
      List<Integer> order, List<List<Integer>> candidates) {
    return candidates.stream()
        .filter(
            other -> other.size() > order.size() && other.subList(0, order.size()).equals(order))
        .max(Comparator.comparingInt(List::size));
  }
}
