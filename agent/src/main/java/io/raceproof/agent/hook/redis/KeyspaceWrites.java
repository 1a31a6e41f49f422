package io.raceproof.agent.hook.redis;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisIdentity;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a command that may delete any key, and names none, a write of the pattern {@code *}. Its
 * job is then a possible repair of each key in that database.
 */
final class KeyspaceWrites {
  /** The default of the server's setting {@code databases}. */
  private static final int DATABASE_COUNT = 16;

  private KeyspaceWrites() {}

  static boolean isFlush(RedisCommand command) {
    return command.name().startsWith("FLUSH") || command.name().equals("SWAPDB");
  }

  /**
   * {@code command} is a flush, or a script that selects keys. A request's script has no such
   * write, which would make all of its runs conflict.
   */
  static List<Access> listAccesses(String store, RedisCommand command, boolean insideJob) {
    Stream<String> stores =
        switch (command.name()) {
          case "FLUSHDB" -> Stream.of(store);
          case "FLUSHALL", "SWAPDB" ->
              Stream.concat(Stream.of(store), streamDatabases(store)).distinct();
          default -> insideJob ? Stream.of(store) : Stream.empty();
        };
    return stores.map(each -> Access.of(new Resource(each, "*", ""), AccessType.DELETE)).toList();
  }

  private static Stream<String> streamDatabases(String store) {
    String server = RedisIdentity.valueOf(store).server();
    return IntStream.range(0, DATABASE_COUNT)
        .mapToObj(index -> new RedisIdentity(server, index).toString());
  }
}
