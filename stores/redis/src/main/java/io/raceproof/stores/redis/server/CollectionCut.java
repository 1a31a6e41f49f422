package io.raceproof.stores.redis.server;

import io.raceproof.stores.api.RecordedTimes;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisClassifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the seed of a list, set or sorted set to one instant. Two requests that each pop an element
 * prove that both existed together only if the second pop ended while the first request still held
 * its element. After that, any request may have returned or replaced it, as with a mutex's token.
 * Immutable.
 */
final class CollectionCut {
  private final Map<DatabaseKey, Hold> holds = new HashMap<>();

  /**
   * The first pop from a key, and the earliest time at which its element may have been returned.
   *
   * @param large whether the pop's pre-image has a size but no content, so that later pops only
   *     name elements that are known to exist
   */
  private record Hold(RedisEvent pop, long endMicros, boolean large) {}

  /** {@code commands} are in execution order. */
  CollectionCut(List<RedisEvent> commands) {
    for (int index = 0; index < commands.size(); index++) {
      RedisEvent pop = commands.get(index);
      for (DatabaseKey key : listPoppedKeys(pop)) {
        if (!holds.containsKey(key)) {
          holds.put(
              key,
              new Hold(
                  pop,
                  findReleaseMicros(key, commands.subList(index, commands.size())),
                  PreImageProbe.isTruncated(pop.hints().preImage(), key.name())));
        }
      }
    }
  }

  boolean isPopped(DatabaseKey key) {
    return holds.containsKey(key);
  }

  /** Whether {@code command} may have had {@code effect} after the instant of its key's seed. */
  boolean excludes(RedisEvent command, KeyEffect effect) {
    Hold hold = holds.get(command.qualifyKey(effect.key()));
    return hold != null
        && !hold.large
        && command.getTraceId() != hold.pop.getTraceId()
        && command.estimateExecutionMicros() >= hold.pop.estimateExecutionMicros()
        && RecordedTimes.getLatestEndMicros(command.event(), hold.pop.event()) >= hold.endMicros;
  }

  /**
   * Returns the start of the popping trace's next addition to {@code key}, or else of its last
   * command.
   */
  private static long findReleaseMicros(DatabaseKey key, List<RedisEvent> fromPop) {
    List<RedisEvent> own =
        fromPop.stream()
            .filter(command -> command.getTraceId() == fromPop.get(0).getTraceId())
            .toList();
    return own.stream()
        .filter(
            command ->
                !listPoppedKeys(command).contains(key) && listWrittenKeys(command).contains(key))
        .findFirst()
        .orElse(own.get(own.size() - 1))
        .event()
        .position()
        .startMicros();
  }

  private static List<DatabaseKey> listWrittenKeys(RedisEvent command) {
    return command.findEffects().stream()
        .filter(RedisClassifier::isWrite)
        .map(effect -> command.qualifyKey(effect.key()))
        .toList();
  }

  private static List<DatabaseKey> listPoppedKeys(RedisEvent command) {
    return command.findEffects().stream()
        .filter(RedisClassifier::isPop)
        .map(effect -> command.qualifyKey(effect.key()))
        .toList();
  }
}
