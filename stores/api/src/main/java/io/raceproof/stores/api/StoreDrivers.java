package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** The kinds of store on the class path. */
public final class StoreDrivers {
  private static final List<StoreDriver> DRIVERS =
      ServiceLoader.load(StoreDriver.class).stream().map(ServiceLoader.Provider::get).toList();

  private StoreDrivers() {}

  public static boolean isBroadcast(Event delivery) {
    return findDriver(delivery.operation().protocol()).orElseThrow().isBroadcast(delivery);
  }

  /** Returns the driver for {@code protocol}, or empty if that is not a store's protocol. */
  public static Optional<StoreDriver> findDriver(Protocol protocol) {
    return DRIVERS.stream().filter(driver -> driver.getProtocol() == protocol).findFirst();
  }

  /** As {@link StoreDriver#getPattern}, by the driver of the store that holds {@code key}. */
  public static String getPattern(Resource key) {
    return DRIVERS.stream()
        .filter(driver -> driver.ownsKey(key))
        .findFirst()
        .map(driver -> driver.getPattern(key))
        .orElseGet(() -> KeyPattern.inferPattern(key.key()));
  }

  static StoreDriver getDriver(Protocol protocol) {
    return findDriver(protocol)
        .orElseThrow(
            () -> new IllegalArgumentException("no store driver for protocol " + protocol));
  }
}
