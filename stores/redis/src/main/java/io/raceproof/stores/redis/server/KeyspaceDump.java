package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * All keys of a server in its own serialization, which keeps what a snapshot omits: the order of a
 * hash's fields, and a stream's ids and consumer groups.
 */
record KeyspaceDump(List<Entry> entries) {
  /**
   * {@code expiryEpochMillis} is the server's real one, which encodes the frozen time to live, or 0
   * for a key that does not expire.
   */
  record Entry(DatabaseKey key, Bytes payload, long expiryEpochMillis) {}

  static KeyspaceDump readFrom(RedisServer server) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (DatabaseKey key : server.listKeys()) {
      long ttlMillis = server.executeOnKey("PTTL", key).asLong();
      long expiryEpochMillis = ttlMillis > 0 ? System.currentTimeMillis() + ttlMillis : 0;
      RedisValue payload = server.executeOnKey("DUMP", key);
      if (!payload.isNil()) {
        entries.add(new Entry(key, payload.asBytes(), expiryEpochMillis));
      }
    }
    return new KeyspaceDump(entries);
  }

  /** Replaces all keys of {@code server}. */
  void writeTo(RedisServer server) throws IOException {
    server.executeCommand(0, RedisCommand.of("FLUSHALL"));
    for (Entry entry : entries) {
      server.executeOnKey("RESTORE", entry.key, entry.expiryEpochMillis, entry.payload, "ABSTTL");
    }
  }
}
