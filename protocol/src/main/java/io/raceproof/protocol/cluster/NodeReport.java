package io.raceproof.protocol.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What every node sends twice per second.
 *
 * @param sandbox null without the sandbox role
 * @param configurationInvalid whether the node's last reload of its configuration failed
 * @param diskFailing whether the node's disk fails or hangs
 * @param corruptionCount the stored records and files that this process has found corrupt
 * @param exampleRepairEpoch the map epoch under which this collector last copied its share of the
 *     examples that had too few holders; 0 if it has not, or runs an earlier release
 */
public record NodeReport(
    Member member,
    long pid,
    @Nullable Sandbox sandbox,
    boolean configurationInvalid,
    boolean diskFailing,
    long corruptionCount,
    long exampleRepairEpoch) {
  /**
   * The state of a sandbox worker.
   *
   * @param buildFingerprints for each catalog service, a value that changes with its build
   * @param settingsFingerprint changes with the declarations, and with the catalog's other settings
   */
  public record Sandbox(
      String isolation,
      int slotCount,
      Map<String, Long> buildFingerprints,
      long settingsFingerprint) {}
}
