package io.raceproof.stores.redis.server;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.redis.model.Cell;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisClassifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Derives the initial state of one server's keys; journal/redis-seeding.md explains the cut. */
final class SeedDerivation {
  private final Map<DatabaseKey, KeyImage> images = new LinkedHashMap<>();

  /** The history of the content that each key holds now, which RENAME moves. */
  private final Map<DatabaseKey, KeyHistory> histories = new HashMap<>();

  private SeedDerivation() {}

  /**
   * Returns the state before {@code replayed}.
   *
   * @param others commands that only supply what {@code replayed} does not reveal
   */
  static Map<DatabaseKey, KeyImage> deriveImages(
      List<RedisEvent> replayed, List<RedisEvent> others) {
    SeedDerivation derivation = new SeedDerivation();
    List<RedisEvent> ordered =
        replayed.stream()
            .sorted(Comparator.comparingLong(RedisEvent::estimateExecutionMicros))
            .toList();
    CollectionCut cut = new CollectionCut(ordered);
    List<Observation> observations =
        listObservations(ordered).stream()
            .filter(observation -> !cut.excludes(observation.command, observation.effect))
            .toList();
    groupByKey(observations).forEach(derivation::applyLeadingReads);
    observations.forEach(derivation::applyObservation);
    long cutMicros = replayed.isEmpty() ? 0 : replayed.get(0).event().position().startMicros();
    groupByKey(
            listObservations(others).stream()
                .filter(observation -> !cut.isPopped(observation.getKey()))
                .toList())
        .forEach((key, group) -> derivation.applyOtherTraces(key, group, cutMicros));
    return derivation.images;
  }

  /**
   * Chooses the cut. If reads before the first write disagree, an unrecorded writer came between
   * them, and the cut is where the last request arrived or where a contended claim succeeded.
   */
  private void applyLeadingReads(DatabaseKey key, List<Observation> observations) {
    Map<Long, List<KeyEffect>> readsByTrace = new LinkedHashMap<>();
    for (Observation observation : observations) {
      if (observation.isWrite()) {
        if (observation.effect instanceof KeyEffect.CellAccess access
            && access.type() == AccessType.CLAIM) {
          getHistory(key).applyEffect(convertToRead(access, access.before()));
        }
        break;
      }
      if (!(observation.effect instanceof KeyEffect.TtlWrite
          || observation.effect instanceof KeyEffect.TtlEstimate
          || observation.effect instanceof KeyEffect.TtlRead)) {
        readsByTrace
            .computeIfAbsent(observation.command.getTraceId(), unused -> new ArrayList<>())
            .add(observation.effect);
      }
    }
    new ArrayDeque<>(readsByTrace.values())
        .descendingIterator()
        .forEachRemaining(reads -> reads.forEach(getHistory(key)::applyEffect));
  }

  private void applyObservation(Observation observation) {
    KeyHistory history = getHistory(observation.getKey());
    if (observation.effect instanceof KeyEffect.Rename rename) {
      history.applyEffect(new KeyEffect.Existence(rename.key(), true));
      histories.put(observation.getKey(), new KeyHistory());
      histories.put(observation.command.qualifyKey(rename.destination()), history);
    } else {
      history.applyEffect(observation.effect);
    }
  }

  /** Adds what other traces saw of {@code key}: backwards from the cut, and then forwards. */
  private void applyOtherTraces(DatabaseKey key, List<Observation> observations, long cutMicros) {
    boolean constant =
        !histories.containsKey(key) && observations.stream().noneMatch(Observation::isWrite);
    Deque<KeyEffect> reads = new ArrayDeque<>();
    for (Observation observation : observations) {
      boolean beforeCut = observation.command.event().position().startMicros() < cutMicros;
      Consumer<KeyEffect> addRead = beforeCut ? reads::addFirst : reads::addLast;
      KeyEffect effect = observation.effect;
      if (effect instanceof KeyEffect.TtlWrite ttl && beforeCut) {
        long elapsedMillis =
            (cutMicros
                    - (ttl.absolute() ? 0 : observation.command.event().position().startMicros()))
                / 1000;
        addRead.accept(new KeyEffect.TtlEstimate(ttl.key(), ttl.millis() - elapsedMillis));
      } else if (constant || effect instanceof KeyEffect.TtlEstimate) {
        addRead.accept(effect);
      } else if (effect instanceof KeyEffect.CellAccess access
          && access.keyType() != KeyType.STREAM) {
        addRead.accept(convertToRead(access, beforeCut ? access.after() : access.before()));
      } else if (effect instanceof KeyEffect.Selection selection) {
        selection
            .cells()
            .forEach(
                (field, cell) ->
                    addRead.accept(
                        KeyEffect.CellAccess.ofRead(key.name(), selection.keyType(), field, cell)));
      } else if (observation.isWrite() && beforeCut) {
        reads.clear();
      }
      if (observation.isWrite() && !beforeCut) {
        break;
      }
    }
    reads.forEach(getHistory(key)::applyEffect);
  }

  private KeyHistory getHistory(DatabaseKey key) {
    return histories.computeIfAbsent(
        key,
        unused -> {
          KeyHistory history = new KeyHistory();
          images.put(key, history.getImage());
          return history;
        });
  }

  private static KeyEffect convertToRead(KeyEffect.CellAccess access, Cell cell) {
    return KeyEffect.CellAccess.ofRead(access.key(), access.keyType(), access.field(), cell);
  }

  private static List<Observation> listObservations(List<RedisEvent> commands) {
    return commands.stream()
        .flatMap(
            command ->
                command.findEffectsWithPreImage().stream()
                    .map(effect -> new Observation(command, effect)))
        .toList();
  }

  private static Map<DatabaseKey, List<Observation>> groupByKey(List<Observation> observations) {
    return observations.stream()
        .collect(
            Collectors.groupingBy(Observation::getKey, LinkedHashMap::new, Collectors.toList()));
  }

  private record Observation(RedisEvent command, KeyEffect effect) {
    DatabaseKey getKey() {
      return command.qualifyKey(effect.key());
    }

    boolean isWrite() {
      return RedisClassifier.isWrite(effect);
    }
  }
}
