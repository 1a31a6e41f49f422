package io.raceproof.protocol.config;

import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Reporting;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A validated configuration file.
 *
 * @param services the catalog, by service name
 * @param decisions by {@link OutcomeKey#getId}
 */
public record Configuration(
    Map<String, ServiceEntry> services,
    Declarations declarations,
    List<Suppression> suppressions,
    Reporting reporting,
    Map<String, OutcomeDecision> decisions) {
  public static final Configuration EMPTY =
      new Configuration(Map.of(), Declarations.NONE, List.of());

  public Configuration(
      Map<String, ServiceEntry> services,
      Declarations declarations,
      List<Suppression> suppressions) {
    this(services, declarations, suppressions, Reporting.DEFAULT, Map.of());
  }

  /** Returns the distinct owners that the catalog names for {@code serviceNames}. */
  public List<String> listOwners(List<String> serviceNames) {
    return serviceNames.stream()
        .flatMap(name -> Optional.ofNullable(services.get(name)).map(ServiceEntry::owner).stream())
        .distinct()
        .toList();
  }

  public Optional<Suppression> findSuppression(String key, LocalDate today) {
    return suppressions.stream()
        .filter(suppression -> !suppression.hasExpired(today))
        .filter(suppression -> suppression.keys().matches(key))
        .findFirst();
  }

  /** Finds the entry for {@code key}, or else the entry without targets, which stands for any. */
  public Optional<OutcomeDecision> findDecision(OutcomeKey key) {
    return Optional.ofNullable(decisions.get(key.getId()))
        .or(() -> Optional.ofNullable(decisions.get(key.withoutTargets().getId())));
  }

  public Configuration withServices(Map<String, ServiceEntry> catalog) {
    return new Configuration(catalog, declarations, suppressions, reporting, decisions);
  }
}
