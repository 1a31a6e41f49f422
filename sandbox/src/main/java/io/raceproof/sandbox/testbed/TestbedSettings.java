package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.sandbox.isolation.Isolation;
import java.util.Map;

/**
 * The settings of one sandbox. Only the content of {@code catalog} may change.
 *
 * @param scratchDirectory writable, and private to the sandbox
 * @param memoryLimitBytes bound on the resident memory of the sandbox's processes
 * @param burstLimitBytes the bound for a job's own processes while the machine has memory to spare
 */
public record TestbedSettings(
    Map<String, ServiceEntry> catalog,
    String agentJar,
    String scratchDirectory,
    Isolation isolation,
    long memoryLimitBytes,
    long burstLimitBytes) {
  public TestbedSettings withCatalog(Map<String, ServiceEntry> replacement) {
    return new TestbedSettings(
        replacement, agentJar, scratchDirectory, isolation, memoryLimitBytes, burstLimitBytes);
  }

  /** Whether the sandbox has its own network and PID namespaces. */
  public boolean isolated() {
    return isolation != Isolation.NONE;
  }
}
