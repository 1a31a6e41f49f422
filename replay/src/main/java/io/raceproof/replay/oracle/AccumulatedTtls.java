package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the keys whose time to live is a quantity that requests add to, such as paid parking time.
 * Any other time to live is no part of an outcome.
 */
final class AccumulatedTtls {
  private AccumulatedTtls() {}

  /**
   * A key qualifies if two orders of several actors leave the same time, and more than any alone.
   */
  static Set<Resource> findKeys(List<Run> runs) {
    Map<Resource, Long> longestAlone = new HashMap<>();
    Map<Ending, Set<List<Integer>>> ordersByEnding = new HashMap<>();
    for (Run run : runs) {
      for (StoreState.Entry entry : run.finalState().entries()) {
        if (entry.expiring() && run.actorOrder().size() == 1) {
          longestAlone.merge(entry.key(), entry.ttlMillis(), Math::max);
        } else if (entry.expiring()) {
          ordersByEnding
              .computeIfAbsent(
                  new Ending(entry.key(), entry.ttlMillis()), unused -> new HashSet<>())
              .add(run.actorOrder());
        }
      }
    }
    return ordersByEnding.entrySet().stream()
        .filter(orders -> orders.getValue().size() > 1)
        .map(Map.Entry::getKey)
        .filter(ending -> ending.ttlMillis > longestAlone.getOrDefault(ending.key, Long.MAX_VALUE))
        .map(Ending::key)
        .collect(Collectors.toSet());
  }

  private record Ending(Resource key, long ttlMillis) {}
}
