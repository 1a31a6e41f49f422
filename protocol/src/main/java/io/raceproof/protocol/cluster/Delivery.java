package io.raceproof.protocol.cluster;

import io.raceproof.protocol.finding.Severity;
import java.time.Instant;
import java.util.SortedMap;

/**
 * The last post about one finding that one receiver has, or may have.
 *
 * @param id its {@code Raceproof-Delivery} header
 * @param number rises with each further post
 * @param variants by report id, the confirmation times of the variants that it stands for
 * @param accepted false from before the request until a 2xx response
 */
public record Delivery(
    Kind kind,
    String id,
    long number,
    Severity severity,
    SortedMap<String, Instant> variants,
    boolean accepted) {
  public enum Kind {
    REPORT,
    WITHDRAWAL,
    /** A report that has since been fixed or suppressed. It needs no withdrawal. */
    ENDED
  }

  public Delivery withAcceptance() {
    return new Delivery(kind, id, number, severity, variants, /* accepted= */ true);
  }

  public Delivery toEnded() {
    return new Delivery(Kind.ENDED, id, number, severity, variants, /* accepted= */ true);
  }
}
