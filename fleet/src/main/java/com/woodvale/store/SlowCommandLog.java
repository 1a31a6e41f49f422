package com.woodvale.store;

import java.util.List;

/**
 * A decorator that logs slow commands. It adds a shared stack frame and two clock reads to each
 * access.
 */
record SlowCommandLog(RedisConnection delegate) implements RedisConnection {
  private static final long THRESHOLD_MILLIS = 5000;

  @Override
  public List<String> execute(RedisCommand command) {
    long startMillis = System.currentTimeMillis();
    List<String> reply = delegate.execute(command);
    long elapsedMillis = System.currentTimeMillis() - startMillis;
    if (elapsedMillis > THRESHOLD_MILLIS) {
      System.err.println(command.name() + " took " + elapsedMillis + " ms");
    }
    return reply;
  }

  @Override
  public void executePipeline(List<RedisCommand> commands) {
    delegate.executePipeline(commands);
  }

  @Override
  public boolean executeTransaction(List<RedisCommand> commands) {
    return delegate.executeTransaction(commands);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
