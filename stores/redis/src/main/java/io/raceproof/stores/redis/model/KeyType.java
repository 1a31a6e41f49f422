package io.raceproof.stores.redis.model;

/** The data type that a command expects its key to have. */
public enum KeyType {
  /** The command accepts every type. */
  ANY,
  STRING,
  HASH,
  SET,
  ZSET,
  LIST,
  STREAM
}
