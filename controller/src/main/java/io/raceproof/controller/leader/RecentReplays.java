package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Backlogs;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Relates a job to the recent jobs of the same sites, endpoints, keys and code. It only orders
 * jobs, so a new leader starts without it. Callers hold the state's lock.
 */
final class RecentReplays {
  /** A proof counts as this many replays, because the next one of its code usually repeats it. */
  private static final int PROOF_WEIGHT = 4;

  /** A signature without its key pattern. */
  record SitePair(long firstSiteId, long secondSiteId) {
    static SitePair of(Job job) {
      return new SitePair(
          job.witness().signature().firstSiteId(), job.witness().signature().secondSiteId());
    }

    long hashIds() {
      return Hashing.combineHashes(firstSiteId, secondSiteId);
    }
  }

  private enum Counter {
    SITE_PAIR_REPLAYS,
    SITE_PAIR_MILLIS,
    SITE_REPLAYS,
    ENDPOINT_REPLAYS,
    ENDPOINT_MILLIS,
    PATTERN_REPLAYS,
    CODE_DISMISSALS,
    CODE_PROOFS,
    ENDPOINT_PATTERN_PROOFS,
    NEW_ANOMALY_VERDICTS,
    SITE_CLASS_VERDICTS,
    SIGNATURE_CLASS_VERDICTS,
    KEY_JOBS,
    PATTERN_JOBS,
    SITE_JOBS;

    long createKey(long id) {
      return Hashing.combineHashes(name().hashCode(), id);
    }
  }

  private record ProvenSignature(String id, Instant provenAt) {}

  private final RecentCounts counts = new RecentCounts();

  /** The jobs that count as replays although they have no verdict. */
  private final Set<Long> startedJobIds = new HashSet<>();

  private final Map<SitePair, ProvenSignature> provenSignatures = new HashMap<>();

  void recordEnqueue(Job job) {
    Witness witness = job.witness();
    // The jobs of one busy key must not delay the other keys of its pattern.
    if (!hasKeyBacklog(witness)) {
      addCount(Counter.PATTERN_JOBS, addAnomaly(witness.signature().patternId(), witness), 1);
    }
    addCount(Counter.KEY_JOBS, addAnomaly(witness.keyHash(), witness), 1);
    addCount(Counter.SITE_JOBS, addAnomaly(witness.signature().firstSiteId(), witness), 1);
    addCount(Counter.SITE_JOBS, addAnomaly(witness.signature().secondSiteId(), witness), 1);
  }

  /** A replay counts from its start, so that concurrent leases go to different code. */
  void recordStart(ControllerState state, Job job) {
    if (startedJobIds.add(job.id())) {
      addReplays(state, job, 1);
    }
  }

  /** A replay that ends without a verdict, as when its worker is killed, does not count. */
  void recordRelease(ControllerState state, Job job) {
    if (startedJobIds.remove(job.id())) {
      addReplays(state, job, -1);
    }
  }

  void recordVerdict(
      ControllerState state, Job job, Verdict verdict, Duration duration, Instant now) {
    recordRelease(state, job);
    if (verdict instanceof Verdict.Ordered) {
      return;
    }
    addReplays(state, job, 1);
    SitePair sites = SitePair.of(job);
    addCount(Counter.SITE_PAIR_MILLIS, sites.hashIds(), duration.toMillis());
    addCount(Counter.ENDPOINT_MILLIS, getEndpointPairId(state, job), duration.toMillis());
    addCount(Counter.SITE_CLASS_VERDICTS, addClass(sites.hashIds(), job), 1);
    addCount(Counter.SIGNATURE_CLASS_VERDICTS, addClass(job.groupId().hashCode(), job), 1);
    boolean inconclusiveFirstReplay =
        verdict instanceof Verdict.Inconclusive && countSitePairReplays(job) == 1;
    if (job.priority() == Priority.NEW_ANOMALY && !inconclusiveFirstReplay) {
      addCount(Counter.NEW_ANOMALY_VERDICTS, addAnomaly(sites.hashIds(), job.witness()), 1);
    }
    if (verdict instanceof Verdict.Reproduced) {
      addReplays(state, job, PROOF_WEIGHT - 1);
      addCount(Counter.CODE_PROOFS, job.hints().codeId(), 1);
      addCount(
          Counter.ENDPOINT_PATTERN_PROOFS,
          addAnomaly(hashEndpointsAndPattern(state, job), job.witness()),
          1);
      provenSignatures.put(sites, new ProvenSignature(job.groupId(), now));
    } else if (verdict.dismissesWitness()) {
      addCount(Counter.CODE_DISMISSALS, addAnomaly(job.hints().codeId(), job.witness()), 1);
    }
  }

  void expireReplays(Instant now) {
    counts.expireCounts(now);
    Instant cutoff = now.minus(RecentCounts.PERIOD);
    provenSignatures.values().removeIf(proven -> proven.provenAt.isBefore(cutoff));
  }

  long countSitePairReplays(Job job) {
    return getCount(Counter.SITE_PAIR_REPLAYS, SitePair.of(job).hashIds());
  }

  long getSitePairMillis(Job job) {
    return getCount(Counter.SITE_PAIR_MILLIS, SitePair.of(job).hashIds());
  }

  /** Returns the count of the job's more often replayed site, with any partner. */
  long countSiteReplays(Job job) {
    Signature signature = job.witness().signature();
    return Math.max(
        getCount(Counter.SITE_REPLAYS, signature.firstSiteId()),
        getCount(Counter.SITE_REPLAYS, signature.secondSiteId()));
  }

