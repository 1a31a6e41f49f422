package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisIdentity;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a command that may delete any key, and names none, a write of the pattern {@code *}. Its
 * job or request is then a possible repair of each key in that database.
 */
final class KeyspaceWrites {
  /** The default of the server's setting {@code databases}. */
  private static final int DATABASE_COUNT = 16;

  /** Follows the script and the count of its keys. */
  private static final int FIRST_SCRIPT_ARGUMENT_INDEX = 2;

  private KeyspaceWrites() {}

  static boolean isFlush(RedisCommand command) {
    return command.name().startsWith("FLUSH") || command.name().equals("SWAPDB");
  }

  /** {@code command} is a flush, or a job's script that selects keys. */
  static List<Access> listAccesses(String store, RedisCommand command) {
    Stream<String> stores =
        switch (command.name()) {
          case "FLUSHDB" -> Stream.of(store);
          case "FLUSHALL", "SWAPDB" ->
              Stream.concat(Stream.of(store), streamDatabases(store)).distinct();
          default -> Stream.of(store);
        };
    return stores.map(each -> Access.of(new Resource(each, "*", ""), AccessType.DELETE)).toList();
  }

  /**
   * {@code script} selects and deletes keys for a request or delivery. It deletes the patterns
   * among its arguments or, without arguments, any key. A write of {@code *} by a script that takes
   * an id would make all of its runs conflict.
   */
  static List<Access> listScriptDeletions(
      String store, RedisCommand script, UnaryOperator<Bytes> keyRedactor) {
    if (script.arguments().size() <= FIRST_SCRIPT_ARGUMENT_INDEX) {
      return listAccesses(store, script);
    }
    return script.arguments().stream()
        .skip(FIRST_SCRIPT_ARGUMENT_INDEX)
        .map(argument -> RedisClassifier.createResource(store, keyRedactor.apply(argument)))
        .filter(Resource::isPattern)
        .map(pattern -> Access.of(pattern, AccessType.DELETE))
        .toList();
  }

  private static Stream<String> streamDatabases(String store) {
    String server = RedisIdentity.valueOf(store).server();
    return IntStream.range(0, DATABASE_COUNT)
        .mapToObj(index -> new RedisIdentity(server, index).toString());
  }
}
