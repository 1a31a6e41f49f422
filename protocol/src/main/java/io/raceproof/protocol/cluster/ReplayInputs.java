package io.raceproof.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.raceproof.protocol.witness.ConsultedReaders;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a verdict rests on, besides its candidate.
 *
 * @param settingsFingerprint see {@link NodeReport.Sandbox}
 * @param buildDigests the builds that the replay required, by service
 * @param buildFingerprints the catalog's builds that ran, by service; empty from a worker of an
 *     earlier release
 * @param pinnedBuilds for a proof, those of its builds that a later rerun would not choose by
 *     itself, such as a canary's
 * @param startedServices for a rerun, every service that it ran, since a fix may call a further one
 * @param sharedLength for a proof, the total length of the words that both its requests hold; null
 *     if unknown
 */
public record ReplayInputs(
    long settingsFingerprint,
    Map<String, String> buildDigests,
    ConsultedReaders readers,
    Map<String, Long> buildFingerprints,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DeployedBuild> pinnedBuilds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> startedServices,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sharedLength) {
  public static final ReplayInputs NONE =
      new ReplayInputs(0, Map.of(), ConsultedReaders.NONE, Map.of());

  public ReplayInputs {
    buildFingerprints = Objects.requireNonNullElse(buildFingerprints, Map.of());
    pinnedBuilds = Objects.requireNonNullElse(pinnedBuilds, List.of());
    startedServices = Objects.requireNonNullElse(startedServices, List.of());
  }

  /** Creates inputs with only the fields of state format 4. */
  public ReplayInputs(
      long settingsFingerprint,
      Map<String, String> buildDigests,
      ConsultedReaders readers,
      Map<String, Long> buildFingerprints) {
    this(settingsFingerprint, buildDigests, readers, buildFingerprints, List.of(), List.of(), null);
  }
}
