package io.raceproof.controller.leader;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Actor;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Minimal witnesses, candidates and verdicts. */
final class Samples {
  static final String SERVICE = "inventory";
  static final Verdict REFUTED = new Verdict.Refuted("equal to a serial order");
  static final long WITNESS_MICROS = 1_799_366_000_000_000L;
  private static final AtomicLong TRACE_IDS = new AtomicLong();

  private Samples() {}

  /** Returns a new occurrence of the signature on the key {@code key:SIGNATURE}. */
  static Witness createWitness(long signature, long classId, Anomaly anomaly) {
    return new Witness(
        Signature.of(signature, 1, signature + 1),
        classId,
        anomaly,
        createResource(signature).hashKey(),
        new EventId(TRACE_IDS.incrementAndGet(), StepPath.of(1)),
        new EventId(TRACE_IDS.incrementAndGet(), StepPath.of(1)),
        List.of(),
        WITNESS_MICROS,
        WITNESS_MICROS + 10);
  }

  static Witness createAnomaly(long signature) {
    return createWitness(signature, 1, Anomaly.OVERWRITTEN_READ);
  }

  /** Returns an anomaly that occurs at {@code time}, unlike the others. */
  static Witness createAnomalyAt(long signature, Instant time) {
    return moveWitness(createAnomaly(signature), time);
  }

  static Witness moveWitness(Witness base, Instant time) {
    long micros = time.toEpochMilli() * 1000;
    return new Witness(
        base.signature(),
        base.classId(),
        base.anomaly(),
        base.keyHash(),
        base.first(),
        base.second(),
        List.of(),
        micros,
        micros + 10);
  }

  static Candidate createCandidate(
      Witness witness, String service, String buildDigest, MissingEvidence... missing) {
    return createCandidate(witness, service, buildDigest, 1, missing);
  }

  static Candidate createCandidate(
      Witness witness,
      String service,
      String buildDigest,
      int rootEndpointId,
      MissingEvidence... missing) {
    List<Trace> traces =
        Stream.of(witness.first(), witness.second())
            .map(
                id ->
                    new Trace(
                        id.traceId(),
                        List.of(
                            new Event(
                                EventKind.COMMAND,
                                new Origin(1, service, "pod", buildDigest),
                                Site.of(
                                    service,
                                    "POST /reserve",
                                    List.of(new CodeFrame("Stock", "reserve", "Stock.java", 12))),
                                new Position(id.traceId(), Label.of(1), 0, 0, 0),
                                new TaskState(rootEndpointId, false, 0, 0),
                                new Operation(
                                    Protocol.REDIS,
                                    "redis",
                                    Bytes.EMPTY,
                                    Bytes.EMPTY,
                                    Completion.REPLIED),
                                List.of(
                                    new Access(
                                        createResource(witness.signature().patternId()),
                                        AccessType.WRITE,
                                        ValueSummary.UNKNOWN,
                                        ValueSummary.ofNumber(id.traceId()))),
                                List.of()))))
            .toList();
    return new Candidate(witness, traces, List.of(missing));
  }

  static Verdict createConfirmed(Evidence evidence, String key, String... rootCauses) {
    return createProof(Harm.LOST_UPDATE, evidence, Severity.HIGH, List.of(), key, rootCauses);
  }

  /** Returns a proof with a fixed root cause, in which two requests to {@code service} race. */
  static Verdict createVariant(Severity severity, String service) {
    return createProof(
        Harm.LOST_UPDATE,
        Evidence.OBSERVED,
        severity,
        List.of(new Actor("A", service, "", 1, null), new Actor("B", service, "", 2, null)),
        "order:7",
        "lookup");
  }

  /**
   * Returns a witnessed outcome of the root cause {@code lookup}, for which {@code proofs} hold.
   */
  static Verdict createOutcome(String shape, ProofKind... proofs) {
    return createOutcome(
        "lookup", "stock:7", createAssessment(shape, 50, /* likely= */ false, proofs));
  }

  static Verdict createOutcome(String rootCause, String key, Assessment assessment) {
    Verdict.Reproduced verdict =
        (Verdict.Reproduced) createConfirmed(Evidence.OBSERVED, key, rootCause);
    return new Verdict.Reproduced(verdict.proof().withAssessment(assessment));
  }

  static Verdict createDuplicateEffect(Assessment assessment) {
    return new Verdict.Reproduced(
        ((Verdict.Reproduced)
                createProof(
                    Harm.DUPLICATE_EFFECT,
                    Evidence.OBSERVED,
                    Severity.HIGH,
                    List.of(),
                    "payment:7",
                    "charge"))
            .proof()
            .withAssessment(assessment));
  }

  static Assessment createAssessment(String shape, int score, boolean likely, ProofKind... proofs) {
    return new Assessment(
        List.of(proofs),
        null,
        score,
        likely,
        new OutcomeKey(shape, "stock:*", "", List.of()),
        "Is " + shape + " intended?");
  }

  static Verdict createLowProof(String key) {
    return createProof(Harm.LOST_UPDATE, Evidence.OBSERVED, Severity.LOW, List.of(), key, "lookup");
  }

  private static Verdict createProof(
      Harm harm,
      Evidence evidence,
      Severity severity,
      List<Actor> actors,
      String key,
      String... rootCauses) {
    return new Verdict.Reproduced(
        new Proof(
            new Diagnosis(
                harm, severity, key + " lost an update", List.of(key), List.of(rootCauses)),
            null,
            null,
            evidence,
            actors,
            List.of(),
            new Outcome("interleaved", List.of(), List.of(), List.of()),
            List.of(),
            List.of(new Origin(1, SERVICE, "pod", "build-1")),
            List.of(),
            List.of(),
            List.of()));
  }

  static Verdict createConfirmed(String... rootCauses) {
    return createConfirmed(Evidence.OBSERVED, "stock:7", rootCauses);
  }

  private static Resource createResource(long signature) {
    return new Resource("redis", "key:" + signature, "");
  }
}
