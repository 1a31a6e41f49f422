package com.woodvale.store;

import java.time.Duration;
import java.util.List;

/**
 * One connection, used by one thread at a time. A reply is flattened to its scalars; nil
 * contributes none.
 */
interface RedisConnection {
  Duration TIMEOUT = Duration.ofSeconds(60);

  List<String> execute(RedisCommand command);

  /** Sends all commands before it reads any reply. */
  void executePipeline(List<RedisCommand> commands);

  /** Runs the commands in MULTI/EXEC. Returns false if a watched key had changed. */
  boolean executeTransaction(List<RedisCommand> commands);

  void close();
}
