package io.raceproof.collector.window;

import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The collectors that have left the map, from which follows whether a missing batch may have been
 * acknowledged. Not thread-safe.
 */
final class Departures {
  /** After one departure, a batch is missing only if its other copy is corrupt too. */
  private static final long MAX_SINGLE_DEPARTURE_MICROS = TimeUnit.MINUTES.toMicros(2);

  private static final int MAX_DEPARTURE_COUNT = 1024;

  private record Departure(String id, long micros) {}

  private final int copyCount;
  private final Deque<Departure> departures = new ArrayDeque<>();
  private ClusterMap map = ClusterMap.EMPTY;
  private Set<String> memberIds = Set.of();

  /** This process has seen every departure after this time. */
  private long knownFromMicros = Long.MAX_VALUE;

  Departures(int copyCount) {
    this.copyCount = copyCount;
  }

  /** Records that {@code next} has replaced the former map at {@code wallMicros}. */
  void addMap(ClusterMap next, long wallMicros) {
    if (map.collectors().isEmpty() || next.epoch() > map.epoch() + 1) {
      knownFromMicros = wallMicros;
    }
    for (Member member : map.collectors()) {
      if (next.findCollector(member.incarnation()).isEmpty()) {
        departures.add(new Departure(member.id(), wallMicros));
      }
    }
    while (departures.size() > MAX_DEPARTURE_COUNT) {
      knownFromMicros = Math.max(knownFromMicros, departures.removeFirst().micros);
    }
    map = next;
    memberIds = map.collectors().stream().map(Member::id).collect(Collectors.toSet());
  }

  PeerMessage.Absences getAbsences(long wallMicros) {
    int laterCount = 0;
    boolean anyAbsent = false;
    for (Iterator<Departure> newest = departures.descendingIterator(); newest.hasNext(); ) {
      Departure departure = newest.next();
      laterCount++;
      anyAbsent |= !memberIds.contains(departure.id);
      if (anyAbsent
          && (laterCount >= copyCount
              || wallMicros - departure.micros < MAX_SINGLE_DEPARTURE_MICROS)) {
        return new PeerMessage.Absences(knownFromMicros, departure.micros);
      }
    }
    return new PeerMessage.Absences(knownFromMicros, 0);
  }
}
