package io.raceproof.stores.api;

import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;

/** An address without its DNS names. */
record ServerKey(Protocol protocol, String host, int port) {
  static ServerKey of(StoreAddress address) {
    return new ServerKey(address.protocol(), address.host(), address.port());
  }

  static ServerKey of(Operation operation) {
    return of(StoreDrivers.getDriver(operation.protocol()).getAddress(operation));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
