package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.sandbox.build.ServiceBuild;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The services that recently hung at start-up. Their next starts fail at once, so that their jobs
 * leave the slot to other services. Thread-safe.
 */
final class StartFailures {
  /** How many start-up timeouts a failure stands for, which bounds a service's share of a slot. */
  private static final int TIMEOUTS_PER_RETRY = 5;

  private record Failure(Verdict.Inconclusive verdict, Instant retryAt) {}

  private final Map<ServiceBuild, Failure> failuresByBuild = new ConcurrentHashMap<>();

  void addFailure(ServiceProcess process, SandboxException failure) {
    failuresByBuild.put(
        process.getBuild(),
        new Failure(
            failure.toVerdict(),
            Instant.now()
                .plus(process.getEntry().startupTimeout().multipliedBy(TIMEOUTS_PER_RETRY))));
  }

  void removeFailure(String service) {
    failuresByBuild.keySet().removeIf(build -> build.service().equals(service));
  }

  void requireNoRecentFailure(ServiceBuild build) {
    Failure failure = failuresByBuild.get(build);
    if (failure != null && Instant.now().isBefore(failure.retryAt)) {
      throw new SandboxException(failure.verdict);
    }
  }
}
