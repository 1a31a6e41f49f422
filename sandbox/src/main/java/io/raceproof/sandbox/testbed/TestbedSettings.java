package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import java.util.Map;

/**
 * What stays fixed for the life of one sandbox.
 *
 * @param scratchDirectory writable, and private to the sandbox
 * @param isolated whether the sandbox has its own network and PID namespaces
 * @param memoryLimitBytes bound on the resident memory of the sandbox's processes
 */
public record TestbedSettings(
    Map<String, ServiceEntry> catalog,
    String agentJar,
    String scratchDirectory,
    boolean isolated,
    long memoryLimitBytes) {}
