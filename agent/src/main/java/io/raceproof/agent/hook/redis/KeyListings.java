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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the pattern of a KEYS or SCAN a resource, like a SQL predicate. The listing reads it, and
 * the same task writes it by creating a matching key, so that two check-then-create tasks conflict.
 * The trace's other tasks do not know the pattern, so they write the patterns {@code PREFIX:*} of
 * the keys that they create. Thread-safe.
 */
final class KeyListings {
  private static final WeakIdentityMap<Task, Bytes> LATEST_PATTERNS = new WeakIdentityMap<>();

  private static final int MAX_PREFIX_COUNT = 6;

  /** Spares processes that list no keys a lookup for each command. */
  private static volatile boolean anyListed;

  private KeyListings() {}

  /** Returns the pattern of the latest listing by {@code task}, which may be {@code command}. */
  static @Nullable Bytes trackPattern(Task task, @Nullable RedisCommand command) {
    Bytes pattern = command == null ? null : findPattern(command);
    if (pattern != null) {
      anyListed = true;
      task.markKeysListed();
      LATEST_PATTERNS.put(task, pattern);
    }
    return anyListed ? LATEST_PATTERNS.get(task) : null;
  }

  /**
   * Returns the accesses of {@code request} to patterns, given its {@code accesses} to keys. {@code
   * pattern} is null if another task made the listing.
   */
  static List<Access> listAccesses(
      @Nullable Resource pattern, RedisRequest request, List<Access> accesses) {
    List<Access> patternAccesses = new ArrayList<>();
    if (pattern != null
        && !request.transaction()
        && findPattern(request.commands().get(0)) != null) {
      patternAccesses.add(Access.of(pattern, AccessType.READ));
    }
    Glob glob = pattern == null ? null : new Glob(pattern.key());
    for (Resource key :
        accesses.stream()
            .filter(KeyListings::mayCreateKey)
            .map(access -> access.resource().withoutField())
            .distinct()
            .toList()) {
      if (pattern == null) {
        listPrefixPatterns(key.key())
            .forEach(prefix -> patternAccesses.add(createWrite(prefix, key)));
      } else if (Objects.requireNonNull(glob).matches(key.key())) {
        patternAccesses.add(createWrite(pattern.key(), key));
      }
    }
    return patternAccesses;
  }

  private static boolean mayCreateKey(Access access) {
    return access.type().isWrite()
        && access.type() != AccessType.DELETE
        && access.after().kind() != ValueSummary.Kind.ABSENT
        && !access.resource().hasSyntheticField();
  }

  private static List<String> listPrefixPatterns(String key) {
    List<String> patterns = new ArrayList<>();
    for (int index = key.indexOf(':');
        index >= 0 && patterns.size() < MAX_PREFIX_COUNT;
        index = key.indexOf(':', index + 1)) {
      patterns.add(key.substring(0, index + 1) + "*");
    }
    return patterns;
  }

  private static Access createWrite(String pattern, Resource key) {
    return Access.of(new Resource(key.store(), pattern, key.key()), AccessType.WRITE);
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
