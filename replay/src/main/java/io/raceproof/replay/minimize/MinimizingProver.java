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
import io.raceproof.replay.proof.Veto;
import io.raceproof.replay.redact.TokenAliases;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
      Function<ReaderSource, Prover> proverFactory) {
    Set<ReaderExamples> answers = new LinkedHashSet<>();
    Prover prover =
        proverFactory.apply(
            keys -> {
              List<Trace> traces = readers.findReaders(keys);
              answers.add(new ReaderExamples(keys, traces));
              return traces;
            });
    Verdict verdict = prover.proveCandidate(candidate);
    if (verdict instanceof Verdict.Reproduced confirmed
        && confirmed.proof().evidence() == Evidence.PREDICTED) {
      Optional<Verdict> doubt =
          aliases.findDoubt(
              candidate, variant -> proverFactory.apply(readers).proveCandidate(variant));
      if (doubt.isPresent()) {
        return RawVerdict.ofFinal(doubt.get());
      }
    }
    if (!(verdict instanceof Verdict.Reproduced confirmed)) {
      return RawVerdict.ofFinal(verdict);
    }
    Optional<Veto> veto = prover.findVeto(confirmed.proof());
    RawVerdict unvetoed =
        new RawVerdict(
            verdict,
            new RawVerdict.Minimization(
                candidate,
                () ->
                    minimizeProof(
                        new ProofInput(candidate, List.copyOf(answers)),
                        confirmed.proof(),
                        prover.createVariantRunner())));
    RawVerdict raw = veto.map(unvetoed::vetoReport).orElse(unvetoed);
    return provenCauses.isReported(((Verdict.Reproduced) raw.verdict()).proof())
        ? RawVerdict.ofFinal(raw.verdict())
        : raw;
  }

  /** Each trial runs all services only if the result of the cheaper trials fails in those. */
  private static Verdict minimizeProof(ProofInput input, Proof proof, VariantRunner runner) {
    SandboxVariants whole = new SandboxVariants(runner, proof, /* runsAllServices= */ true);
    Verdict.Reproduced minimized =
        new Minimizer(
                input,
                proof,
                new SandboxVariants(runner, proof, /* runsAllServices= */ false),
                InstantSource.system())
            .minimizeProof();
    return whole.keepsWholePath(Objects.requireNonNull(minimized.minimizedCandidate()))
        ? minimized
        : new Minimizer(input, proof, whole, InstantSource.system()).minimizeProof();
  }

  /** A store may reject a token with any exception, as for a column of an enum type. */
  private record SandboxVariants(VariantRunner runner, Proof proof, boolean runsAllServices)
      implements VariantProver {
    boolean keepsWholePath(Candidate variant) {
      try {
        return !runsAllServices || runner.keepsWholePath(variant);
      } catch (RuntimeException failure) {
        return false;
      }
    }

    @Override
    public PathComparison comparePath(ProofInput variant) {
      try {
        PathComparison comparison = runner.comparePath(variant.candidate(), proof);
        return comparison == PathComparison.EQUAL && !keepsWholePath(variant.candidate())
            ? PathComparison.DIFFERENT
            : comparison;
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
      if (!keepsWholePath(variant.candidate())) {
        return new Verdict.Inconclusive("The variant takes another path in a stubbed service", "");
      }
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
