package io.raceproof.replay.schedule;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Recording;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.UnknownRead;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tests whether a key that an actor wrote and then read is named by a newly drawn random value,
 * such as a booking code. Nothing was stored under such a key before the run, although no recorded
 * command shows that. Not thread-safe.
 */
public final class RandomKeyExperiment {
  /** A shorter value may be one of a few, such as a shard's number. */
  private static final int MIN_RANDOM_WORD_LENGTH = 6;

  private final Recording recording;
  private final Map<String, Boolean> randomByStepKey = new HashMap<>();

  /** Repeats a run with other nondeterministic inputs. */
  interface Repetition {
    RunLog executeRun(Perturbation perturbation) throws IOException;
  }

  RandomKeyExperiment(Recording recording) {
    this.recording = recording;
  }

  List<UnknownRead> omitRandomKeys(List<UnknownRead> reads, List<RunStep> steps) {
    return reads.stream()
        .filter(read -> !findStepKey(read, steps).map(randomByStepKey::get).orElse(false))
        .toList();
  }

  /** Tests the untested unknown reads of a run, and returns whether there were any. */
  boolean testReads(RunLog log, Repetition repetition) throws IOException {
    Map<String, String> untested = mapKeysByStep(log);
    untested.keySet().removeAll(randomByStepKey.keySet());
    if (untested.isEmpty()) {
      return false;
    }
    untested.keySet().forEach(stepKey -> randomByStepKey.put(stepKey, false));
    try {
      Map<String, String> controlKeys = mapKeysByStep(repetition.executeRun(Perturbation.CLOCKS));
      mapKeysByStep(repetition.executeRun(Perturbation.ALL))
          .forEach(
              (stepKey, key) ->
                  randomByStepKey.put(
                      stepKey, hasNewWord(key, controlKeys.getOrDefault(stepKey, key))));
    } catch (SandboxException | UnmeasuredCallException diverged) {
      // The reads stay unknown.
    }
    return true;
  }

  /** A word that the recording holds was chosen among existing values. */
  private boolean hasNewWord(String key, String controlKey) {
    return Stream.of(key.split("[^\\p{Alnum}]+", -1))
        .filter(word -> word.length() >= MIN_RANDOM_WORD_LENGTH && !controlKey.contains(word))
        .anyMatch(
            word ->
                recording
                    .streamEvents()
                    .flatMap(
                        event ->
                            Stream.of(event.operation().request(), event.operation().response()))
                    .noneMatch(bytes -> bytes.toUtf8().contains(word)));
  }

  private static Map<String, String> mapKeysByStep(RunLog log) {
    Map<String, String> keys = new HashMap<>();
    for (UnknownRead read : log.getUnknownReads()) {
      findStepKey(read, log.getCompletedSteps())
          .ifPresent(stepKey -> keys.put(stepKey, read.resource().key()));
    }
    return keys;
  }

  /** Names {@code read} across runs, or returns empty unless its actor wrote such a key before. */
  private static Optional<String> findStepKey(UnknownRead read, List<RunStep> steps) {
    String pattern = StoreDrivers.getPattern(read.resource());
    return steps.stream()
        .filter(step -> step.event().getId().equals(read.command()))
        .filter(
            step ->
                steps.stream()
                    .takeWhile(earlier -> !earlier.equals(step))
                    .filter(earlier -> earlier.actorIndex() == step.actorIndex())
                    .flatMap(earlier -> earlier.event().accesses().stream())
                    .anyMatch(
                        access ->
                            access.type().isWrite()
                                && StoreDrivers.getPattern(access.resource()).equals(pattern)))
        .map(step -> step.stepKey() + " " + pattern)
        .findFirst();
  }
}
