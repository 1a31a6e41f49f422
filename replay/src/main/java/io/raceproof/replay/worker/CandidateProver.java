package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Actor;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.json.SharedValueJson;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a candidate, and again with each operation that it lacks and the collectors still hold.
 */
record CandidateProver(
    OperationSource operations,
    List<LaterCalls> laterCalls,
    CollectorReaders readers,
    Function<Candidate, Verdict> replay) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateProver.class);
  private static final int MAX_QUERY_COUNT = 8;

  /** Leaves room in a bundle for the finding. */
  private static final long MAX_PROOF_BYTES = CompressedJson.MAX_DECOMPRESSED_BYTES - (1 << 20);

  /** Throws if the cluster did not answer a lookup, because an outage must not decide a verdict. */
  Verdict proveCandidate(Candidate candidate) throws IOException {
    Verdict verdict = replayWithLookups(candidate);
    if (verdict instanceof Verdict.Reproduced confirmed) {
      long byteCount =
          SharedValueJson.countBytes(
              List.of(
                  confirmed.proof(),
                  Objects.requireNonNullElse(confirmed.minimizedCandidate(), candidate)));
      if (byteCount > MAX_PROOF_BYTES) {
        return new Verdict.Inconclusive(
            "A replay reproduced a harm (%s), but its proof has %d bytes; the limit is %d"
                .formatted(
                    Json.formatEnum(confirmed.proof().diagnosis().harm()),
                    byteCount,
                    MAX_PROOF_BYTES),
            "let the race occur on smaller values");
      }
    }
    Optional<Verdict> doubt =
        new SeedInstants(operations, listPredictedActors(verdict, candidate)).findDoubt();
    return doubt.isEmpty() && verdict instanceof Verdict.Reproduced reproduced
        ? new Verdict.Reproduced(
            completeWitness(reproduced.proof(), candidate), reproduced.minimizedCandidate())
        : doubt.orElse(verdict);
  }

  /**
   * Applies the part of the witness gate that a bundle cannot show: that nothing undoes the harm.
   */
  private Proof completeWitness(Proof proof, Candidate candidate) throws IOException {
    Assessment assessment = proof.assessment();
    Certificate certificate = proof.certificate();
    if (assessment == null || certificate == null || !assessment.isWitnessed()) {
      return proof;
    }
    Assessment searched =
        new OffsettingCalls(operations, laterCalls, candidate, certificate)
            .completeAssessment(assessment);
    if (!searched.isWitnessed()) {
      return proof.withAssessment(searched);
    }
    return readers.mayLackReaders()
        ? proof.withAssessment(assessment.markUnwitnessed(Assessment.ABSENT_READERS_REASON))
        : proof;
  }

  /** Returns the actors' traces if {@code verdict} confirms a harm that production did not show. */
  static List<Trace> listPredictedActors(Verdict verdict, Candidate candidate) {
    return verdict instanceof Verdict.Reproduced confirmed
            && confirmed.proof().evidence() == Evidence.PREDICTED
        ? confirmed.proof().actors().stream()
            .map(Actor::traceId)
            .distinct()
            .flatMap(traceId -> candidate.findTrace(traceId).stream())
            .toList()
        : List.of();
  }

  private Verdict replayWithLookups(Candidate candidate) throws IOException {
    List<Event> borrowedEvents = new ArrayList<>();
    Set<OperationQuery> queries = new HashSet<>();
    while (true) {
      Verdict verdict = replay.apply(candidate.withEvents(borrowedEvents));
      readers.checkLookups();
      OperationQuery query =
          verdict instanceof Verdict.Inconclusive doubt
              ? doubt.missingOperation()
              : verdict instanceof Verdict.Reproduced vetoed ? vetoed.missingOperation() : null;
      while (query != null
          && (queries.size() == MAX_QUERY_COUNT
              || !queries.add(query)
              || !borrowedEvents.addAll(fetchEvents(query, candidate)))) {
        query = query.fallback();
      }
      // A minimized verdict already has its fetched evidence, as tokens.
      if (query == null && verdict instanceof Verdict.Reproduced confirmed) {
        return confirmed.minimizedCandidate() == null
            ? new Verdict.Reproduced(
                confirmed.proof().withFetchedEvidence(borrowedEvents, readers.listAnswers()))
            : new Verdict.Reproduced(confirmed.proof(), confirmed.minimizedCandidate());
      }
      if (query == null) {
        return verdict.dismissesWitness() && !candidate.omissions().isEmpty()
            ? new Verdict.Inconclusive(
                "No harm was found, but the replay lacked "
                    + String.join(" and ", candidate.omissions()),
                "wait for a later occurrence")
            : verdict;
      }
    }
  }

  private List<Event> fetchEvents(OperationQuery query, Candidate candidate) throws IOException {
    try {
      return operations.findOperations(query, candidate.witness().startMicros()).stream()
          .filter(event -> candidate.findTrace(event.position().traceId()).isEmpty())
          .toList();
    } catch (RuntimeException e) {
      LOGGER.warn("cannot fetch the events of {}: {}", query, e.toString());
      return List.of();
    }
  }
}