  long countEndpointReplays(long endpointPairId) {
    return getCount(Counter.ENDPOINT_REPLAYS, endpointPairId);
  }

  long getEndpointMillis(long endpointPairId) {
    return getCount(Counter.ENDPOINT_MILLIS, endpointPairId);
  }

  long countPatternReplays(Job job) {
    return getCount(Counter.PATTERN_REPLAYS, job.witness().signature().patternId());
  }

  /** Whether the job's methods have reproduced a race, in any service. */
  boolean hasProvenCode(Job job) {
    return job.hints().codeId() != 0 && getCount(Counter.CODE_PROOFS, job.hints().codeId()) > 0;
  }

  /** Returns how often the job's methods and anomaly were harmless, or 0 if they have a proof. */
  long countCodeDismissals(Job job) {
    return job.hints().codeId() == 0 || hasProvenCode(job)
        ? 0
        : getCount(Counter.CODE_DISMISSALS, addAnomaly(job.hints().codeId(), job.witness()));
  }

  /** Whether the job's key or key pattern has had many jobs of its anomaly, and so has one site. */
  boolean isInBacklog(Job job) {
    Witness witness = job.witness();
    Signature signature = witness.signature();
    return (hasKeyBacklog(witness)
            || getCount(Counter.PATTERN_JOBS, addAnomaly(signature.patternId(), witness))
                >= Backlogs.MIN_WITNESS_COUNT)
        && Math.max(
                getCount(Counter.SITE_JOBS, addAnomaly(signature.firstSiteId(), witness)),
                getCount(Counter.SITE_JOBS, addAnomaly(signature.secondSiteId(), witness)))
            > Backlogs.MAX_RARE_SITE_COUNT;
  }

  /**
   * Whether the sites of {@code job} have had a new anomaly replayed that is at least as strong.
   */
  boolean hasAnomalyReplay(Job job) {
    return hasCountOfAnomaly(Counter.NEW_ANOMALY_VERDICTS, SitePair.of(job).hashIds(), job);
  }

  /**
   * Whether the endpoints of {@code job} have reproduced a race on its key pattern, at any sites
   * and with an anomaly that is at least as strong.
   */
  boolean hasProvenEndpoints(ControllerState state, Job job) {
    return hasCountOfAnomaly(
        Counter.ENDPOINT_PATTERN_PROOFS, hashEndpointsAndPattern(state, job), job);
  }

  /** Whether {@code id} has a count with the anomaly of {@code job} or a stronger one. */
  private boolean hasCountOfAnomaly(Counter counter, long id, Job job) {
    return Stream.of(Anomaly.values())
        .filter(anomaly -> anomaly.compareTo(job.witness().anomaly()) <= 0)
        .anyMatch(anomaly -> getCount(counter, addAnomaly(id, anomaly)) > 0);
  }

  private static long hashEndpointsAndPattern(ControllerState state, Job job) {
    return Hashing.combineHashes(
        getEndpointPairId(state, job), job.witness().signature().patternId());
  }

  /** Whether the sites and class of {@code job} have been replayed on another key pattern. */
  boolean hasEquivalentReplay(Job job) {
    long count = getCount(Counter.SITE_CLASS_VERDICTS, addClass(SitePair.of(job).hashIds(), job));
    return count > 0
        && count
            > getCount(Counter.SIGNATURE_CLASS_VERDICTS, addClass(job.groupId().hashCode(), job));
  }

  /** Whether the sites of {@code job} have an open report of high severity, on any key pattern. */
  boolean hasReport(ControllerState state, Job job) {
    ProvenSignature proven = provenSignatures.get(SitePair.of(job));
    return hasReport(state, job.groupId()) || (proven != null && hasReport(state, proven.id));
  }

  static long getEndpointPairId(ControllerState state, Job job) {
    return state
        .getSignatures()
        .findHistory(job.groupId())
        .map(SignatureHistory::getEndpointPairId)
        .orElse(0L);
  }

  private static boolean hasReport(ControllerState state, String signatureId) {
    return state
        .getSignatures()
        .findHistory(signatureId)
        .flatMap(history -> history.findReport(state.getReports()))
        .filter(report -> report.isProven() && report.getSeverity() == Severity.HIGH)
        .isPresent();
  }

  private boolean hasKeyBacklog(Witness witness) {
    return getCount(Counter.KEY_JOBS, addAnomaly(witness.keyHash(), witness))
        >= Backlogs.MIN_WITNESS_COUNT;
  }

  private void addReplays(ControllerState state, Job job, int count) {
    Signature signature = job.witness().signature();
    addCount(Counter.SITE_PAIR_REPLAYS, SitePair.of(job).hashIds(), count);
    addCount(Counter.ENDPOINT_REPLAYS, getEndpointPairId(state, job), count);
    addCount(Counter.PATTERN_REPLAYS, signature.patternId(), count);
    LongStream.of(signature.firstSiteId(), signature.secondSiteId())
        .distinct()
        .forEach(siteId -> addCount(Counter.SITE_REPLAYS, siteId, count));
  }

  private void addCount(Counter counter, long id, long count) {
    counts.addCount(counter.createKey(id), count);
  }

  private long getCount(Counter counter, long id) {
    return counts.getCount(counter.createKey(id));
  }

  private static long addAnomaly(long id, Witness witness) {
    return addAnomaly(id, witness.anomaly());
  }

  private static long addAnomaly(long id, Anomaly anomaly) {
    return Hashing.combineHashes(id, anomaly.name().hashCode());
  }

  private static long addClass(long id, Job job) {
    return addAnomaly(Hashing.combineHashes(id, job.witnessClass().classId()), job.witness());
  }
}
