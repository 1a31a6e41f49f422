package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.finding.SandboxException;
import java.time.Duration;
import java.util.List;

/**
 * Whether a catalog service starts in a sandbox.
 *
 * @param detail the cause and remedy of a failure; empty if {@code ready}
 * @param ports the ports on which the service listened
 */
public record ServiceCheck(
    String service,
    boolean ready,
    String detail,
    String buildDigest,
    List<Integer> ports,
    Duration startupTime) {
  public static ServiceCheck ofFailure(String service, SandboxException failure) {
    String detail = failure.toVerdict().reason() + "; " + failure.toVerdict().remedy();
    return new ServiceCheck(service, false, detail, "", List.of(), Duration.ZERO);
  }
}
