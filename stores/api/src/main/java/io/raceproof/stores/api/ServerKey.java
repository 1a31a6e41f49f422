package io.raceproof.stores.api;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.SandboxException;

/** An address without its DNS names. */
record ServerKey(Protocol protocol, String host, int port) {
  static ServerKey of(StoreAddress address) {
    return new ServerKey(address.protocol(), address.host(), address.port());
  }

  static ServerKey of(Operation operation) {
    try {
      return of(StoreDrivers.getDriver(operation.protocol()).getAddress(operation));
    } catch (FormatException missingAddress) {
      throw new SandboxException(
          "an operation on "
              + operation.target()
              + " lacks the store's address, which only the agent records",
          "attach the agent to each service of the race");
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
