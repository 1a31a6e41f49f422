package io.raceproof.server.cli;

import io.raceproof.collector.CollectorSettings;
import io.raceproof.images.CatalogImages;
import io.raceproof.replay.worker.SandboxOptions;
import io.raceproof.server.local.DemoFleet;
import io.raceproof.server.local.Installation;
import io.raceproof.server.local.PrivateLocations;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The node options that {@code cluster start} passes on. */
final class TuningOptions {
  @Option(
      names = "--sandbox-slots",
      paramLabel = "N",
      description = "Concurrent replays. Default: one per two cores, within half of the memory.")
  @Nullable Integer slotCount;

  @Option(
      names = "--horizon-seconds",
      paramLabel = "S",
      description =
          "The longest time between a read and the write based on it. Default: ${DEFAULT-VALUE}.")
  long horizonSeconds = CollectorSettings.DEFAULT.horizon().toSeconds();

  @Option(
      names = "--window-deadline-seconds",
      paramLabel = "S",
      description = "The delay from which a batch is late. Default: ${DEFAULT-VALUE}.")
  long windowDeadlineSeconds = CollectorSettings.DEFAULT.windowDeadline().toSeconds();

  @Option(
      names = "--max-log-mib",
      paramLabel = "N",
      description =
          "The log size from which a collector refuses batches. Default: ${DEFAULT-VALUE}.")
  long maxLogMebibytes = CollectorSettings.DEFAULT.maxLogBytes() >> 20;

  @Option(
      names = "--image-cache-mib",
      paramLabel = "N",
      description =
          "The disk space for a sandbox worker's unpacked images. Default: ${DEFAULT-VALUE}.")
  long imageCacheMebibytes = CatalogImages.DEFAULT_CACHE_BYTES >> 20;

  CollectorSettings toCollectorSettings() {
    CollectorSettings defaults = CollectorSettings.DEFAULT;
    return defaults
        .withRetention(
            Duration.ofSeconds(horizonSeconds),
            Duration.ofSeconds(windowDeadlineSeconds),
            defaults.recoveryTime())
        .withMaxLogBytes(maxLogMebibytes << 20);
  }

  SandboxOptions toSandboxOptions(
      @Nullable Path credentialsDirectory, @Nullable Path dataDirectory) {
    SandboxOptions options = SandboxOptions.createDefault(Installation.getCurrent().getAgentJar());
    options = slotCount == null ? options : options.withSlotCount(slotCount);
    if (imageCacheMebibytes < 1 || imageCacheMebibytes > Long.MAX_VALUE >> 21) {
      throw new IllegalArgumentException(
          "--image-cache-mib must be a positive size, found " + imageCacheMebibytes);
    }
    Path cacheParent =
        Objects.requireNonNullElse(dataDirectory, Installation.getCurrent().stateDirectory());
    return options
        .withImages(
            new CatalogImages(
                cacheParent.resolve("images"),
                imageCacheMebibytes << 20,
                CatalogImages.getDockerConfigFile()))
        .withPrivatePaths(() -> PrivateLocations.listPaths(credentialsDirectory, dataDirectory))
        .withUnisolatedFallback(new DemoFleet(Installation.getCurrent())::containsEntry);
  }

  List<String> toArguments() {
    CollectorSettings settings = toCollectorSettings();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--horizon-seconds=" + settings.horizon().toSeconds(),
                "--window-deadline-seconds=" + settings.windowDeadline().toSeconds(),
                "--max-log-mib=" + maxLogMebibytes,
                "--image-cache-mib=" + imageCacheMebibytes));
    if (slotCount != null) {
      arguments.add("--sandbox-slots=" + slotCount);
    }

    return arguments;
  }
}
