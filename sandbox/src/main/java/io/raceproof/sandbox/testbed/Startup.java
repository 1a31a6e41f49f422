package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.sandbox.quiescence.QuiescenceDetector;
import io.raceproof.sandbox.router.Destination;
import io.raceproof.sandbox.router.HttpTransport;
import io.raceproof.sandbox.testbed.ServiceProcess.State;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Runs {@code STARTING} processes until they are ready. Until then their commands pass the gates
 * and their timers expire in real time; polls and later runs of periodic jobs stay parked.
 *
 * <p>The testbed's thread calls {@link #awaitReadiness}; any thread may call the other methods.
 */
final class Startup {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration QUIESCENCE_TIMEOUT = Duration.ofMillis(500);

  /** How long a process that shows no other sign of readiness must stay idle. */
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(1);

  private final ProcessPool pool;
  private final WaitTable waits;
  private final ServiceDirectory directory;
  private final StartupReplies replies;

  Startup(ProcessPool pool, WaitTable waits, ServiceDirectory directory, StartupReplies replies) {
    this.replies = replies;
    this.pool = pool;
    this.waits = waits;
    this.directory = directory;
  }

  boolean isInProgress() {
    return !listStartingProcesses().isEmpty();
  }

  /** Returns the processes that became ready. On failure, ends every process that is not ready. */
  List<ServiceProcess> awaitReadiness(Supplier<QuiescenceDetector> detector) {
    try {
      long busyNanos = System.nanoTime();
      while (isInProgress()) {
        List<ServiceProcess> starting = listStartingProcesses();
        long pollNanos = System.nanoTime();
        boolean idle =
            starting.stream().allMatch(Startup::isReachable)
                && detector.get().awaitCompleteQuiescence(QUIESCENCE_TIMEOUT);
        starting.forEach(ServiceProcess::requireAlive);
        if (replies.serveRequests(starting) || !idle) {
          busyNanos = System.nanoTime();
        } else if (pollNanos - busyNanos > IDLE_PERIOD.toNanos()
            || listStartingProcesses().stream().allMatch(this::awaitsWork)) {
          List<ServiceProcess> ready = listStartingProcesses();
          ready.forEach(process -> process.setState(State.FRESH));
          return ready;
        }
        // Unreachable processes come first. A sort would throw if one began to listen meanwhile.
        starting.stream()
            .filter(process -> !isReachable(process))
            .forEach(process -> requireTimeLeft(process, detector));
        starting.forEach(process -> requireTimeLeft(process, detector));
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      return List.of();
    } finally {
      listStartingProcesses().forEach(ServiceProcess::kill);
    }
  }

  void handleWait(Wait wait) {
    if (wait.process().getState() != State.STARTING) {
      return;
    }
    switch (wait.getKind()) {
      case COMMAND, DELIVERY, JOB_ENTRY -> waits.releaseWait(wait);
      case SLEEP, TIMEOUT, DELAYED_JOB -> scheduleRelease(wait);
      case PERIODIC_JOB -> {
        if (wait.getDuration().isZero()) {
          waits.releaseWait(wait);
        }
      }
      case POLL -> {}
    }
  }

  /**
   * Answers a call outside any run. A read prefers production's reply, because a registry that the
   * sandbox starts would be empty. Anything else prefers the catalog's service.
   */
  Optional<RecordedResponse> answerCall(Destination destination, RecordedRequest request)
      throws IOException {
    if (!isInProgress()) {
      return replies.findReply(service -> true, destination, request);
    }
    replies.awaitFetch();
    List<String> starting =
        listStartingProcesses().stream().map(ServiceProcess::getService).toList();
    Optional<RecordedResponse> recorded =
        replies.findReply(starting::contains, destination, request);
    Optional<RecordedResponse> response =
        recorded.isPresent() && request.method().equals("GET")
            ? recorded
            : forwardCall(destination, request).or(() -> recorded);
    if (response.isEmpty()
        && HttpHeader.findValue(request.headers(), CausalContext.HEADER_NAME).isPresent()) {
      reportUnanswered(request.method() + " " + destination.formatAuthority() + request.getPath());
    }
    return response;
  }

  /** The router does not know the caller, so each starting process is told. */
  void reportUnanswered(String description) {
    listStartingProcesses().forEach(process -> process.addUnansweredCall(description));
  }

  /** Forwards a starting process's call to the catalog service at {@code destination}, if any. */
  private Optional<RecordedResponse> forwardCall(Destination destination, RecordedRequest request)
      throws IOException {
    Optional<ServiceProcess> callee;
    try {
      callee = directory.findLikelyService(destination).map(pool::obtainProcess);
    } catch (SandboxException e) {
      throw new IOException(e);
    }
    if (callee.isEmpty()) {
      return Optional.empty();
    }
    while (callee.get().isAlive() && callee.get().listPorts().isEmpty() && isInProgress()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return Optional.of(
        HttpTransport.sendRequest(
            callee
                .get()
                .findAddress(destination.port())
                .orElseThrow(() -> new IOException("nothing listens for " + destination)),
            request));
  }

  private void scheduleRelease(Wait wait) {
    long delayNanos = Math.max(wait.getDuration().toNanos(), POLL_INTERVAL.toNanos());
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(
            () -> {
              if (wait.process().getState() == State.STARTING) {
                waits.releaseWait(wait);
              }
            });
  }

  private List<ServiceProcess> listStartingProcesses() {
    return pool.listProcesses(process -> process.getState() == State.STARTING);
  }

  private boolean awaitsWork(ServiceProcess process) {
    Integer port = process.getEntry().port();
    if (port != null) {
      return process.listPorts().contains(port);
    }
    return !process.listPorts().isEmpty()
        || !waits
            .listWaits(
                wait ->
                    wait.matches(process, Wait.Kind.POLL)
                        || wait.matches(process, Wait.Kind.PERIODIC_JOB))
            .isEmpty();
  }

  private static boolean isReachable(ServiceProcess process) {
    return process.getHello() != null
        && (process.getEntry().port() == null || !process.listPorts().isEmpty());
  }

  private void requireTimeLeft(ServiceProcess process, Supplier<QuiescenceDetector> detector) {
    Duration timeout = process.getEntry().startupTimeout();
    if (process.getUptime().compareTo(timeout) <= 0) {
      return;
    }
    String problem = "did not become idle";
    if (process.getHello() == null) {
      problem = "did not start a JVM with the agent";
    } else if (!isReachable(process)) {
      problem = "did not listen on port " + process.getEntry().port();
    }
    SandboxException failure =
        process.createFailure(
            problem + " within " + timeout.toSeconds() + " s",
            "check the command and port of `services."
                + process.getService()
                + "`, or raise its `startup_timeout`");
    // A process that only lacked CPU time may well start at the next attempt.
    if (process.readCpuTime().compareTo(timeout.dividedBy(2)) > 0
        || detector.get().awaitCompleteQuiescence(QUIESCENCE_TIMEOUT)) {
      pool.getStartFailures().addFailure(process, failure);
    }
    throw failure;
  }
}
