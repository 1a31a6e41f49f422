package io.raceproof.server.node;

import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.json.Json;
import io.raceproof.replay.worker.SandboxOptions;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import io.raceproof.server.config.ConfigurationSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader that this node is up. One thread sends reports and one refreshes fingerprints.
 */
final class NodeReporter {
  static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
  static final Duration FINGERPRINT_INTERVAL = Duration.ofSeconds(2);

  /** A collector's heartbeats show that it is up, so it repeats an unchanged report less often. */
  private static final Duration COLLECTOR_REPEAT_INTERVAL = Duration.ofMillis(1800);

  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);

  private final NodeOptions options;
  private final NodeRegistry registry;
  private final ConfigurationSource configuration;
  private final BuildFingerprints builds = new BuildFingerprints();
  private volatile Map<String, Long> fingerprints = Map.of();
  private volatile long settingsFingerprint;
  private volatile long readyUntilNanos = System.nanoTime();

  // Confined to the thread that sends reports.
  private @Nullable NodeReport receivedReport;
  private long nextRepeatNanos;

  NodeReporter(NodeOptions options, NodeRegistry registry, ConfigurationSource configuration) {
    this.options = options;
    this.registry = registry;
    this.configuration = configuration;
  }

  /** Whether every role has started and a recent report reached the leader. */
  boolean isReady() {
    return readyUntilNanos - System.nanoTime() > 0;
  }

  /** May lag behind the configuration, which at worst repeats a replay. */
  long getSettingsFingerprint() {
    return settingsFingerprint;
  }

  void refreshFingerprints() {
    settingsFingerprint = builds.hashSettings(configuration.getConfiguration());
    Map<String, ServiceEntry> catalog = configuration.getConfiguration().services();
    Map<String, Long> ofEntries = builds.computeFingerprints(catalog);
    fingerprints =
        Optional.ofNullable(options.sandbox())
            .map(SandboxOptions::images)
            .map(images -> images.extendFingerprints(ofEntries, catalog, List.of()))
            .orElse(ofEntries);
  }

  void sendReport(
      boolean diskFailing, long corruptionCount, long exampleRepairEpoch, int usableSlotCount)
      throws IOException {
    SandboxOptions sandbox = options.sandbox();
    NodeReport report =
        new NodeReport(
            options.member(),
            ProcessHandle.current().pid(),
            sandbox == null
                ? null
                : new NodeReport.Sandbox(
                    Json.formatEnum(sandbox.isolation()),
                    usableSlotCount,
                    fingerprints,
                    settingsFingerprint),
            !configuration.isValid(),
            diskFailing,
            corruptionCount,
            exampleRepairEpoch);
    if (options.member().roles().equals(Set.of(Role.COLLECTOR))
        && report.equals(receivedReport)
        && System.nanoTime() - nextRepeatNanos < 0) {
      return;
    }
    nextRepeatNanos = System.nanoTime() + COLLECTOR_REPEAT_INTERVAL.toNanos();
    receivedReport = null;
    registry.reportNode(report);
    receivedReport = report;
    readyUntilNanos = System.nanoTime() + READINESS_TIMEOUT.toNanos();
  }
}
