package io.raceproof.oracle.experiment;

import io.raceproof.protocol.run.Perturbation;
import java.util.List;
import java.util.stream.Stream;

/**
 * One run: {@code seedEdits}, then {@code subject}, then {@code finalEdits}, then {@code probes} in
 * turn.
 *
 * @param shiftsSequences whether the stores generate other ids than they otherwise would
 */
public record Experiment(
    List<StateEdit> seedEdits,
    Subject subject,
    List<StateEdit> finalEdits,
    List<Probe> probes,
    Perturbation perturbation,
    boolean shiftsSequences) {
  public static Experiment of(Subject subject) {
    return new Experiment(List.of(), subject, List.of(), List.of(), Perturbation.NONE, false);
  }

  public Experiment withSeedEdits(List<StateEdit> edits) {
    return new Experiment(
        Stream.concat(seedEdits.stream(), edits.stream()).toList(),
        subject,
        finalEdits,
        probes,
        perturbation,
        shiftsSequences);
  }

  public Experiment withFinalEdits(List<StateEdit> edits) {
    return new Experiment(seedEdits, subject, edits, probes, perturbation, shiftsSequences);
  }

  public Experiment withProbe(Probe probe) {
    return new Experiment(
        seedEdits,
        subject,
        finalEdits,
        Stream.concat(probes.stream(), Stream.of(probe)).toList(),
        perturbation,
        shiftsSequences);
  }

  public Experiment withSubject(Subject replacement) {
    return new Experiment(
        seedEdits, replacement, finalEdits, probes, perturbation, shiftsSequences);
  }

  /** Returns the part that ends with the subject, which has no final edits either. */
  public Experiment withoutProbes() {
    return new Experiment(seedEdits, subject, List.of(), List.of(), perturbation, shiftsSequences);
  }

  public Experiment withPerturbation(Perturbation replacement) {
    return new Experiment(seedEdits, subject, finalEdits, probes, replacement, shiftsSequences);
  }

  public Experiment withShiftedSequences() {
    return new Experiment(seedEdits, subject, finalEdits, probes, perturbation, true);
  }
}
