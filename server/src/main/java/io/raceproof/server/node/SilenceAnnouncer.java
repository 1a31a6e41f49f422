package io.raceproof.server.node;

import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.SilentEmitters;
import io.raceproof.server.config.ServerConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Posts each lasting silence of an emitter to the webhook, once for each leader. One thread calls
 * it.
 */
final class SilenceAnnouncer {
  private static final Duration MIN_SILENCE = Duration.ofSeconds(30);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private final WebhookSender sender;
  private final InstantSource clock;
  private final Set<String> announcedIds = new HashSet<>();

  /** A new leader starts with old seals, so a silence must show in two consecutive checks. */
  private Set<String> previousIds = Set.of();

  private Instant nextCheckAt = Instant.MIN;

  private record Payload(String text, String url, List<EmitterStatus> silentEmitters) {}

  SilenceAnnouncer(WebhookSender sender, InstantSource clock) {
    this.sender = sender;
    this.clock = clock;
  }

  /** After a failure, the next check posts again. Seals are compared with {@code clusterTime}. */
  void announceIfDue(
      ServerConfiguration.Webhook webhook,
      Predicate<String> isOwnService,
      StatusSource source,
      Instant clusterTime)
      throws IOException {
    Instant now = clock.instant();
    if (now.isBefore(nextCheckAt) || !sender.mayPost(webhook)) {
      return;
    }
    nextCheckAt = now.plus(CHECK_INTERVAL);
    ClusterStatus status = source.getStatus();
    announcedIds.retainAll(
        collectIds(
            status.emitters().stream()
                .filter(emitter -> emitter.state() == EmitterStatus.State.SILENT)
                .toList()));
    List<EmitterStatus> silent =
        SilentEmitters.listEmitters(
            status.emitters(), status.nodes(), clusterTime.minus(MIN_SILENCE));
    List<EmitterStatus> due =
        silent.stream()
            .filter(
                emitter ->
                    isOwnService.test(emitter.service())
                        && previousIds.contains(emitter.id())
                        && !announcedIds.contains(emitter.id()))
            .toList();
    previousIds = collectIds(silent);
    if (!due.isEmpty()) {
      String url = sender.getBaseUrl(webhook) + "/coverage";
      String text =
          WebhookSender.escapeText(String.join("\n", SilentEmitters.describeEmitters(due)));
      try {
        sender.postPayload(
            webhook, formatDeliveryId(due), new Payload(text + "\n" + url, url, due));
      } finally {
        // A post that times out lasts a whole interval, and reports share this thread.
        nextCheckAt = clock.instant().plus(CHECK_INTERVAL);
      }
      announcedIds.addAll(collectIds(due));
    }
  }

  /** A post that names other emitters is no repeat, so the id covers all of them. */
  private static String formatDeliveryId(List<EmitterStatus> emitters) {
    List<String> ids =
        emitters.stream().map(emitter -> emitter.id() + "@" + emitter.getLastSeenAt()).toList();
    return ids.size() == 1
        ? ids.get(0)
        : ids.get(0) + "-" + Long.toHexString(Hashing.hashText(String.join(",", ids)));
  }

  private static Set<String> collectIds(List<EmitterStatus> emitters) {
    return emitters.stream().map(EmitterStatus::id).collect(Collectors.toSet());
  }
}
