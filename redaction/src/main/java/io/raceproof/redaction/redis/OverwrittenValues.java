package io.raceproof.redaction.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.RandomWords;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Only the agent reads what a blind write overwrites, and the entry that named a token in it has
 * ended.
 */
public final class OverwrittenValues {
  private OverwrittenValues() {}

  /** Whether redaction has left a random word of {@code preImage} that {@code request} discards. */
  public static boolean mayHoldToken(
      RedisRequest request, RedisValue preImage, RedisValue redactedPreImage) {
    RedisCommand command = request.commands().get(0);
    if (preImage.isNil() || !PreImageProbe.isBlindWrite(command)) {
      return false;
    }
    Set<String> words = collectWords(preImage.flattenLeaves());
    if (!words.isEmpty()) {
      words.retainAll(collectWords(redactedPreImage.flattenLeaves()));
      words.removeAll(collectWords(command.arguments()));
    }
    return !words.isEmpty();
  }

  private static Set<String> collectWords(List<Bytes> values) {
    Set<String> words = new HashSet<>();
    values.forEach(value -> RandomWords.collectWords(value.unwrap(), words));
    return words;
  }
}
