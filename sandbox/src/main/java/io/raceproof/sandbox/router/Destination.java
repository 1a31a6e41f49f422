package io.raceproof.sandbox.router;

import java.util.Set;

/**
 * Where a service meant to connect.
 *
 * @param address an IP address
 * @param hostNames the names that resolve to {@code address} in the sandbox
 */
public record Destination(String address, int port, Set<String> hostNames) {
  /** Returns a host name, or else the address, with the port. */
  public String formatAuthority() {
    return hostNames.stream().sorted().findFirst().orElse(address) + ":" + port;
  }
}
