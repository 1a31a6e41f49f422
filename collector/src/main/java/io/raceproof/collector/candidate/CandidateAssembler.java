package io.raceproof.collector.candidate;

import io.raceproof.analysis.trace.LostLink;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.CoverageGap;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the lookups of accepted witnesses and submits their candidates until the controller has
 * stored them. Confined to the candidates' thread.
 *
 * <p>The fetched events exceed a budget by at most one candidate. A job that does not fit discards
 * its events and fetches them again later.
 */
final class CandidateAssembler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateAssembler.class);
  private static final int MAX_LOOKUP_COUNT = 8;

  /** Further lookups for each {@link LookupPool}, which only its expedited jobs may use. */
  private static final int EXPEDITED_LOOKUP_COUNT = 2;

  private static final long BUDGET_BYTES = 32 << 20;
  private static final long MIN_RETRY_MICROS = 100_000;
  private static final long SAMPLED_RETRY_MICROS = 1_000_000;
  private static final long MAX_RETRY_MICROS = 2_000_000;

  /** A submission mostly waits for the controllers' disks. */
  private static final int SUBMITTER_COUNT = 4;

  /**
   * How much earlier a job must be due to precede one of the previous {@link PatternTurns turn}.
   */
  private static final long TURN_MICROS = 1_000_000;

  /** The same for an expedited job whose class is never sampled. */
  private static final long UNSAMPLED_LEAD_MICROS = 30_000_000;

  private static final Comparator<Job> URGENT_FIRST =
      Comparator.comparingLong(
          job ->
              job.nextLookupMicros
                  + job.turn * TURN_MICROS
                  - (job.expedited && !job.isSampled() ? UNSAMPLED_LEAD_MICROS : 0));

  /** Equal cache fills show the anomaly of a lost update, but their classes are sampled. */
  private record LookupPool(Anomaly anomaly, boolean sampled) {}

  private record Submission(Job job, Candidate candidate) {}

  private static final class Job {
    CandidateAssembly assembly;
    final long acceptedMicros;
    final int turn;
    final boolean expedited;
    long heldBytes;
    long earliestMicros;
    long nextLookupMicros;
    boolean busy;

    /** Whether its last round of lookups has found that events may still arrive. */
    boolean awaitsEvents;

    /** Whether its running lookup is one of the {@link #EXPEDITED_LOOKUP_COUNT}. */
    boolean usesExpeditedLookup;

    Job(CandidateAssembly assembly, int turn, boolean expedited, long acceptedMicros) {
      this.expedited = expedited;
      this.turn = turn;
      this.assembly = assembly;
      this.acceptedMicros = acceptedMicros;
      this.nextLookupMicros = acceptedMicros;
      this.earliestMicros = assembly.getEarliestMicros();
    }

    boolean isSampled() {
      return assembly.getOffer().witness().sampleGroups() != null;
    }

    LookupPool getLookupPool() {
      return new LookupPool(assembly.getOffer().witness().anomaly(), isSampled());
    }
  }

  private final Platform platform;
  private final List<Worker> idleSubmitters = new ArrayList<>();
  private final Queue<Submission> submissions =
      new PriorityQueue<>(Comparator.comparing(Submission::job, URGENT_FIRST));
  private final Lookups lookups;
  private final Supplier<WindowView> views;
  private final BiConsumer<WitnessOffer, List<MissingEvidence>> onIncomplete;
  private final Consumer<CoverageGap> onGap;
  private final Set<Job> jobs = new LinkedHashSet<>();

  /** {@code onIncomplete} gets the offer and the missing evidence of each incomplete candidate. */
  CandidateAssembler(
      Platform platform,
      Lookups lookups,
      Supplier<WindowView> views,
      BiConsumer<WitnessOffer, List<MissingEvidence>> onIncomplete,
      Consumer<CoverageGap> onGap) {
    this.onGap = onGap;
    this.platform = platform;
    for (int index = 0; index < SUBMITTER_COUNT; index++) {
      idleSubmitters.add(platform.createWorker("submit"));
    }
    this.lookups = lookups;
    this.views = views;
    this.onIncomplete = onIncomplete;
  }

  void addAssembly(CandidateAssembly assembly, int turn) {
    jobs.add(new Job(assembly, turn, false, platform.scheduler().getMonotonicMicros()));
  }

  /** Adds an assembly that need not wait for a backlog of others. */
  void addExpeditedAssembly(CandidateAssembly assembly, int turn) {
    jobs.add(new Job(assembly, turn, true, platform.scheduler().getMonotonicMicros()));
  }

  /** Returns the offers whose jobs wait for lookups or submissions, and not for further events. */
  Stream<WitnessOffer> streamBackloggedOffers() {
    return jobs.stream().filter(job -> !job.awaitsEvents).map(job -> job.assembly.getOffer());
  }

  int getJobCount() {
    return jobs.size();
  }

  long getEarliestMicros() {
    return jobs.stream().mapToLong(job -> job.earliestMicros).min().orElse(Long.MAX_VALUE);
  }

  void startLookups() {
    if (countHeldBytes() > BUDGET_BYTES) {
      return;
    }
    long now = platform.scheduler().getMonotonicMicros();
    WindowView view = views.get();
    List<Job> due =
        jobs.stream()
            .filter(job -> !job.busy && job.nextLookupMicros <= now)
            .sorted(URGENT_FIRST)
            .toList();
    List<LookupPool> expeditedPools =
        jobs.stream()
            .filter(job -> job.usesExpeditedLookup)
            .map(Job::getLookupPool)
            .collect(Collectors.toCollection(ArrayList::new));
    int freeCount = MAX_LOOKUP_COUNT - lookups.getPendingCount() + expeditedPools.size();
    for (Job job : due) {
      boolean expedites =
          freeCount <= 0
              && job.expedited
              && Collections.frequency(expeditedPools, job.getLookupPool())
                  < EXPEDITED_LOOKUP_COUNT;
      if ((freeCount > 0 || expedites) && job.assembly.isDecidable(view)) {
        freeCount--;
        job.usesExpeditedLookup = expedites;
        if (expedites) {
          expeditedPools.add(job.getLookupPool());
        }
        job.assembly.startRound(view);
        startLookup(job, view, List.of(), job.assembly.listUncoveredKeys(List.of()));
      }
    }
  }

  /**
   * Continues the round of lookups that began under {@code view} and has covered {@code searched}.
   */
  private void startLookup(
      Job job, WindowView view, List<LookupKey> searched, List<LookupKey> keys) {
    job.busy = true;
    lookups.startLookup(
        keys,
        result -> {
          if (countHeldBytes() - job.heldBytes > BUDGET_BYTES) {
            discardEvents(job);
            job.busy = false;
            job.usesExpeditedLookup = false;
            return;
          }
          boolean covered = job.assembly.addResult(keys, result);
          job.heldBytes = job.assembly.getByteCount();
          handleResult(
              job,
              view,
              covered ? Stream.concat(searched.stream(), keys.stream()).toList() : searched);
        },
        () -> suspendJob(job));
  }

  private long countHeldBytes() {
    return jobs.stream().mapToLong(job -> job.heldBytes).sum();
  }

  /** Waiting jobs keep at most half of the budget, so that they cannot block the others. */
  private void suspendJob(Job job) {
    job.busy = false;
    job.usesExpeditedLookup = false;
    if (countHeldBytes() > BUDGET_BYTES / 2) {
      discardEvents(job);
    }
  }

  private static void discardEvents(Job job) {
    job.assembly = job.assembly.withoutEvents();
    job.heldBytes = 0;
  }

  private void handleResult(Job job, WindowView view, List<LookupKey> searched) {
    job.earliestMicros = Math.min(job.earliestMicros, job.assembly.getEarliestMicros());
    List<LookupKey> keys = job.assembly.listUncoveredKeys(searched);
    if (!keys.isEmpty()) {
      startLookup(job, view, searched, keys);
      return;
    }
    job.usesExpeditedLookup = false;
    Candidate candidate = job.assembly.findCandidate(view);
    job.awaitsEvents = candidate == null;
    if (candidate == null) {
      long now = platform.scheduler().getMonotonicMicros();
      suspendJob(job);
      // Each round fetches the traces again, and an append without a consumer is awaited for 5 s.
      job.nextLookupMicros =
          now
              + Math.min(
                  MAX_RETRY_MICROS,
                  job.isSampled()
                      ? SAMPLED_RETRY_MICROS + now - job.acceptedMicros
                      : MIN_RETRY_MICROS + (now - job.acceptedMicros) / 3);
    } else {
      if (!candidate.missingEvidence().isEmpty()) {
        onIncomplete.accept(job.assembly.getOffer(), candidate.missingEvidence());
      }
      for (LostLink link : job.assembly.listLostLinks()) {
        onGap.accept(
            new CoverageGap(
                link.root().origin().service(),
                ServiceCoverage.Cause.CONTEXT_DROPPED,
                link.describeHop()));
      }
      submitCandidate(job, candidate);
    }
    startLookups();
  }

  private void submitCandidate(Job job, Candidate candidate) {
    submissions.add(new Submission(job, candidate));
    startSubmissions();
  }

  private void startSubmissions() {
    while (!submissions.isEmpty() && !idleSubmitters.isEmpty()) {
      Submission submission = submissions.remove();
      Worker submitter = idleSubmitters.remove(idleSubmitters.size() - 1);
      submitter.submitTask(
          () -> {
            PackedCandidate packed = PackedCandidate.of(submission.candidate);
            platform.sink().submitCandidate(packed);
            Timeline.logStage(
                Timeline.Stage.QUEUED,
                packed.witness(),
                packed.missingEvidence().isEmpty(),
                packed.conflict().resources().stream().findFirst().orElse(""));
            return submission.job;
          },
          job -> {
            jobs.remove(job);
            releaseSubmitter(submitter);
          },
          failure -> {
            handleFailure(submission, failure);
            releaseSubmitter(submitter);
          });
    }
  }

  private void releaseSubmitter(Worker submitter) {
    idleSubmitters.add(submitter);
    startSubmissions();
  }

  private void handleFailure(Submission submission, Exception failure) {
    if (failure instanceof IOException) {
      platform
          .scheduler()
          .scheduleTask(
              MAX_RETRY_MICROS, () -> submitCandidate(submission.job, submission.candidate));
    } else {
      LOGGER.warn(
          "The controller refused a candidate of {}: {}",
          submission.candidate.witness().signature(),
          failure.toString());
      jobs.remove(submission.job);
    }
  }
}
