package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.host.HostReply;
import io.raceproof.replay.host.HostRequest;
import io.raceproof.replay.host.RecordedBuilds;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.sandbox.archive.ArchiveCache;
import io.raceproof.sandbox.build.SelectedBuild;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import io.raceproof.sandbox.testbed.ServiceCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One sandbox, seen from outside. Its host JVM starts on first use, keeps service processes warm
 * between jobs, and is replaced after a failure, or a change that it cannot take in while it runs.
 *
 * <p>One thread submits jobs; any thread may call {@link #close()}.
 */
public final class Sandbox implements AutoCloseable {
  /** A start fails if a directory disappears between the planning and the mounting. */
  private static final int MAX_START_ATTEMPTS = 3;

  private final SandboxOptions options;
  private final @Nullable ArchiveCache archives;
  private final BuildFingerprints builds;
  private final Set<SelectedBuild> selectedBuilds = new HashSet<>();
  private volatile @Nullable HostProcess host;
  private boolean closed;
  private boolean lastRequestKilled;
  private volatile boolean startFailed;

  public Sandbox(SandboxOptions options) {
    this(options, null);
  }

  /** The caller closes {@code archives}. */
  public Sandbox(SandboxOptions options, @Nullable ArchiveCache archives) {
    this(options, archives, new BuildFingerprints());
  }

  Sandbox(SandboxOptions options, @Nullable ArchiveCache archives, BuildFingerprints builds) {
    this.builds = builds;
    this.archives = archives;
    this.options = options;
  }

  /**
   * Replays {@code candidate} without readers. A failure of the sandbox is an inconclusive verdict.
   */
  public Verdict proveCandidate(Candidate candidate, Configuration configuration) {
    return proveCandidate(
        candidate, configuration, ProvenCauses.NONE, JobSources.of(ReaderSource.NONE));
  }

  Verdict proveCandidate(
      Candidate candidate,
      Configuration configuration,
      ProvenCauses provenCauses,
      JobSources sources) {
    return requestVerdict(
        new HostRequest.ProveCandidate(candidate, configuration.declarations(), provenCauses),
        configuration,
        sources);
  }

  /** Runs the schedule of {@code bundle} on the builds that the catalog names. */
  public Verdict rerunBundle(Bundle bundle, Configuration configuration) {
    return rerunBundle(bundle, configuration, Set.of());
  }

  /** As above, but {@code recordedServices} run the builds that {@code bundle} names. */
  public Verdict rerunBundle(
      Bundle bundle, Configuration configuration, Set<String> recordedServices) {
    return rerunBundle(
        bundle,
        configuration,
        ReaderExamples.toSource(bundle.proof().readerExamples()),
        RecordedBuilds.listServiceBuilds(bundle, recordedServices),
        configuration.decisions().values().stream()
            .filter(decision -> decision.decision() == Decision.ACCEPTABLE)
            .map(decision -> decision.outcomeKey().getId())
            .toList());
  }

  Verdict rerunBundle(
      Bundle bundle,
      Configuration configuration,
      ReaderSource readers,
      List<DeployedBuild> recordedBuilds,
      List<String> acceptedOutcomeIds) {
    Declarations declarations = configuration.declarations().withFallback(getDeclarations(bundle));
    Function<Declarations, Verdict> rerun =
        applied ->
            requestVerdict(
                new HostRequest.RerunBundle(bundle, applied, recordedBuilds, acceptedOutcomeIds),
                configuration,
                JobSources.of(readers));
    return bundle.proof().certificate() == null
        ? UncertifiedRerun.decideVerdict(bundle.proof().diagnosis(), declarations, rerun)
        : rerun.apply(declarations);
  }

  /** A rerun without the declaration that names the harm would not see that harm. */
  private static Declarations getDeclarations(Bundle bundle) {
    Certificate certificate = bundle.proof().certificate();
    return certificate == null ? Declarations.NONE : certificate.declarations();
  }

  /** Starts {@code service} and reports whether it became ready. */
  public ServiceCheck checkService(
      String service, Configuration configuration, ReaderSource startupCalls) {
    try {
      return Objects.requireNonNull(
          sendRequest(
                  new HostRequest.CheckService(service), configuration, JobSources.of(startupCalls))
              .check());
    } catch (SandboxException e) {
      return ServiceCheck.ofFailure(service, e);
    }
  }

  /** Starts the host unless that was tried. Any thread may call this. */
  synchronized void prepareHost(Configuration configuration) {
    if (host == null && !closed && !startFailed) {
      startHost(configuration);
    }
  }

  /** Starts the host, also after a failed start. */
  void startHost(Configuration configuration) {
    ensureHost(configuration, Set.of());
  }

  /** Returns the builds that the replays since {@link #clearSelectedBuilds} have used. */
  Set<SelectedBuild> getSelectedBuilds() {
    return Set.copyOf(selectedBuilds);
  }

  void clearSelectedBuilds() {
    selectedBuilds.clear();
  }

  /** Whether a signal from outside ended a process, so that the last verdict is not the race's. */
  boolean wasLastRequestKilled() {
    return lastRequestKilled;
  }

  /**
   * Throws if a pull failed for a reason that may pass, so that the last verdict is not the race's.
   */
  void checkPulls() throws IOException {
    HostProcess current = host;
    Optional<String> failure = current == null ? Optional.empty() : current.takeRegistryFailure();
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
  }

  /** Whether the last start of the host failed, so that the last verdict is not the race's. */
  boolean hasStartFailed() {
    return startFailed;
  }

  Set<String> getWarmServices() {
    HostProcess current = host;
    return current == null ? Set.of() : current.getWarmServices();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (host != null) {
      host.close();
    }
  }

  private Verdict requestVerdict(
      HostRequest request, Configuration configuration, JobSources sources) {
    try {
      HostReply reply = sendRequest(request, configuration, sources);
      selectedBuilds.addAll(reply.selectedBuilds());
      return Objects.requireNonNull(reply.verdict());
    } catch (SandboxException e) {
      return e.toVerdict();
    }
  }

  private HostReply sendRequest(
      HostRequest request, Configuration configuration, JobSources sources) {
    lastRequestKilled = false;
    new WorkerImages(options.images(), configuration.services()).pullImages(request);
    HostProcess current = ensureHost(configuration, request.listServices());
    Duration timeout = options.computeJobTimeout(request.listServices().size());
    long startNanos = System.nanoTime();
    Future<?> killTask = current.killAfter(timeout);
    try {
      return current.sendRequest(request, sources);
    } catch (IOException | FormatException e) {
      boolean timedOut = System.nanoTime() - startNanos >= timeout.toNanos();
      lastRequestKilled = !timedOut && current.wasKilled();
      current.close();
      if (lastRequestKilled) {
        throw new SandboxException(
            "a process of the sandbox was killed during the replay",
            "repeat the replay, and check the machine's free memory");
      }
      throw new SandboxException(
          timedOut
              ? "the replay exceeded its timeout of " + timeout.toSeconds() + " s"
              : "the sandbox exited during the replay (" + e + ")",
          "see the sandbox worker's standard error");
    } finally {
      killTask.cancel(false);
    }
  }

  private synchronized HostProcess ensureHost(
      Configuration configuration, Collection<String> services) {
    startFailed = false;
    if (closed) {
      throw new SandboxException("the sandbox is closed", "repeat the replay");
    }
    if (options.isolation() == Isolation.NONE
        && (configuration.services().isEmpty()
            || !configuration.services().values().stream().allMatch(options.mayRunUnisolated()))) {
      throw new SandboxException(
          "kernel isolation is unavailable, so no service was run "
              + Isolation.listDetectionErrors(),
          "use Linux 5.11 or later with unprivileged user namespaces, and install bubblewrap 0.11 or util-linux and iproute2");
    }
    HostProcess current = host;
    if (current != null
        && !current.hasTooManyStores()
        && current.updateBuilds(configuration.services(), services)) {
      return current;
    }
    if (current != null) {
      current.close();
      host = null;
    }
    for (int attempt = 1; ; attempt++) {
      try {
        current = new HostProcess(options, configuration.services(), archives, builds);
        current.addUsedServices(services);
        host = current;
        return current;
      } catch (IOException e) {
        if (attempt == MAX_START_ATTEMPTS) {
          startFailed = true;
          throw new SandboxException("the sandbox did not start: " + e, "run `raceproof doctor`");
        }
      }
    }
  }
}
