package io.raceproof.sandbox.router;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The sandbox's DNS: every name resolves, and always to the same address. Thread-safe. */
final class NameTable {
  private final Map<String, String> addresses = new HashMap<>(Map.of("localhost", "127.0.0.1"));

  /** Has no effect if a service has already resolved {@code hostName}. */
  synchronized void addName(String hostName, String address) {
    addresses.putIfAbsent(hostName.toLowerCase(Locale.ROOT), address);
  }

  /** An unknown name gets an address in 198.18.0.0/15, which is reserved for test networks. */
  synchronized String resolveName(String hostName) {
    int index = addresses.size();
    addName(hostName, "198.18." + index / 250 + "." + (1 + index % 250));
    return Objects.requireNonNull(addresses.get(hostName.toLowerCase(Locale.ROOT)));
  }

  synchronized Set<String> listNames(String address) {
    return addresses.entrySet().stream()
        .filter(entry -> entry.getValue().equals(address))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
