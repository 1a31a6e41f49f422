package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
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

  private final Map<String, Failure> failuresByService = new ConcurrentHashMap<>();

  void addFailure(ServiceProcess process, SandboxException failure) {
    failuresByService.put(
        process.getService(),
        new Failure(
            failure.toVerdict(),
            Instant.now()
                .plus(process.getEntry().startupTimeout().multipliedBy(TIMEOUTS_PER_RETRY))));
  }

  void removeFailure(String service) {
    failuresByService.remove(service);
  }

  void requireNoRecentFailure(String service) {
    Failure failure = failuresByService.get(service);
    if (failure != null && Instant.now().isBefore(failure.retryAt)) {
      throw new SandboxException(failure.verdict);
    }
  }
}
