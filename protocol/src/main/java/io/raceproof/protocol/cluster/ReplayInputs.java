package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.ConsultedReaders;
import java.util.Map;
import java.util.Objects;

/**
 * What a verdict rests on, besides its candidate.
 *
 * @param settingsFingerprint see {@link NodeReport.Sandbox}
 * @param buildDigests the builds that the replay required, by service
 * @param buildFingerprints the catalog's builds that ran, by service; empty from a worker of an
 *     earlier release
 */
public record ReplayInputs(
    long settingsFingerprint,
    Map<String, String> buildDigests,
    ConsultedReaders readers,
    Map<String, Long> buildFingerprints) {
  public static final ReplayInputs NONE =
      new ReplayInputs(0, Map.of(), ConsultedReaders.NONE, Map.of());

  public ReplayInputs {
    buildFingerprints = Objects.requireNonNullElse(buildFingerprints, Map.of());
  }
}
