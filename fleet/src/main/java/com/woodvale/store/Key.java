package com.woodvale.store;

/**
 * A Redis key. Keys with equal {@code shardHash} are on one shard, so a command may combine them.
 */
public record Key(String name, int shardHash) {
  @Override
  public String toString() {
    return name;
  }
}
