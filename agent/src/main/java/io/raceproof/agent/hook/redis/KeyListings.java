package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.Task;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the pattern of a KEYS or SCAN a resource, like a SQL predicate. The listing reads it, and
 * the same task writes it by creating a matching key, so that two check-then-create tasks conflict.
 * Thread-safe.
 */
final class KeyListings {
  private static final WeakIdentityMap<Task, Bytes> LATEST_PATTERNS = new WeakIdentityMap<>();

  /** Spares processes that list no keys a lookup for each command. */
  private static volatile boolean anyListed;

  private KeyListings() {}

  /** Returns the pattern of the latest listing by {@code task}, which may be {@code command}. */
  static @Nullable Bytes trackPattern(Task task, @Nullable RedisCommand command) {
    Bytes pattern = command == null ? null : findPattern(command);
    if (pattern != null) {
      anyListed = true;
      LATEST_PATTERNS.put(task, pattern);
    }
    return anyListed ? LATEST_PATTERNS.get(task) : null;
  }

  /** Returns the {@code accesses} of {@code request}, followed by those to {@code pattern}. */
  static List<Access> addAccesses(Resource pattern, RedisRequest request, List<Access> accesses) {
    List<Access> extended = new ArrayList<>(accesses);
    if (!request.transaction() && findPattern(request.commands().get(0)) != null) {
      extended.add(
          new Access(pattern, AccessType.READ, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN));
    }
    Glob glob = new Glob(pattern.key());
    accesses.stream()
        .filter(access -> access.type() == AccessType.WRITE || access.type() == AccessType.CLAIM)
        .map(access -> access.resource().key())
        .filter(glob::matches)
        .distinct()
        .map(key -> new Resource(pattern.store(), pattern.key(), key))
        .forEach(
            match ->
                extended.add(
                    new Access(
                        match, AccessType.WRITE, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN)));
    return extended;
  }

  private static @Nullable Bytes findPattern(RedisCommand command) {
    int index =
        switch (command.name()) {
          case "KEYS" -> 0;
          case "SCAN" -> command.hasKeyword("MATCH", 1) ? command.findKeyword("MATCH", 1) + 1 : -1;
          default -> -1;
        };
    return index >= 0 && index < command.arguments().size() ? command.getArgument(index) : null;
  }
}
