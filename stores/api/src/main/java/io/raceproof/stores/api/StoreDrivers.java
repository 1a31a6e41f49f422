package io.raceproof.stores.api;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The kinds of store and broker on the class path. */
public final class StoreDrivers {
  private static final List<ServerDriver> DRIVERS =
      ServiceLoader.load(ServerDriver.class).stream().map(ServiceLoader.Provider::get).toList();

  private static final Map<Protocol, ServerDriver> DRIVERS_BY_PROTOCOL =
      DRIVERS.stream().collect(Collectors.toMap(ServerDriver::getProtocol, driver -> driver));

  private StoreDrivers() {}

  /** Returns the driver for {@code protocol}, or empty if that is no store's or broker's. */
  public static Optional<ServerDriver> findDriver(Protocol protocol) {
    return Optional.ofNullable(DRIVERS_BY_PROTOCOL.get(protocol));
  }

  /**
   * Returns the protocol of the driver that {@linkplain ServerDriver#recognizesClient recognizes}
   * {@code prefix}.
   */
  public static Optional<Protocol> findProtocol(byte[] prefix) {
    return DRIVERS.stream()
        .filter(driver -> driver.recognizesClient(prefix))
        .map(ServerDriver::getProtocol)
        .findFirst();
  }

  public static Optional<StoreDriver> findStoreDriver(Protocol protocol) {
    return findDriver(protocol).filter(StoreDriver.class::isInstance).map(StoreDriver.class::cast);
  }

  /** Returns the driver of a publish or a delivery. */
  public static BrokerDriver getBrokerDriver(Event message) {
    return (BrokerDriver) getDriver(message.operation().protocol());
  }

  /**
   * Whether {@code live} repeats {@code recorded} among other commands. A cluster's client splits a
   * batch by node in production, but the sandbox has one node.
   */
  public static boolean isMergedBatch(Event live, Event recorded) {
    Protocol protocol = recorded.operation().protocol();
    return live.kind() == EventKind.COMMAND
        && recorded.kind() == EventKind.COMMAND
        && live.operation().protocol() == protocol
        && live.position().traceId() == recorded.position().traceId()
        && live.site().id() == recorded.site().id()
        && findDriver(protocol)
            .filter(driver -> driver.includesCommands(live, recorded))
            .isPresent();
  }

  public static boolean isBroadcast(Event delivery) {
    return getBrokerDriver(delivery).isBroadcast(delivery);
  }

  /** As {@link StoreDriver#getPattern}, by the driver of the store that holds {@code key}. */
  public static String getPattern(Resource key) {
    return streamStoreDrivers()
        .filter(driver -> driver.ownsKey(key))
        .findFirst()
        .map(driver -> driver.getPattern(key))
        .orElseGet(() -> KeyPattern.inferPattern(key.key()));
  }

  static Stream<StoreDriver> streamStoreDrivers() {
    return DRIVERS.stream().filter(StoreDriver.class::isInstance).map(StoreDriver.class::cast);
  }

  static ServerDriver getDriver(Protocol protocol) {
    return findDriver(protocol)
        .orElseThrow(() -> new IllegalArgumentException("no driver for protocol " + protocol));
  }
}
