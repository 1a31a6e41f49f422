package io.raceproof.sandbox.router;

import java.util.Set;

/**
 * Where a service meant to connect.
 *
 * @param address an IP address
 * @param hostNames the names that resolve to {@code address} in the sandbox
 */
public record Destination(String address, int port, Set<String> hostNames) {}
