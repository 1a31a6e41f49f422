package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.Events;
import io.raceproof.stores.api.StoreDrivers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Names operations by actor, call path and occurrence, so that a step of one run can be found in
 * another run, in the recording and in another build. Not thread-safe.
 */
final class StepKeys {
  private final Map<String, Integer> occurrenceCounts = new HashMap<>();

  /** A waiting operation is named at every step. */
  private final IdentityHashMap<Event, String> sitesByEvent = new IdentityHashMap<>();

  /** Returns the key that the next such operation gets. */
  String peekKey(int actor, Event event) {
    String base = getSite(actor, event);
    return base + "#" + occurrenceCounts.getOrDefault(base, 0);
  }

  /**
   * Returns the keys that {@code events} get in any order. Those of one site have successive keys.
   */
  Set<String> peekKeys(List<Event> events, ToIntFunction<Event> actors) {
    Set<String> keys = new HashSet<>();
    for (Event event : events) {
      String base = getSite(actors.applyAsInt(event), event);
      int occurrence = occurrenceCounts.getOrDefault(base, 0);
      while (!keys.add(base + "#" + occurrence)) {
        occurrence++;
      }
    }
    return keys;
  }

  String takeKey(int actor, Event event) {
    String key = peekKey(actor, event);
    occurrenceCounts.merge(getSite(actor, event), 1, Integer::sum);
    return key;
  }

  private String getSite(int actor, Event event) {
    return actor + " " + sitesByEvent.computeIfAbsent(event, StepKeys::describeSite);
  }

  static String removeActor(String key) {
    return key.substring(key.indexOf(' ') + 1);
  }

  /** Returns a key without its occurrence number. */
  static String describeSite(int actor, Event event) {
    return actor + " " + describeSite(event);
  }

  private static String describeSite(Event event) {
    String operation =
        switch (event.kind()) {
          case CALL -> Events.describeRoute(event);
          case COMMAND ->
              StoreDrivers.findDriver(event.operation().protocol())
                  .map(
                      driver ->
                          driver
                              .describeOperation(event)
                              .split(" ", 2)[0]
                              .replace("EVALSHA", "EVAL"))
                  .orElse("");
          case ENTRY, VALUES, JOIN -> event.kind().name();
        };
    long callPath =
        event.site().frames().stream()
            .mapToLong(frame -> Hashing.hashText(frame.className() + "." + frame.methodName()))
            .reduce(0, Hashing::combineHashes);
    return event.site().service() + " " + Long.toHexString(callPath) + " " + operation;
  }
}
