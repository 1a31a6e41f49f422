package io.raceproof.stores.api;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Protocol;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The network address at which a service reached a store. One store may have several.
 *
 * @param host an IP address
 * @param hostNames the DNS names that services resolved to {@code host}
 */
public record StoreAddress(Protocol protocol, String host, int port, Set<String> hostNames) {
  private static final Pattern AUTHORITY = Pattern.compile("(.+):(\\d{1,5})");

  /** Creates an address with the one DNS name {@code hostName}, or with none if that is empty. */
  public static StoreAddress of(Protocol protocol, String authority, String hostName) {
    Matcher parts = AUTHORITY.matcher(authority);
    if (!parts.matches()) {
      throw new FormatException("expected a store's HOST:PORT, found " + authority);
    }
    return new StoreAddress(
        protocol,
        parts.group(1),
        Integer.parseInt(parts.group(2)),
        hostName.isEmpty() ? Set.of() : Set.of(hostName));
  }
}
