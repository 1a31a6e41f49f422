package io.raceproof.protocol.redis;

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
