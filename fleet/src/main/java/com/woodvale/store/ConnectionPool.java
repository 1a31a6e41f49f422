package com.woodvale.store;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * The idle connections to one shard. Thread-safe; it connects on demand and never blocks a
 * borrower.
 */
final class ConnectionPool {
  private final Queue<RedisConnection> idleConnections = new ConcurrentLinkedQueue<>();
  private final Supplier<RedisConnection> connector;

  ConnectionPool(Supplier<RedisConnection> connector) {
    this.connector = connector;
  }

  Lease borrowConnection() {
    RedisConnection connection = idleConnections.poll();
    return new Lease(connection != null ? connection : connector.get());
  }

  /**
   * A borrowed connection. Unless marked reusable, its protocol state is unknown and it is closed.
   */
  final class Lease implements AutoCloseable {
    final RedisConnection connection;
    private boolean isReusable;

    private Lease(RedisConnection connection) {
      this.connection = connection;
    }

    void markReusable() {
      isReusable = true;
    }

    @Override
    public void close() {
      if (isReusable) {
        idleConnections.add(connection);
      } else {
        connection.close();
      }
    }
  }
}
