package com.woodvale.platform;

import com.woodvale.store.ClientLibrary;
import java.util.random.RandomGenerator;

/**
 * The properties of a flow that vary with the seed. None changes whether the flow is correct.
 *
 * @param hopCount the number of services that {@link Shop#consultPeers} passes through
 */
public record Traits(
    int hopCount,
    ClientLibrary client,
    boolean logsSlowCommands,
    ValueEncoding encoding,
    KeyStyle keyStyle,
    ResponseStyle responseStyle,
    QueueKind queueKind,
    Bookkeeping bookkeeping) {
  public static final Traits PLAIN =
      new Traits(
          0,
          ClientLibrary.JEDIS,
          false,
          ValueEncoding.JSON,
          KeyStyle.COLON,
          ResponseStyle.STATUS_CODE,
          QueueKind.LIST,
          Bookkeeping.NONE);
  private static final int MAX_HOP_COUNT = 3;

  public static Traits generate(RandomGenerator random) {
    return new Traits(
        random.nextInt(MAX_HOP_COUNT + 1),
        chooseValue(random, ClientLibrary.values()),
        random.nextBoolean(),
        chooseValue(random, ValueEncoding.values()),
        chooseValue(random, KeyStyle.values()),
        chooseValue(random, ResponseStyle.values()),
        chooseValue(random, QueueKind.values()),
        chooseValue(random, Bookkeeping.values()));
  }

  private static <T> T chooseValue(RandomGenerator random, T[] values) {
    return values[random.nextInt(values.length)];
  }
}
