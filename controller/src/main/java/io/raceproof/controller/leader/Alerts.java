package io.raceproof.controller.leader;

import io.raceproof.controller.state.SignatureTable;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.status.ReplayQueueStatus;
import io.raceproof.protocol.status.SilentEmitters;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Names the conditions that distinguish "no races" from "not watching". */
final class Alerts {

  private static final long MAX_QUEUE_DELAY_SECONDS = 240;

  private static final Duration EVICTION_ALERT_DURATION = Duration.ofDays(1);

  /** Exceeds the default window deadline, for which one silent emitter delays all windows. */
  private static final Duration MAX_WINDOW_LAG = Duration.ofSeconds(25);

  private Alerts() {}

  static List<String> listWindowAlerts(Duration windowLag) {
    return windowLag.compareTo(MAX_WINDOW_LAG) <= 0
        ? List.of()
        : List.of(
            "The windows of the last %d s are undecided, so their races are not replayed yet; check the load of the collectors and controllers, and the network between them."
                .formatted(windowLag.toSeconds()));
  }

  static List<String> listEvictionAlerts(SignatureTable signatures, Instant now) {
    return signatures
        .findUndecidedEvictionTime()
        .filter(now.minus(EVICTION_ALERT_DURATION)::isBefore)
        .map(
            at ->
                "The controllers are full and have evicted %d incomplete or inconclusive findings, last at %s. Each returns if its race recurs; resolve or delete the others."
                    .formatted(
                        signatures.getEvictedUndecidedCount(), at.truncatedTo(ChronoUnit.SECONDS)))
        .stream()
        .toList();
  }

  static List<String> listAlerts(
      Instant now,
      List<NodeStatus> nodes,
      List<EmitterStatus> emitters,
      ReplayQueueStatus queue,
      List<String> failingFindingIds) {
    List<String> alerts = new ArrayList<>(NodeAlerts.listAlerts(nodes));
    if (emitters.stream().noneMatch(emitter -> emitter.state() == EmitterStatus.State.LIVE)) {
      alerts.add("No service is sending events, so nothing is being watched.");
    }
    alerts.addAll(
        SilentEmitters.describeEmitters(
            SilentEmitters.listEmitters(
                emitters, nodes, now.minus(StatusService.SILENCE_THRESHOLD))));
    if (queue.slots() == 0) {
      if (nodes.stream().noneMatch(node -> node.state() == NodeStatus.State.UNKNOWN)) {
        alerts.add("No sandbox worker is up, so no candidate can be proven.");
      }
    } else if (!failingFindingIds.isEmpty()) {
      alerts.add(
          "The replays of %s keep ending without a verdict and are retried with backoff; see the sandbox workers' logs."
              .formatted(String.join(", ", failingFindingIds)));
    } else if (queue.oldestWaitingSeconds() > MAX_QUEUE_DELAY_SECONDS) {
      alerts.add(
          "The oldest candidate has waited "
              + queue.oldestWaitingSeconds()
              + " s for a replay; add sandbox workers.");
    }
    if (queue.shed() > 0
        && (queue.deferred() > 0
            || queue.waiting() >= QueueCapacity.computeJobLimit(queue.slots()))) {
      alerts.add(
          "%d witness classes expired without a replay, and %d are deferred; add sandbox workers."
              .formatted(queue.shed(), queue.deferred()));
    }
    return alerts;
  }
}
