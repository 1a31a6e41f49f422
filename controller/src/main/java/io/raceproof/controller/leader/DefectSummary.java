package io.raceproof.controller.leader;

import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.Roster;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.status.WindowStatus;
import io.raceproof.protocol.witness.MissingEvidence;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** Reduces the collectors' defects to one row for each service and cause. */
final class DefectSummary {
  private static final int MAX_ROW_COUNT = 100;

  /** The default window deadline. Until then, an outstanding batch is in transit, not missing. */
  private static final Duration TRANSIT_TIME = Duration.ofSeconds(15);

  private record Key(String service, MissingEvidence.Cause cause, String detail) {}

  private DefectSummary() {}

  /** Returns the most recent first. */
  static List<WindowStatus.Defect> summarizeDefects(
      Roster roster, List<WindowDefect> defects, Instant now) {
    long overdueMicros = EpochMicros.of(now.minus(TRANSIT_TIME));
    return defects.stream()
        .filter(
            defect ->
                defect.permanent()
                    || (defect.affectsAnyPattern() && defect.startMicros() < overdueMicros))
        .sorted(Comparator.comparingLong(WindowDefect::endMicros).reversed())
        .collect(
            Collectors.groupingBy(
                defect -> createKey(roster, defect.evidence()),
                LinkedHashMap::new,
                Collectors.toList()))
        .entrySet()
        .stream()
        .limit(MAX_ROW_COUNT)
        .map(group -> mergeDefects(group.getKey().service(), group.getValue()))
        .toList();
  }

  private static Key createKey(Roster roster, MissingEvidence evidence) {
    return roster
        .findEntry(evidence.emitterId())
        .map(entry -> entry.registration().origin())
        .map(origin -> new Key(origin.service(), evidence.cause(), evidence.getPredicate(origin)))
        .orElse(new Key("", evidence.cause(), evidence.detail()));
  }

  private static WindowStatus.Defect mergeDefects(String service, List<WindowDefect> defects) {
    WindowDefect latest = defects.get(0);
    long emitterCount = defects.stream().flatMap(WindowDefect::streamEmitterIds).distinct().count();
    long startMicros = defects.stream().mapToLong(WindowDefect::startMicros).min().orElseThrow();
    return new WindowStatus.Defect(
        service,
        latest.evidence().detail()
            + (emitterCount > 1 ? "; " + emitterCount + " instances in all" : ""),
        EpochMicros.toInstant(Math.max(0, startMicros)),
        latest.endMicros() == Long.MAX_VALUE ? null : EpochMicros.toInstant(latest.endMicros()));
  }
}
