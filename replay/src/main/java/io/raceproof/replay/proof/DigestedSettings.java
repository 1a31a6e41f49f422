package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Site;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.stub.RepeatedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the settings from which a new build computes a store key or an idempotency key, as by a
 * hash, so that no command contains them.
 *
 * @param runVaried runs the later actor alone with other values in the given settings
 */
record DigestedSettings(ReplayPlan pair, Function<List<String>, Optional<RunResult>> runVaried) {
  private static final int MIN_DIGEST_LENGTH = 4;

  /** Runs nothing unless a key of {@code earlier}, a solo run, has a word that may be a digest. */
  List<String> selectNames(List<String> names, RunResult earlier) {
    Set<String> words =
        Tokens.collectWords(collectKeys(earlier.run().streamEvents().toList()).stream());
    words.removeAll(
        Tokens.collectWords(collectKeys(pair.recording().streamEvents().toList()).stream()));
    words.removeIf(
        word -> word.length() < MIN_DIGEST_LENGTH || word.chars().noneMatch(Character::isDigit));
    return words.isEmpty() || names.isEmpty()
        ? List.of()
        : runVaried
            .apply(List.of())
            .map(original -> bisectNames(names, original))
            .orElse(List.of());
  }

  /** A setting that changes the path, as a flag does, is separated from the others. */
  private List<String> bisectNames(List<String> names, RunResult original) {
    Optional<RunResult> varied =
        runVaried.apply(names).filter(result -> listSites(result).equals(listSites(original)));
    if (varied.isPresent()
        && collectKeys(varied.get().run().streamEvents().toList())
            .equals(collectKeys(original.run().streamEvents().toList()))) {
      return List.of();
    }
    if (names.size() == 1) {
      return varied.isPresent() ? names : List.of();
    }
    int middle = names.size() / 2;
    List<String> selected = new ArrayList<>(bisectNames(names.subList(0, middle), original));
    selected.addAll(bisectNames(names.subList(middle, names.size()), original));
    return selected;
  }

  private static List<Site> listSites(RunResult result) {
    return result.operations().stream().map(step -> step.event().site()).toList();
  }

  private Set<String> collectKeys(List<Event> events) {
    return Stream.concat(
            events.stream()
                .flatMap(event -> event.accesses().stream())
                .map(access -> access.resource().key()),
            new RepeatedKeys(pair.declarations()).collectKeys(events.stream()).stream())
        .collect(Collectors.toSet());
  }
}
