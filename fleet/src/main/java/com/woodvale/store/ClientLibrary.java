package com.woodvale.store;

import com.woodvale.util.Address;

/** The Redis client API that a flow uses. */
public enum ClientLibrary {
  JEDIS,
  LETTUCE_SYNC,
  LETTUCE_ASYNC;

  /** Opens and closes one connection, which loads and initializes the library. */
  public void checkConnection(Address address) {
    connect(address).close();
  }

  RedisConnection connect(Address address) {
    return this == JEDIS
        ? new JedisConnection(address)
        : new LettuceConnection(address, this == LETTUCE_ASYNC);
  }
}
