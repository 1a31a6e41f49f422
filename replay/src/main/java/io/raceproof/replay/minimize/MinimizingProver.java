package io.raceproof.replay.minimize;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.proof.PathComparison;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.replay.proof.Prover;
import io.raceproof.replay.proof.VariantRunner;
import io.raceproof.replay.redact.TokenAliases;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Decides a candidate on its recorded data, and prepares the minimization of a proof that will be
 * stored.
 */
public final class MinimizingProver {
  private MinimizingProver() {}

  public static RawVerdict proveCandidate(
      Candidate candidate,
      ReaderSource readers,
      ProvenCauses provenCauses,
      TokenAliases aliases,
      BiFunction<Prover, Candidate, Verdict> search,
      Function<ReaderSource, Prover> proverFactory) {
    Set<ReaderExamples> answers = new LinkedHashSet<>();
    Prover prover =
        proverFactory.apply(
            keys -> {
              List<Trace> traces = readers.findReaders(keys);
              answers.add(new ReaderExamples(keys, traces));
              return traces;
            });
    Verdict verdict = search.apply(prover, candidate);
    if (verdict instanceof Verdict.Reproduced confirmed
        && confirmed.proof().evidence() == Evidence.PREDICTED) {
      Optional<Verdict> doubt =
          aliases.findDoubt(
              candidate, variant -> search.apply(proverFactory.apply(readers), variant));
      if (doubt.isPresent()) {
        return RawVerdict.ofFinal(doubt.get());
      }
    }
    return (verdict instanceof Verdict.Reproduced confirmed
            && !provenCauses.isReported(confirmed.proof()))
        ? new RawVerdict(
            verdict,
            new RawVerdict.Minimization(
                candidate,
                () ->
                    new Minimizer(
                            new ProofInput(candidate, List.copyOf(answers)),
                            confirmed.proof(),
                            new SandboxVariants(prover.createVariantRunner(), confirmed.proof()),
                            InstantSource.system())
                        .minimizeProof()))
        : RawVerdict.ofFinal(verdict);
  }

  /** A store may reject a token with any exception, as for a column of an enum type. */
  private record SandboxVariants(VariantRunner runner, Proof proof) implements VariantProver {
    @Override
    public PathComparison comparePath(ProofInput variant) {
      try {
        return runner.comparePath(variant.candidate(), proof);
      } catch (RuntimeException failure) {
        return PathComparison.DIFFERENT;
      }
    }

    @Override
    public List<Event> listEvents(ProofInput variant) {
      try {
        return runner.listEvents(variant.candidate());
      } catch (RuntimeException failure) {
        return List.of();
      }
    }

    @Override
    public Verdict proveVariant(ProofInput variant, boolean searchesRepairs) {
      try {
        return runner.proveVariant(
            variant.candidate(),
            ReaderExamples.toSource(variant.readers()),
            searchesRepairs ? List.of() : proof.diagnosis().resources());
      } catch (RuntimeException failure) {
        return new Verdict.Inconclusive(failure.toString(), "");
      }
    }
  }
}
