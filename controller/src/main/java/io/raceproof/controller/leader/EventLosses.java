package io.raceproof.controller.leader;

import io.raceproof.controller.state.Roster;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent seconds of which a service's events will never arrive. Collectors list a defect for
 * less time than a search may cover. Callers hold the state's lock.
 */
final class EventLosses {
  private final Map<String, NavigableSet<Long>> eventSecondsByService = new TreeMap<>();

  /** Those of the seconds in which a call to a third party may be lost. */
  private final Map<String, NavigableSet<Long>> callSecondsByService = new TreeMap<>();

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
        for (String service : listServices(defect, roster)) {
          eventSecondsByService.computeIfAbsent(service, unused -> new TreeSet<>()).addAll(seconds);
          if (!defect.keepsCalls()) {
            callSecondsByService
                .computeIfAbsent(service, unused -> new TreeSet<>())
                .addAll(seconds);
          }
        }
      }
    }
    for (var secondsByService : List.of(eventSecondsByService, callSecondsByService)) {
      secondsByService.values().forEach(seconds -> seconds.headSet(toSecond(fromMicros)).clear());
      secondsByService.values().removeIf(Set::isEmpty);
    }
  }

  /** {@code silentServices} count as having lost everything through {@code throughMicros}. */
  List<ServiceLoss> listLosses(
      long fromMicros,
      long throughMicros,
      Set<String> silentServices,
      Roster roster,
      Configuration configuration) {
    List<ServiceLoss> losses = new ArrayList<>();
    Set<String> services = new TreeSet<>(eventSecondsByService.keySet());
    services.addAll(silentServices);
    for (String service : services) {
      boolean silent = silentServices.contains(service);
      long eventMicros =
          silent
              ? throughMicros
              : findLastMicros(eventSecondsByService.get(service), throughMicros);
      long callMicros =
          silent ? throughMicros : findLastMicros(callSecondsByService.get(service), throughMicros);
      if (callMicros >= fromMicros) {
        losses.add(
            new ServiceLoss(
                service,
                eventMicros,
                callMicros,
                roster.getPatternIds(service),
                listSettings(configuration.services().get(service))));
      } else if (eventMicros >= fromMicros) {
        losses.add(new ServiceLoss(service, eventMicros, Long.MIN_VALUE, Set.of(), List.of()));
      }
    }
    return losses;
  }

  private static List<String> listSettings(@Nullable ServiceEntry entry) {
    return Stream.ofNullable(entry)
        .flatMap(service -> service.listBuilds().stream())
        .flatMap(build -> Stream.concat(build.command().stream(), build.env().values().stream()))
        .toList();
  }

  /** Returns the end of the last of {@code seconds} that starts by {@code throughMicros}. */
  private static long findLastMicros(@Nullable NavigableSet<Long> seconds, long throughMicros) {
    Long second = seconds == null ? null : seconds.floor(toSecond(throughMicros));
    return second == null ? Long.MIN_VALUE : TimeUnit.SECONDS.toMicros(second + 1) - 1;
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
