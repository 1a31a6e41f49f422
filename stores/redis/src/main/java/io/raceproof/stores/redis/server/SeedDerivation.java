package io.raceproof.stores.redis.server;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.api.RecordedTimes;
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
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
    groupByKey(observations)
        .values()
        .forEach(group -> derivation.applyLastAttempt(group.get(0), observations));
    groupByKey(observations).values().forEach(derivation::applyOverlappingPushes);
    groupByKey(observations).values().forEach(derivation::applyOverlappingIncrements);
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

  /**
   * A request that keeps undoing and repeating the increment {@code first} waits for a holder,
   * which may be outside the replay. As for a contended claim, the cut is at its last attempt.
   */
  private void applyLastAttempt(Observation first, List<Observation> observations) {
    if (!first.incrementsCellOf(first)) {
      return;
    }
    List<Observation> increments =
        observations.stream()
            .dropWhile(observation -> !observation.equals(first))
            .filter(observation -> observation.command.getTraceId() == first.command.getTraceId())
            .takeWhile(observation -> observation.incrementsCellOf(first))
            .toList();
    int index = 0;
    while (index + 2 < increments.size()
        && increments.get(index + 1).revertsIncrementOf(first)
        && increments.get(index + 2).repeatsCommandOf(first)) {
      index += 2;
    }
    if (index > 0
        && increments.get(index).effect instanceof KeyEffect.CellAccess last
        && haveOthersNoNetEffect(first, observations)
        && haveOthersNoNetEffect(
            first, observations.subList(0, observations.indexOf(increments.get(index))))) {
      getHistory(first.getKey()).applyEffect(convertToRead(last, last.before()));
    }
  }

  /** Of a list's first pushes that overlap in time, the one with the smallest reply ran first. */
  private void applyOverlappingPushes(List<Observation> observations) {
    Observation first = observations.get(0);
    streamOverlappingWrites(observations, write -> write.effect instanceof KeyEffect.ListPush)
        .map(observation -> (KeyEffect.ListPush) observation.effect)
        .flatMapToLong(push -> push.sizeAfter().stream().map(size -> size - push.elements().size()))
        .min()
        .ifPresent(getHistory(first.getKey())::observeSizeBeforePush);
  }

  /** As {@link #applyOverlappingPushes}, for a counter's first increments in one direction. */
  private void applyOverlappingIncrements(List<Observation> observations) {
    Observation first = observations.get(0);
    int sign = Long.signum(first.computeDelta());
    streamOverlappingWrites(
            observations,
            write ->
                sign != 0
                    && write.incrementsCellOf(first)
                    && Long.signum(write.computeDelta()) == sign)
        .map(observation -> (KeyEffect.CellAccess) observation.effect)
        .min(
            Comparator.comparingLong(
                access -> sign * Long.parseLong(access.before().value().toUtf8())))
        .ifPresent(
            access ->
                getHistory(first.getKey()).applyEffect(convertToRead(access, access.before())));
  }

  /** Streams the leading {@code selected} writes of one key that may have preceded the first. */
  private static Stream<Observation> streamOverlappingWrites(
      List<Observation> observations, Predicate<Observation> selected) {
    return observations.stream()
        .filter(
            observation ->
                !(observation.effect instanceof KeyEffect.Publication
                    || observation.effect instanceof KeyEffect.TtlWrite))
        .takeWhile(selected)
        .filter(observation -> observation.mayStartBeforeEndOf(observations.get(0)));
  }

  /** A replayed actor repeats its own change, so the seed must not contain it. */
  private static boolean haveOthersNoNetEffect(Observation first, List<Observation> observations) {
    List<Observation> writes =
        observations.stream()
            .filter(other -> other.command.getTraceId() != first.command.getTraceId())
            .filter(other -> other.getKey().equals(first.getKey()) && other.isWrite())
            .toList();
    return writes.stream()
            .allMatch(write -> write.incrementsCellOf(first) && write.computeDelta() != 0)
        && writes.stream().mapToLong(Observation::computeDelta).sum() == 0;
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

    boolean mayStartBeforeEndOf(Observation other) {
      return command.event().position().startMicros()
          <= RecordedTimes.getLatestEndMicros(other.command.event(), command.event());
    }

    boolean incrementsCellOf(Observation other) {
      return effect instanceof KeyEffect.CellAccess access
          && access.type() == AccessType.INCREMENT
          && getKey().equals(other.getKey())
          && other.effect instanceof KeyEffect.CellAccess otherAccess
          && Objects.equals(access.field(), otherAccess.field());
    }

    boolean repeatsCommandOf(Observation other) {
      return command.event().site().equals(other.command.event().site())
          && command
              .event()
              .operation()
              .request()
              .equals(other.command.event().operation().request());
    }

    boolean revertsIncrementOf(Observation other) {
      return computeDelta() != 0 && computeDelta() == -other.computeDelta();
    }

    /** Returns 0 unless the cell holds a known integer before and after. */
    private long computeDelta() {
      try {
        return effect instanceof KeyEffect.CellAccess access
            ? Long.parseLong(access.after().value().toUtf8())
                - Long.parseLong(access.before().value().toUtf8())
            : 0;
      } catch (NumberFormatException e) {
        return 0;
      }
    }

    boolean isWrite() {
      return RedisClassifier.isWrite(effect);
    }
  }
}
