package io.raceproof.replay.worker;

import io.raceproof.analysis.trace.EntrySlices;
import io.raceproof.analysis.trace.LostLink;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Actor;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides a candidate whose requests may have passed through unwatched hops.
 *
 * <p>If a replay from the roots decides nothing, it replays from the entry points that enclose the
 * accesses. That can reproduce a race, but never dismiss one, and its bundle holds the slices. It
 * makes a report only if one call caused both requests, so that the hop is their client.
 *
 * <p>If one trace may be the child of another's call, a replay would run them as independent. A
 * probable {@link LostLink} therefore leaves the candidate undecided, and a possible one withholds
 * the report. The callee of a declared dependency is a third party, and no hop.
 */
record HopProver(CandidateProver prover, Declarations declarations) {
  private static final String OMITTED_CALLERS_REASON =
      "the callers of an unwatched hop did not run, because its replies in another order are unknown; attach the agent to that hop";

  Verdict proveCandidate(Candidate candidate) throws IOException {
    List<LostLink> links = listLostLinks(candidate);
    Optional<LostLink> probable = links.stream().filter(LostLink::probable).findFirst();
    if (probable.isPresent()) {
      return new Verdict.Inconclusive(describeLink(probable.get()), describeRemedy(probable.get()));
    }
    Verdict verdict = proveWithSlices(candidate);
    if (verdict instanceof Verdict.Reproduced reproduced) {
      Proof proof = reproduced.proof();
      Assessment assessment = proof.assessment();
      List<Long> actorIds = proof.actors().stream().map(Actor::traceId).toList();
      // A slice is a trace of its own.
      if (assessment != null
          && actorIds.stream().anyMatch(id -> candidate.findTrace(id).isEmpty())
          && !EntrySlices.shareSender(candidate)) {
        return new Verdict.Reproduced(
            proof.withAssessment(assessment.vetoReport(OMITTED_CALLERS_REASON)),
            reproduced.minimizedCandidate());
      }
      for (LostLink link : links) {
        if (assessment != null
            && assessment.isWitnessed()
            && actorIds.contains(link.root().position().traceId())
            && actorIds.contains(link.call().position().traceId())) {
          return new Verdict.Reproduced(
              proof.withAssessment(
                  assessment.markUnwitnessed(describeLink(link) + "; " + describeRemedy(link))),
              reproduced.minimizedCandidate());
        }
      }
    }
    return verdict;
  }

  private Verdict proveWithSlices(Candidate candidate) throws IOException {
    Verdict verdict = prover.proveCandidate(candidate);
    Candidate slices =
        verdict instanceof Verdict.Inconclusive
            ? EntrySlices.sliceCandidate(candidate).orElse(null)
            : null;
    return slices != null && prover.proveCandidate(slices) instanceof Verdict.Reproduced reproduced
        ? reproduced
        : verdict;
  }

  /** Lists the links to the calls of the witness's own traces. */
  private List<LostLink> listLostLinks(Candidate candidate) {
    Witness witness = candidate.witness();
    List<Trace> sides =
        Stream.of(witness.first(), witness.second())
            .flatMap(id -> candidate.findTrace(id.traceId()).stream())
            .toList();
    return candidate.traces().stream()
        .flatMap(child -> LostLink.listLinks(child, sides, witness.keyHash()).stream())
        .filter(link -> !declarations.declaresRoute(link.describeHop()))
        .toList();
  }

  private static String describeLink(LostLink link) {
    return "%s of %s started inside the call %s, and may be its child behind a hop that drops the context"
        .formatted(
            link.root().site().endpoint(), link.root().origin().service(), link.describeHop());
  }

  private static String describeRemedy(LostLink link) {
    return "make %s forward the W3C baggage header and not raceproof-context or, if it is a third party, declare it under dependencies"
        .formatted(link.call().operation().target());
  }
}
