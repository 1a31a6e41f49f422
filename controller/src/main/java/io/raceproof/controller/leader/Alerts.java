package io.raceproof.controller.leader;

import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.status.ReplayQueueStatus;
import io.raceproof.protocol.status.SilentEmitters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Names the conditions that distinguish "no races" from "not watching". */
final class Alerts {

  private static final long MAX_LAG_MILLIS = 5000;
  private static final long MAX_QUEUE_DELAY_SECONDS = 240;

  private Alerts() {}

  static List<String> listAlerts(
      Instant now, List<NodeStatus> nodes, List<EmitterStatus> emitters, ReplayQueueStatus queue) {
    List<String> alerts = new ArrayList<>();
    for (NodeStatus node : nodes) {
      if (node.state() == NodeStatus.State.DOWN) {
        alerts.add("Node " + node.id() + " is down.");
      }
      if (node.ingestion() != null && node.ingestion().sampling()) {
        alerts.add("Collector " + node.id() + " is overloaded, and emitters are sampling.");
      }
      if (node.ingestion() != null && !node.ingestion().refusalReason().isEmpty()) {
        alerts.add(
            "Collector "
                + node.id()
                + " is refusing batches: "
                + node.ingestion().refusalReason()
                + ".");
      }
      if (node.ingestion() != null && node.ingestion().lagMillis() > MAX_LAG_MILLIS) {
        alerts.add(
            "Analysis on %s is %d s behind, so the event counts are not current."
                .formatted(node.id(), node.ingestion().lagMillis() / 1000));
      }
      if ("none".equals(node.isolation())) {
        alerts.add(
            "Node "
                + node.id()
                + " has no kernel isolation for replays; run `raceproof doctor` there.");
      }
    }
    if (emitters.stream().noneMatch(emitter -> emitter.state() == EmitterStatus.State.LIVE)) {
      alerts.add("No emitter is sending events, so nothing is being watched.");
    }
    alerts.addAll(
        SilentEmitters.describeEmitters(
            SilentEmitters.listEmitters(
                emitters, nodes, now.minus(StatusService.SILENCE_THRESHOLD))));
    if (queue.slots() == 0) {
      alerts.add("No sandbox worker is up, so no candidate can be proven.");
    }
    if (queue.oldestWaitingSeconds() > MAX_QUEUE_DELAY_SECONDS) {
      alerts.add(
          "The oldest candidate has waited "
              + queue.oldestWaitingSeconds()
              + " s for a replay; add sandbox workers.");
    }
    if (queue.shed() > 0 && queue.deferred() > 0) {
      alerts.add(
          "%d witness classes expired without a replay, and %d are deferred; add sandbox workers."
              .formatted(queue.shed(), queue.deferred()));
    }
    return alerts;
  }
}
