package io.raceproof.collector.candidate;

import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Backlogs;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects the offers of one request. If they do not all fit, three orders take turns, so that none
 * starves: first offers first in their {@link PatternTurns}, undecided classes by their {@link
 * Backlogs#getRank}, and the decided classes outside those backlogs. Confined to the candidates'
 * thread.
 */
final class OfferSelector {
  private static final Comparator<DueOffer> STRONGEST_FIRST =
      Comparator.comparing((DueOffer due) -> due.offer().witness().anomaly())
          .thenComparing(due -> due.offer().witness().sampleGroups() != null)
          .thenComparingLong(due -> due.queue().getNextOfferMicros());

  record DueOffer(WitnessQueue queue, WitnessOffer offer) {}

  private final PatternTurns turns;
  private int orderIndex;
  private int unofferedClassCount;

  OfferSelector(PatternTurns turns) {
    this.turns = turns;
  }

  List<DueOffer> selectOffers(List<DueOffer> dueOffers, int capacity) {
    // A class pins the log until its first offer, so repeated offers must not displace it.
    List<DueOffer> sorted =
        Stream.of(true, false)
            .flatMap(
                pinned ->
                    turns
                        .sortByTurn(
                            dueOffers.stream()
                                .filter(due -> due.queue().isPinned() == pinned)
                                .sorted(STRONGEST_FIRST)
                                .toList())
                        .stream())
            .toList();
    List<DueOffer> selected =
        sorted.size() <= capacity ? sorted : interleaveOrders(sorted, capacity);
    unofferedClassCount = countUnoffered(sorted) - countUnoffered(selected);
    return selected;
  }

  /** Adds up to {@code maxCount} {@link WitnessQueue#isExpedited expedited} offers. */
  List<DueOffer> addExpeditedOffers(
      List<DueOffer> selected, List<DueOffer> dueOffers, int maxCount) {
    Set<WitnessQueue> selectedQueues =
        selected.stream().map(DueOffer::queue).collect(Collectors.toSet());
    List<DueOffer> expedited =
        dueOffers.stream()
            .filter(due -> due.queue().isExpedited(due.offer()))
            .filter(due -> !selectedQueues.contains(due.queue()))
            .sorted(STRONGEST_FIRST)
            .limit(maxCount)
            .toList();
    unofferedClassCount -= countUnoffered(expedited);
    return Stream.concat(selected.stream(), expedited.stream()).toList();
  }

  /** Returns how many classes the last selection left without a first offer. */
  int getUnofferedClassCount() {
    return unofferedClassCount;
  }

  private List<DueOffer> interleaveOrders(List<DueOffer> sorted, int capacity) {
    List<DueOffer> undecided = sorted.stream().filter(due -> due.queue().isUndecided()).toList();
    Backlogs backlogs = new Backlogs(undecided.stream().map(due -> due.offer().witness()).toList());
    List<Iterator<DueOffer>> orders =
        List.of(
            sorted.iterator(),
            sortByRank(undecided, backlogs),
            sorted.stream()
                .filter(due -> !due.queue().isUndecided())
                .filter(due -> !backlogs.containsWitness(due.offer().witness()))
                .iterator());
    Set<DueOffer> selected = new LinkedHashSet<>();
    while (selected.size() < capacity) {
      Iterator<DueOffer> order = orders.get(orderIndex);
      orderIndex = (orderIndex + 1) % orders.size();
      int previousSize = selected.size();
      while (order.hasNext() && selected.size() == previousSize) {
        selected.add(order.next());
      }
    }
    return List.copyOf(selected);
  }

  private static int countUnoffered(List<DueOffer> offers) {
    return (int) offers.stream().filter(due -> due.queue().isUnoffered()).count();
  }

  private static Iterator<DueOffer> sortByRank(List<DueOffer> offers, Backlogs backlogs) {
    return offers.stream()
        .collect(
            Collectors.groupingBy(
                due -> backlogs.getRank(due.offer().witness()), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .iterator();
  }
}
