package io.raceproof.emitter;

import io.raceproof.protocol.event.Origin;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who an emitter is and where it sends.
 *
 * @param collectorAddresses {@code host:port} of at least one collector
 * @param credentialsDirectory holds {@code ca.pem} and {@code emitter.token}; null for plain TCP
 *     without a token
 * @param bufferBytes the bound on the memory of events that are not yet acknowledged
 */
public record EmitterSettings(
    Origin origin,
    List<String> collectorAddresses,
    @Nullable Path credentialsDirectory,
    long bufferBytes) {
  public static final long DEFAULT_BUFFER_BYTES = 32 << 20;

  public EmitterSettings {
    if (collectorAddresses.isEmpty()
        || !collectorAddresses.stream().allMatch(EmitterSettings::isAddress)) {
      throw new IllegalArgumentException(
          "collectorAddresses must be one or more host:port, but is " + collectorAddresses);
    }
    collectorAddresses = List.copyOf(collectorAddresses);
  }

  public EmitterSettings(Origin origin, List<String> collectorAddresses) {
    this(origin, collectorAddresses, null, DEFAULT_BUFFER_BYTES);
  }

  private static boolean isAddress(String address) {
    if (!address.matches("\\S+:\\d{1,5}")) {
      return false;
    }
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    return port >= 1 && port <= 65_535;
  }
}
