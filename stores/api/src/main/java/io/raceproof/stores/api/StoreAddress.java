package io.raceproof.stores.api;

import io.raceproof.protocol.event.Protocol;
import java.util.Set;

/**
 * A production store server, as services addressed it.
 *
 * @param host the IP address in the store's identity
 * @param hostNames the DNS names that services resolved to {@code host}
 */
public record StoreAddress(Protocol protocol, String host, int port, Set<String> hostNames) {
  /** Creates an address with the one DNS name {@code hostName}, or with none if that is empty. */
  public static StoreAddress of(Protocol protocol, String host, int port, String hostName) {
    return new StoreAddress(protocol, host, port, hostName.isEmpty() ? Set.of() : Set.of(hostName));
  }
}
