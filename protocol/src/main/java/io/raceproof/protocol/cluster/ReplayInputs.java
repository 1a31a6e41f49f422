package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.ConsultedReaders;
import java.util.Map;

/**
 * What a verdict rests on, besides its candidate and the catalog's builds.
 *
 * @param settingsFingerprint see {@link NodeReport.Sandbox}
 * @param buildDigests the builds that the replay required, by service
 */
public record ReplayInputs(
    long settingsFingerprint, Map<String, String> buildDigests, ConsultedReaders readers) {
  public static final ReplayInputs NONE = new ReplayInputs(0, Map.of(), ConsultedReaders.NONE);
}
