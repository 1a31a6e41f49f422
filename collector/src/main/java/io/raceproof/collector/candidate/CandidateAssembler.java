package io.raceproof.collector.candidate;

import io.raceproof.analysis.trace.LostLink;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Platform;
import io.raceproof.protocol.cluster.CoverageGap;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.RepeatedCalls;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private static final long MAX_LAGGING_RETRY_MICROS = 5_000_000;

  /** Up to this many jobs that wait for windows or events take no room from the others. */
  private static final int MAX_WAITING_COUNT = 2048;

  /**
   * Among more jobs, a sampled one is looked up only after the wait for deliveries. The budget
   * holds the traces of few waiting jobs, and the others would fetch theirs in each round.
   */
  private static final int MAX_EAGER_JOB_COUNT = 16;

  /** Further jobs that would wait for a lagging consumer are incomplete, and offered again. */
  private static final int MAX_LAGGING_COUNT = MAX_WAITING_COUNT / 2;

  /** A job retains the log for this long in any case. */
  private static final long MIN_PIN_MICROS = 30_000_000;

  private static final long MAX_PIN_MICROS =
      TimeUnit.MICROSECONDS.convert(OfferDecision.MAX_DEFERRAL);

  /**
   * How much earlier a job must be due to precede one of the previous {@link PatternTurns turn}.
   */
  private static final long TURN_MICROS = 1_000_000;

  /** The same for an expedited job whose class is never sampled. */
  private static final long UNSAMPLED_LEAD_MICROS = 30_000_000;

  private static final Comparator<Job> URGENT_FIRST = Comparator.comparingLong(Job::getRank);

  /** Equal cache fills show the anomaly of a lost update, but their classes are sampled. */
  private record LookupPool(Anomaly anomaly, boolean sampled) {}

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

    /** Whether those events are the delivery to a consumer that lags. */
    boolean awaitsConsumer;

    /** Whether its windows were open at the last check, and when they are checked again. */
    boolean awaitsWindows;

    long nextCheckMicros;
    boolean pinsLog = true;
    boolean hasSpeculated;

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

    long getRank() {
      return nextLookupMicros
          + turn * TURN_MICROS
          - (expedited && !isSampled() ? UNSAMPLED_LEAD_MICROS : 0);
    }

    boolean isWaiting() {
      return awaitsEvents || awaitsWindows;
    }

    boolean isSampled() {
      return assembly.getOffer().witness().sampleGroups() != null;
    }

    LookupPool getLookupPool() {
      return new LookupPool(assembly.getOffer().witness().anomaly(), isSampled());
    }
  }

  private final Platform platform;
  private final ExtendedPins extendedPins;
  private final CandidateSubmitter submitter;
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
    extendedPins = new ExtendedPins(platform.scheduler());
    submitter = new CandidateSubmitter(platform);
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

  /**
   * Returns the offers whose jobs wait for lookups, submissions or a lagging consumer, and not for
   * windows or other events.
   */
  Stream<WitnessOffer> streamBackloggedOffers() {
    return jobs.stream()
        .filter(job -> !job.isWaiting() || job.awaitsConsumer)
        .map(job -> job.assembly.getOffer());
  }

  /** Returns the number of jobs that count against the limit on assemblies. */
  int getJobCount() {
    long waitingCount = jobs.stream().filter(Job::isWaiting).count();
    return jobs.size() - (int) Math.min(MAX_WAITING_COUNT, waitingCount);
  }

  /**
   * Lets old jobs retain the log no longer. One that has its traces is still submitted, and any
   * other becomes incomplete if they are deleted. An outage of the controllers ends no pin.
   */
  void expirePins(boolean logHalfFull) {
    if (logHalfFull || !submitter.isFailing()) {
      long cutoffMicros =
          platform.scheduler().getMonotonicMicros()
              - (logHalfFull ? MIN_PIN_MICROS : MAX_PIN_MICROS);
      jobs.forEach(job -> job.pinsLog &= job.acceptedMicros >= cutoffMicros);
    }
  }

  long getEarliestPinnedMicros() {
    return Math.min(extendedPins.getEarliestMicros(), getEarliestPinnedMicros(witness -> true));
  }

  /** Considers only the running assemblies whose witness {@code filter} accepts. */
  long getEarliestPinnedMicros(Predicate<Witness> filter) {
    return jobs.stream()
        .filter(job -> job.pinsLog && filter.test(job.assembly.getOffer().witness()))
        .mapToLong(job -> job.earliestMicros)
        .reduce(Long.MAX_VALUE, Math::min);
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
            .filter(job -> job.nextCheckMicros <= now)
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
      if ((freeCount > 0 || expedites) && checkWindows(job, view, now)) {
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

  /** Returns whether {@code job} is decidable. A long wait is checked less often. */
  private boolean checkWindows(Job job, WindowView view, long nowMicros) {
    job.awaitsWindows =
        !job.assembly.isDecidable(view)
            || (job.isSampled()
                && jobs.size() > MAX_EAGER_JOB_COUNT
                && job.assembly.mayAwaitDelivery(view));
    if (job.awaitsWindows) {
      job.nextCheckMicros =
          nowMicros + Math.min(SAMPLED_RETRY_MICROS, (nowMicros - job.acceptedMicros) / 20);
    }
    return !job.awaitsWindows;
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
    boolean lags = candidate == null && job.assembly.awaitsLaggingConsumer(view);
    if (lags
        && !job.awaitsConsumer
        && jobs.stream().filter(other -> other.awaitsConsumer).count() >= MAX_LAGGING_COUNT) {
      candidate = job.assembly.abandonWait();
    }
    job.awaitsEvents = candidate == null;
    job.awaitsConsumer = lags && candidate == null;
    if (candidate == null) {
      long now = platform.scheduler().getMonotonicMicros();
      submitSpeculativeCandidate(job);
      suspendJob(job);
      // An append without a consumer is awaited for 5 s.
      job.nextLookupMicros =
          job.assembly.needsFinalRound()
              ? now
              : now
                  + Math.min(
                      lags ? MAX_LAGGING_RETRY_MICROS : MAX_RETRY_MICROS,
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

  private void submitSpeculativeCandidate(Job job) {
    if (job.expedited && !job.isSampled() && !job.hasSpeculated) {
      job.hasSpeculated =
          job.assembly.findSpeculativeCandidate().filter(submitter::trySpeculate).isPresent();
    }
  }

  private void submitCandidate(Job job, Candidate candidate) {
    submitter.addSubmission(
        new CandidateSubmitter.Submission(
            candidate,
            job.getRank(),
            () -> {
              jobs.remove(job);
              if (job.pinsLog
                  && extendedPins.needsExtension(job.earliestMicros)
                  && RepeatedCalls.containsRepeat(candidate)) {
                extendedPins.extendPin(job.earliestMicros);
              }
            },
            failure -> handleRejection(job, candidate, failure)));
  }

  /** The class gets an incomplete finding with the reason, and its witness is offered again. */
  private void handleRejection(Job job, Candidate candidate, Exception failure) {
    LOGGER.warn(
        "The controller refused a candidate of {}: {}",
        candidate.witness().signature(),
        failure.toString());
    if (candidate.traces().isEmpty()) {
      jobs.remove(job);
      return;
    }
    List<MissingEvidence> evidence =
        List.of(
            new MissingEvidence(
                MissingEvidence.Cause.PARTIAL_TRACE,
                0,
                -1,
                -1,
                "the traces could not be stored ("
                    + failure.getClass().getSimpleName()
                    + "); see the collector's log"));
    onIncomplete.accept(job.assembly.getOffer(), evidence);
    submitCandidate(job, new Candidate(candidate.witness(), List.of(), evidence));
  }
}
