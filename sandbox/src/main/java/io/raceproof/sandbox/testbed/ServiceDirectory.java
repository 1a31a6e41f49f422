package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.sandbox.router.Destination;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the catalog service at an address for which the recording shows no callee. */
record ServiceDirectory(Map<String, ServiceEntry> catalog) {
  private static final int MAX_DETECTION_COUNT = 16;
  private static final Pattern LOOPBACK_TARGET =
      Pattern.compile("(?:localhost|127\\.0\\.0\\.1|\\[::1]):(\\d{1,5})");
  private static final Pattern PRIVATE_TARGET =
      Pattern.compile("([^.:]+|.+\\.(?:svc|local|internal|consul)):\\d+");

  /** Matches the first label of a host name with a service's name, or else a unique port. */
  Optional<String> findLikelyService(Destination destination) {
    return destination.hostNames().stream()
        .flatMap(name -> findByHostName(name).stream())
        .findFirst()
        .or(() -> findByPort(destination.port()));
  }

  /**
   * As {@link #findLikelyService} for {@code target}, a {@code host:port}, but only where it cannot
   * be a third party, such as {@code payments.example.com}, or another host with the same port.
   */
  Optional<String> findCertainService(String target) {
    Matcher loopback = LOOPBACK_TARGET.matcher(target);
    if (loopback.matches()) {
      return findByPort(Integer.parseInt(loopback.group(1)));
    }
    Matcher privateName = PRIVATE_TARGET.matcher(target);
    return privateName.matches() ? findByHostName(privateName.group(1)) : Optional.empty();
  }

  /**
   * Finds the service at a loopback {@code target} among entries without a port, starting with
   * those that mention it.
   */
  Optional<String> findByDetectedPort(String target, Function<String, List<Integer>> detectPorts) {
    Matcher loopback = LOOPBACK_TARGET.matcher(target);
    if (!loopback.matches()) {
      return Optional.empty();
    }
    String port = loopback.group(1);
    return catalog.entrySet().stream()
        .filter(entry -> entry.getValue().port() == null)
        .sorted(
            Comparator.comparing(
                entry ->
                    !(entry.getValue().command() + " " + entry.getValue().env()).contains(port)))
        .limit(MAX_DETECTION_COUNT)
        .map(Map.Entry::getKey)
        .filter(service -> detectPorts.apply(service).contains(Integer.valueOf(port)))
        .findFirst();
  }

  private Optional<String> findByHostName(String hostName) {
    return Optional.of(hostName.split("\\.", -1)[0]).filter(catalog::containsKey);
  }

  private Optional<String> findByPort(int port) {
    List<String> services =
        catalog.entrySet().stream()
            .filter(entry -> Objects.equals(entry.getValue().port(), port))
            .map(Map.Entry::getKey)
            .toList();
    return services.size() == 1 ? Optional.of(services.get(0)) : Optional.empty();
  }
}
