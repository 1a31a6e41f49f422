package io.raceproof.collector.ingest;

import io.raceproof.protocol.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Orders the collectors for the emitters, which try them in turn. Each one that does not answer
 * costs a timeout, so those that can fail together must not be adjacent.
 */
final class FailoverOrder {
  private FailoverOrder() {}

  /**
   * Spreads each zone, or each failure domain without one, evenly over the result. The rest of the
   * order is random, because undeclared zones often have consecutive ids.
   */
  static List<String> listAddresses(List<Member> collectors, long seed) {
    List<Member> shuffled = new ArrayList<>(collectors);
    Collections.shuffle(shuffled, new Random(seed));
    Map<String, List<Member>> membersByZone =
        shuffled.stream()
            .collect(
                Collectors.groupingBy(
                    Member::getZoneOrDomain, LinkedHashMap::new, Collectors.toList()));
    Map<Member, Double> positions = new HashMap<>();
    for (List<Member> zone : membersByZone.values()) {
      for (int index = 0; index < zone.size(); index++) {
        positions.put(zone.get(index), (index + 0.5) / zone.size());
      }
    }
    return membersByZone.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingDouble(member -> positions.getOrDefault(member, 0.0)))
        .map(Member::dataAddress)
        .toList();
  }
}
