package io.raceproof.replay.worker;

import io.raceproof.protocol.clock.PauseDetector;
import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.host.HostMessage;
import io.raceproof.replay.host.RecordedBuilds;
import io.raceproof.replay.minimize.SharedWords;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.replay.proof.ReplacedBuilds;
import io.raceproof.sandbox.archive.ArchiveCache;
import io.raceproof.sandbox.build.SelectedBuild;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases jobs from a {@link ReplayQueue} and replays each in a sandbox slot.
 *
 * <p>One dispatcher thread leases only while a slot is idle, and picks the slot whose warm
 * processes suit the job. A verdict that cannot be delivered is dropped: its lease then expires and
 * the job runs again. Thread-safe.
 */
public final class SandboxWorker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SandboxWorker.class);
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long RENEWAL_INTERVAL_MILLIS = 2000;
  private static final long RETRY_INTERVAL_MILLIS = 500;
  private static final long HOST_RETRY_INTERVAL_MILLIS = 5000;
  private static final int MAX_DELIVERY_ATTEMPTS = 60;
  private static final int MAX_PREVIEW_ATTEMPTS = 16;

  /** Counts against the job's timeout, which is at least four times as long. */
  private static final Duration YIELD_TIMEOUT = Duration.ofMinutes(1);

  private final String workerId;
  private final ReplayQueue queue;
  private final CollectorDirectory collectors;
  private final Supplier<Configuration> configuration;
  private final LongSupplier settingsFingerprint;
  private final Isolation isolation;
  private final ArchiveCache archives;
  private final BuildFingerprints builds = new BuildFingerprints();
  private final DismissalCache dismissals = new DismissalCache();
  private final ConflictQueues<LeasedJob> conflicts = new ConflictQueues<>();
  private final SandboxOptions options;

  private final SlotPool slots;
  private final PauseDetector pauses = new PauseDetector(System::nanoTime);

  /** The id of each busy slot's job. Guards a slot's changes from busy to idle or preempted. */
  private final Map<Sandbox, Long> leasedJobIds = new ConcurrentHashMap<>();

  /**
   * The jobs that hold a lease but no slot, as they wait for {@link ConflictQueues their turn} or
   * for {@link SchemaChanges} and {@link RepairingWrites}, or deliver their verdict.
   */
  private final Set<Long> waitingJobIds = ConcurrentHashMap.newKeySet();

  /** The slots that take no job until their hosts start again. */
  private final Set<Sandbox> failedSlots = ConcurrentHashMap.newKeySet();

  private final AtomicLong completedJobCount = new AtomicLong();
  private final AtomicReference<ProvenCauses> provenCauses =
      new AtomicReference<>(ProvenCauses.NONE);
  private final ExecutorService threads =
      Executors.newCachedThreadPool(task -> new Thread(task, "sandbox-worker"));

  private record LeasedJob(ReplayJob job, Candidate candidate) {}

  /** A snapshot of the worker's load. */
  public record Status(
      Isolation isolation, int slotCount, int busySlotCount, long completedJobCount) {}

  /** {@code configuration} is read for each job, so that a reload takes effect. */
  public SandboxWorker(
      String workerId,
      ReplayQueue queue,
      CollectorDirectory collectors,
      Supplier<Configuration> configuration,
      LongSupplier settingsFingerprint,
      SandboxOptions options,
      Path dataDirectory)
      throws IOException {
    this.workerId = workerId;
    this.queue = queue;
    this.collectors = collectors;
    this.configuration = configuration;
    this.settingsFingerprint = settingsFingerprint;
    isolation = options.isolation();
    archives =
        new ArchiveCache(dataDirectory.toAbsolutePath().resolve("class-archives"), isolation);
    this.options = options;
    slots =
        new SlotPool(
            options.slotCount(),
            () -> new Sandbox(options, archives, builds),
            options::hasMemoryForExtraSlot);
  }

  public void start() {
    startTask(this::prepareHosts);
    startTask(this::dispatchJobs);
    startTask(this::renewLeases);
    startTask(this::detectPauses);
  }

  public Status getStatus() {
    return new Status(
        isolation,
        options.slotCount(),
        Math.min(options.slotCount(), leasedJobIds.size()),
        completedJobCount.get());
  }

  public int countUsableSlots() {
    return options.slotCount() - failedSlots.size();
  }

  /** Ends every sandbox. Running jobs get no verdict and return to the queue. */
  @Override
  public void close() {
    threads.shutdownNow();
    slots.listOpenSlots().forEach(Sandbox::close);
    archives.close();
  }

  private void prepareHosts() {
    try {
      slots.listOpenSlots().forEach(slot -> slot.prepareHost(configuration.get()));
    } catch (SandboxException e) {
      LOGGER.warn("{}; {}", e.toVerdict().reason(), e.toVerdict().remedy());
    }
  }

  private void dispatchJobs() throws InterruptedException {
    while (!threads.isShutdown()) {
      if (!slots.awaitSlot(Duration.ofMillis(RETRY_INTERVAL_MILLIS))) {
        continue;
      }
      ReplayJob job = leaseJob();
      if (job == null) {
        slots.closeSurplusSlots();
        slots.awaitReturn(Duration.ofMillis(POLL_INTERVAL_MILLIS));
        continue;
      }
      Candidate candidate;
      try {
        candidate = job.decodeCandidate();
      } catch (FormatException e) {
        LOGGER.warn("cannot decode the candidate of job {}: {}", job.jobId(), e.getMessage());
        continue;
      }
      Timeline.logStage(Timeline.Stage.LEASED, candidate.witness());
      LeasedJob leased = new LeasedJob(job, candidate);
      waitingJobIds.add(job.jobId());
      if (conflicts.admitJob(candidate.witness(), leased)) {
        startJob(leased, takeSlot(candidate));
      }
    }
  }

  private @Nullable ReplayJob leaseJob() {
    try {
      return queue.leaseJob(workerId, slots.listWarmServices());
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("cannot lease a replay job", e);
      return null;
    }
  }

  private Sandbox takeSlot(Candidate candidate) {
    return slots.takeSlot(SlotPreference.of(candidate));
  }

  private void runJob(LeasedJob leased, Sandbox slot) throws InterruptedException {
    ReplayJob job = leased.job;
    Candidate candidate = leased.candidate;
    boolean slotReleased = false;
    try {
      PauseGuard guard = new PauseGuard(pauses);
      slot.clearSelectedBuilds();
      long settings = settingsFingerprint.getAsLong();
      Duration maxStaleness = configuration.get().declarations().maxStaleness();
      Predicate<Trace> obsolete = example -> job.isStoppedJob(example, maxStaleness);
      CollectorReaders readers = new CollectorReaders(collectors, threads, obsolete);
      Map<String, Long> fingerprints = computeFingerprints(job, candidate);
      OptionalInt sharedLength = SharedWords.measureLength(candidate);
      Verdict verdict =
          job.bundle() == null
              ? decideCandidate(
                  leased,
                  readers,
                  extended ->
                      guard.runReplay(
                          () ->
                              slot.proveCandidate(
                                  extended,
                                  configuration.get(),
                                  Objects.requireNonNull(provenCauses.get())
                                      .withReportedProofs(job.listRedundantProofs(sharedLength))
                                      .withAccepted(job.acceptedOutcomeIds()),
                                  new JobSources(
                                      readers,
                                      dismissals.selectCatalog(settings, fingerprints),
                                      early -> {
                                        if (guard.recordProof()) {
                                          previewProof(leased, slot, readers, early);
                                        }
                                      },
                                      () -> yieldJob(job, slot)))))
              : guard.runReplay(
                  () -> rerunReport(job, Objects.requireNonNull(job.bundle()), slot, readers));
      Set<SelectedBuild> selections = slot.getSelectedBuilds();
      if (!job.deployedDigests().isEmpty()) {
        verdict = ReplacedBuilds.explainVerdict(verdict, job.decodeRecording(), candidate);
      }
      slot.checkPulls();
      readers.checkLookups();
      boolean preempted = !slots.isOpen(slot);
      if (guard.hasPaused()) {
        // The sandbox remembers a start that timed out.
        preemptJob(slot, job.jobId());
      }
      if (guard.isVerdictAffected()) {
        LOGGER.warn("job {} will be repeated, because this worker was paused", job.jobId());
        return;
      }
      if (preempted) {
        LOGGER.info("job {} will be repeated, because another job preempted it", job.jobId());
        return;
      }
      if (slot.hasStartFailed()) {
        LOGGER.warn(
            "job {} will be repeated, because its sandbox did not start: {}", job.jobId(), verdict);
        return;
      }
      if (slot.wasLastRequestKilled()) {
        LOGGER.warn("job {} will be repeated, because its sandbox was killed", job.jobId());
        return;
      }
      if (job.bundle() != null && !computeFingerprints(job, candidate).equals(fingerprints)) {
        LOGGER.info("job {} will be repeated, because a build changed while it ran", job.jobId());
        return;
      }
      List<DeployedBuild> pinnedBuilds = List.of();
      if (verdict instanceof Verdict.Reproduced) {
        WorkerImages images = new WorkerImages(options.images(), configuration.get().services());
        pinnedBuilds =
            job.bundle() == null
                ? images.listPinnedBuilds(candidate, selections)
                : images.listUnstableBuilds(selections);
      }
      List<String> startedServices =
          job.bundle() == null
              ? List.of()
              : selections.stream().map(SelectedBuild::service).distinct().toList();
      SchemaChanges changes =
          new SchemaChanges(
              collectors,
              job.bundle() == null
                  ? CandidateProver.listPredictedActors(verdict, candidate)
                  : List.of());
      RepairingWrites repairs =
          new RepairingWrites(collectors, queue, readers, job.laterCalls(), candidate);
      RepairingWrites.Result tested =
          job.bundle() == null
              ? repairs.testVerdict(verdict)
              : new RepairingWrites.Result(verdict, Duration.ZERO);
      Duration delay = changes.computeDelay(Instant.now());
      boolean awaitsReads = !delay.isZero() || changes.hasMissingRead();
      // A busy leader takes as long to store a verdict as a warm replay runs. But the next job of
      // this conflict must know of a proof.
      if (awaitsReads || !tested.delay().isZero() || !(verdict instanceof Verdict.Reproduced)) {
        waitingJobIds.add(job.jobId());
        slotReleased = true;
        releaseSlot(slot, leased);
      }
      if (awaitsReads) {
        Thread.sleep(delay.toMillis());
        changes.awaitReads(Thread::sleep);
      }
      verdict = repairs.awaitVerdict(tested, Thread::sleep);
      ReplayInputs inputs =
          new ReplayInputs(
              settings,
              candidate.getBuildDigests(),
              readers.getConsultedReaders(),
              fingerprints,
              pinnedBuilds,
              startedServices,
              verdict instanceof Verdict.Reproduced && sharedLength.isPresent()
                  ? sharedLength.getAsInt()
                  : null);
      deliverVerdict(
          job,
          job.restrictVerdict(changes.findDoubt().orElse(verdict), configuration.get().reporting()),
          inputs);
    } catch (IOException e) {
      LOGGER.warn("job {} will be retried after a failed lookup: {}", job.jobId(), e.getMessage());
    } finally {
      if (slotReleased) {
        waitingJobIds.remove(job.jobId());
      } else {
        releaseSlot(slot, leased);
      }
    }
  }

  private Verdict rerunReport(
      ReplayJob job, Bundle bundle, Sandbox slot, CollectorReaders readers) {
    return PinnedRerun.decideVerdict(
        job.pinnedBuilds(),
        builds ->
            slot.rerunBundle(
                bundle,
                configuration.get(),
                readers.addTo(bundle.proof().readerExamples()),
                builds,
                job.acceptedOutcomeIds()));
  }

  /** Applies to the verdicts of {@code replay} the gates that need the cluster. */
  private Verdict decideCandidate(
      LeasedJob leased, CollectorReaders readers, Function<Candidate, Verdict> replay)
      throws IOException {
    return new HopProver(
            new CandidateProver(collectors, leased.job.laterCalls(), readers, replay),
            configuration.get().declarations())
        .proveCandidate(leased.candidate);
  }

  /** Only an observed proof gets a preview, since that needs no check for {@link SchemaChanges}. */
  private void previewProof(
      LeasedJob leased, Sandbox slot, CollectorReaders readers, HostMessage.EarlyProof early) {
    slots.markMinimizing(slot);
    if (early.proof().evidence() != Evidence.OBSERVED) {
      return;
    }
    try {
      if (decideCandidate(leased, readers, extended -> new Verdict.Reproduced(early.proof()))
              instanceof Verdict.Reproduced reproduced
          && Reporting.PROVEN.deriveState(reproduced.proof().assessment(), Decision.UNDECIDED)
              == FindingState.CONFIRMED
          && new RepairingWrites(
                  collectors, queue, readers, leased.job.laterCalls(), leased.candidate)
              .testVerdict(reproduced)
              .equals(new RepairingWrites.Result(reproduced, Duration.ZERO))
          && slots.isOpen(slot)) {
        deliverPreview(leased.job, reproduced.proof(), early.candidate());
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("the report of job " + leased.job.jobId() + " waits for its verdict", e);
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  private void yieldJob(ReplayJob job, Sandbox slot) {
    try {
      queue.yieldJob(workerId, job.jobId());
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("the other jobs of its sites keep waiting for job " + job.jobId(), e);
    }
    try {
      slots.yieldSlot(slot, YIELD_TIMEOUT);
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  /** The leader refuses the preview of a speculative job until its candidate is final. */
  private void deliverPreview(ReplayJob job, Proof proof, Candidate candidate)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        queue.previewProof(workerId, job.jobId(), proof, candidate);
        return;
      } catch (IOException e) {
        if (!ReplayJob.isSpeculativeId(job.jobId()) || attempt == MAX_PREVIEW_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }

  /** Keeps {@code slot} from taking jobs until its host starts. */
  private void awaitHostStart(Sandbox slot) throws InterruptedException {
    failedSlots.add(slot);
    try {
      while (slot.hasStartFailed()) {
        Thread.sleep(HOST_RETRY_INTERVAL_MILLIS);
        try {
          slot.startHost(configuration.get());
        } catch (SandboxException e) {
          LOGGER.debug("a slot is still unusable", e);
        }
      }
    } finally {
      failedSlots.remove(slot);
      slots.returnSlot(slot);
    }
  }

  private void deliverVerdict(ReplayJob job, Verdict verdict, ReplayInputs inputs)
      throws InterruptedException {
    for (int attempt = 1; attempt <= MAX_DELIVERY_ATTEMPTS && !threads.isShutdown(); attempt++) {
      try {
        queue.completeJob(workerId, job.jobId(), verdict, inputs);
        completedJobCount.incrementAndGet();
        if (job.bundle() == null && verdict instanceof Verdict.Reproduced confirmed) {
          provenCauses.updateAndGet(causes -> causes.withProof(confirmed.proof()));
        }
        return;
      } catch (IOException e) {
        LOGGER.debug("cannot deliver the verdict of job " + job.jobId(), e);
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }

  /** Gives {@code slot} to the next job of the conflict of {@code finished}, or makes it idle. */
  private void releaseSlot(Sandbox slot, LeasedJob finished) {
    Witness witness = finished.candidate.witness();
    boolean usable;
    synchronized (leasedJobIds) {
      leasedJobIds.remove(slot);
      slots.finishJob(slot);
      usable = slots.isOpen(slot) && !slot.hasStartFailed();
    }
    if (usable) {
      conflicts
          .finishJob(witness)
          .ifPresentOrElse(next -> startJob(next, slot), () -> slots.returnSlot(slot));
      return;
    }
    if (ReplayJob.isSpeculativeId(finished.job.jobId()) && !slots.isOpen(slot)) {
      // The job of its final candidate may be waiting behind it.
      conflicts.finishJob(witness).ifPresent(next -> startJob(next, takeSlot(next.candidate)));
      slots.returnSlot(slot);
      return;
    }
    // A preemption frees the slot for other work, so the leases of the waiting jobs must expire
    // too.
    conflicts.abandonJobs(witness).forEach(waiting -> waitingJobIds.remove(waiting.job.jobId()));
    if (slots.isOpen(slot)) {
      startTask(() -> awaitHostStart(slot));
    } else {
      slots.returnSlot(slot);
    }
  }

  private void startJob(LeasedJob leased, Sandbox slot) {
    if (leased.job.bundle() == null
        && leased.candidate.witness().anomaly() != Anomaly.NONE
        && !ConflictSummary.of(leased.candidate).hints().likelyHarmless()) {
      slots.markProving(slot);
    }
    leasedJobIds.put(slot, leased.job.jobId());
    waitingJobIds.remove(leased.job.jobId());
    startTask(() -> runJob(leased, slot));
  }

  private void preemptJob(Sandbox slot, long jobId) {
    synchronized (leasedJobIds) {
      if (Objects.equals(leasedJobIds.get(slot), jobId)) {
        slots.discardSlot(slot);
      }
    }
  }

  private Map<String, Long> computeFingerprints(ReplayJob job, Candidate candidate) {
    Set<String> services = new HashSet<>(candidate.getBuildDigests().keySet());
    if (job.bundle() != null) {
      services.addAll(job.bundle().proof().listServices());
    }
    Map<String, ServiceEntry> entries = new HashMap<>(configuration.get().services());
    entries.keySet().retainAll(services);
    return new WorkerImages(options.images(), entries)
        .extendFingerprints(
            builds.computeFingerprints(entries),
            job.bundle() == null ? RecordedBuilds.listOrigins(candidate) : List.of());
  }

  /** A timeout that a pause has caused says nothing about the replayed services. */
  private void detectPauses() throws InterruptedException {
    while (!threads.isShutdown()) {
      pauses.recordTick();
      Thread.sleep(PauseDetector.TICK_INTERVAL.toMillis());
    }
  }

  private void renewLeases() throws InterruptedException {
    while (!threads.isShutdown()) {
      Thread.sleep(RENEWAL_INTERVAL_MILLIS);
      leasedJobIds.forEach(
          (slot, jobId) -> {
            if (renewLease(jobId) == ReplayQueue.LeaseStatus.PREEMPTED) {
              preemptJob(slot, jobId);
            }
          });
      waitingJobIds.forEach(this::renewLease);
    }
  }

  private ReplayQueue.@Nullable LeaseStatus renewLease(long jobId) {
    try {
      return queue.renewLease(workerId, jobId);
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("cannot renew the lease of job " + jobId, e);
      return null;
    }
  }

  private void startTask(InterruptibleTask task) {
    try {
      threads.execute(
          () -> {
            try {
              task.run();
            } catch (InterruptedException closing) {
              Thread.currentThread().interrupt();
            }
          });
    } catch (RejectedExecutionException e) {
      LOGGER.debug("the worker closed before a task started", e);
    }
  }

  private interface InterruptibleTask {
    void run() throws InterruptedException;
  }
}
