package io.raceproof.oracle.experiment;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What all suspect runs of one set of actors are judged against.
 *
 * @param serialOrders every order in which production could run some or all of the actors without
 *     overlap, and each actor alone
 * @param issueOrder the causal order in which the actors' conflicting operations were issued, where
 *     one exists and nothing enforces it
 * @param contested the witness's key, whose harm is preferred when a run has several
 * @param placeholders the cells of {@code seed} whose values are invented; a stored trial may omit
 *     them
 */
public record Trial(
    StoreState seed,
    List<List<Integer>> serialOrders,
    List<Integer> issueOrder,
    Resource contested,
    Set<Resource> placeholders) {
  public Trial {
    placeholders = Set.copyOf(Objects.requireNonNullElse(placeholders, Set.of()));
  }

  public List<Integer> listActors() {
    return serialOrders.stream().flatMap(List::stream).distinct().sorted().toList();
  }

  /** Lists the first and the last full order, which have every two actors in both orders. */
  public List<List<Integer>> listExtremeOrders() {
    List<List<Integer>> orders = listFullOrders();
    return Stream.of(orders.get(0), orders.get(orders.size() - 1)).distinct().toList();
  }

  /** Lists the orders in which all actors take part. */
  public List<List<Integer>> listFullOrders() {
    int actorCount = listActors().size();
    return serialOrders.stream().filter(order -> order.size() == actorCount).toList();
  }

  /** Returns the shortest order that ends with {@code actor}, which may be unable to run alone. */
  public List<Integer> getSoloOrder(int actor) {
    return serialOrders.stream()
        .filter(order -> order.get(order.size() - 1) == actor)
        .min(Comparator.comparingInt(List::size))
        .orElseThrow();
  }
}
