package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.finding.SandboxException;
import java.time.Duration;
import java.util.List;

/**
 * Whether a catalog service starts in a sandbox.
 *
 * @param detail the cause and remedy of a failure; empty if {@code ready}
 * @param ports the ports on which the service listened
 * @param unansweredCalls the start-up calls that neither a recording nor a catalog service answered
 */
public record ServiceCheck(
    String service,
    boolean ready,
    String detail,
    String buildDigest,
    List<Integer> ports,
    Duration startupTime,
    List<String> unansweredCalls) {
  public static final String UNANSWERED_REMEDY =
      "restart one instance under the agent, which records its HTTP start-up calls, or turn the dependency off in the entry's `env`";

  public static ServiceCheck ofFailure(String service, SandboxException failure) {
    String detail = failure.toVerdict().reason() + "; " + failure.toVerdict().remedy();
    return new ServiceCheck(service, false, detail, "", List.of(), Duration.ZERO, List.of());
  }
}
