package io.raceproof.oracle;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.TrialRecord;
import io.raceproof.oracle.proof.Proofs;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Answers the oracle from a {@link TrialRecord}. An experiment that was not recorded fails. */
final class RecordedLaboratory implements Laboratory {
  private static final List<Class<?>> PRECEDENCE =
      List.of(
          Judgment.Anomalous.class,
          Judgment.Undecided.class,
          Judgment.Benign.class,
          Judgment.Harmless.class);

  static final Comparator<Judgment> STRONGEST_FIRST =
      Comparator.comparingInt((Judgment judgment) -> PRECEDENCE.indexOf(judgment.getClass()))
          .thenComparingInt(
              judgment ->
                  judgment instanceof Judgment.Anomalous anomaly
                      ? -anomaly.assessment().score()
                      : 0);

  private final TrialRecord record;
  private final Map<Experiment, Run> runs = new LinkedHashMap<>();
  private final Map<Resource, TrialRecord.KeyFacts> keys = new HashMap<>();

  RecordedLaboratory(TrialRecord record) {
    this.record = record;
    record.results().forEach(result -> runs.put(result.experiment(), result.run()));
    record.keys().forEach(facts -> keys.put(facts.key(), facts));
  }

  /** Returns the strongest judgment of the recorded suspect runs. */
  Judgment judgeTrial(Proofs proofs, Declarations added) {
    HarmOracle oracle =
        new HarmOracle(
            record.trial(),
            added.withFallback(record.declarations()),
            this,
            proofs,
            Exemptions.NONE);
    return oracle.completeJudgment(
        runs.keySet().stream()
            .map(Experiment::subject)
            .distinct()
            .filter(Subject.Suspect.class::isInstance)
            .map(
                subject ->
                    Map.entry(
                        (Subject.Suspect) subject, oracle.judgeRun((Subject.Suspect) subject)))
            .min(Map.Entry.comparingByValue(STRONGEST_FIRST))
            .orElseThrow()
            .getKey());
  }

  @Override
  public Optional<Run> runExperiment(Experiment experiment) {
    return Optional.ofNullable(runs.get(experiment));
  }

  @Override
  public Set<Branch> findBranches(Experiment experiment) {
    return record.results().stream()
        .filter(result -> result.branches() != null && result.experiment().equals(experiment))
        .flatMap(result -> result.branches().stream())
        .collect(Collectors.toSet());
  }

  @Override
  public List<Reader> findReaders(Resource key) {
    return Optional.ofNullable(keys.get(key)).map(TrialRecord.KeyFacts::readers).orElse(List.of());
  }

  @Override
  public List<String> findPathParameters() {
    return record.pathParameters();
  }

  @Override
  public String getPattern(Resource key) {
    return Optional.ofNullable(keys.get(key))
        .map(TrialRecord.KeyFacts::pattern)
        .orElseGet(() -> KeyPattern.inferPattern(key.key()));
  }
}
