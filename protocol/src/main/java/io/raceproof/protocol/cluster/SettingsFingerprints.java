package io.raceproof.protocol.cluster;

/**
 * The layout of {@link NodeReport.Sandbox#settingsFingerprint}. Its upper 24 bits hash the schema
 * scripts, which change when one service is deployed, and the others hash the remaining settings.
 */
public final class SettingsFingerprints {
  private static final long SCHEMA_MASK = -1L << 40;

  private SettingsFingerprints() {}

  public static long combineHashes(long settingsHash, long schemaHash) {
    return (settingsHash & ~SCHEMA_MASK) | (schemaHash & SCHEMA_MASK);
  }

  public static boolean differBeyondSchemas(long first, long second) {
    return ((first ^ second) & ~SCHEMA_MASK) != 0;
  }
}
