package io.raceproof.protocol.status;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Names the emitters whose silence blocks reports, for alerts and the webhook. */
public final class SilentEmitters {
  private static final int MAX_DESCRIBED_COUNT = 10;

  private SilentEmitters() {}

  /** Returns the emitters that have not sealed {@code cutoff}, unless analysis lag explains it. */
  public static List<EmitterStatus> listEmitters(
      List<EmitterStatus> emitters, List<NodeStatus> nodes, Instant cutoff) {
    long lagMillis = 0;
    for (NodeStatus node : nodes) {
      if (node.partitionCount() > 0) {
        if (node.ingestion() == null) {
          return List.of();
        }
        lagMillis = Math.max(lagMillis, node.ingestion().lagMillis());
      }
    }
    Instant analyzedCutoff = cutoff.minusMillis(lagMillis);
    return emitters.stream()
        .filter(
            emitter ->
                emitter.state() == EmitterStatus.State.SILENT
                    && emitter.getLastSeenAt().isBefore(analyzedCutoff))
        .toList();
  }

  /** Returns one alert for each of the first emitters, and one for the rest. */
  public static List<String> describeEmitters(List<EmitterStatus> silent) {
    List<String> alerts =
        silent.stream()
            .sorted(Comparator.comparing(emitter -> !emitter.affectsAllPatterns()))
            .limit(MAX_DESCRIBED_COUNT)
            .map(SilentEmitters::describeEmitter)
            .collect(Collectors.toCollection(ArrayList::new));
    if (silent.size() > MAX_DESCRIBED_COUNT) {
      alerts.add(
          "%d emitters of %s are silent in all. To retire those that have ended, run `raceproof emitters sync --live FILE`."
              .formatted(
                  silent.size(),
                  silent.stream()
                      .map(EmitterStatus::service)
                      .distinct()
                      .collect(Collectors.joining(", "))));
    }
    return alerts;
  }

  private static String describeEmitter(EmitterStatus emitter) {
    return "Emitter %1$s of %2$s on %3$s is silent, so races on %4$s are not reported. If its process has ended, run `raceproof emitters retire %1$s`."
        .formatted(
            emitter.id(),
            emitter.service(),
            emitter.instanceId(),
            emitter.affectsAllPatterns()
                ? "the keys of all services"
                : "the keys of " + emitter.service());
  }
}
