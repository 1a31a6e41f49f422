package io.raceproof.controller.leader;

import io.raceproof.controller.state.Roster;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The recent seconds of which a service's events will never arrive. Collectors list a defect for
 * less time than a search may cover. Callers hold the state's lock.
 */
final class EventLosses {
  private final Map<String, NavigableSet<Long>> secondsByService = new TreeMap<>();

  /** Adds {@code defects}, and retains the time from {@code fromMicros} to {@code nowMicros}. */
  void addDefects(List<WindowDefect> defects, Roster roster, long fromMicros, long nowMicros) {
    for (WindowDefect defect : defects) {
      if (isFinal(defect)) {
        List<Long> seconds =
            LongStream.rangeClosed(
                    toSecond(Math.max(defect.startMicros(), fromMicros)),
                    toSecond(Math.min(defect.endMicros(), nowMicros)))
                .boxed()
                .toList();
        listServices(defect, roster)
            .forEach(
                service ->
                    secondsByService
                        .computeIfAbsent(service, unused -> new TreeSet<>())
                        .addAll(seconds));
      }
    }
    secondsByService.values().forEach(seconds -> seconds.headSet(toSecond(fromMicros)).clear());
    secondsByService.values().removeIf(Set::isEmpty);
  }

  List<String> listLossyServices(long fromMicros, long throughMicros) {
    return secondsByService.entrySet().stream()
        .filter(
            losses ->
                !losses
                    .getValue()
                    .subSet(toSecond(fromMicros), toSecond(throughMicros) + 1)
                    .isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  static List<String> listServices(WindowDefect defect, Roster roster) {
    return defect
        .streamEmitterIds()
        .flatMap(id -> roster.findEntry(id).stream())
        .map(entry -> entry.registration().origin().service())
        .distinct()
        .toList();
  }

  /** An unsealed time has an end once its emitter is retired. */
  private static boolean isFinal(WindowDefect defect) {
    MissingEvidence.Cause cause = defect.evidence().cause();
    return cause == MissingEvidence.Cause.GAP
        || (cause == MissingEvidence.Cause.UNSEALED && defect.endMicros() != Long.MAX_VALUE);
  }

  private static long toSecond(long micros) {
    return TimeUnit.MICROSECONDS.toSeconds(micros);
  }
}
