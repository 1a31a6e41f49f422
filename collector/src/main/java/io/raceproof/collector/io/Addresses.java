package io.raceproof.collector.io;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Parses {@code host:port}. */
public final class Addresses {
  private Addresses() {}

  /** Resolves {@code address}, which may block on DNS. */
  public static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
    if (!address.matches("\\S+:\\d{1,5}")) {
      throw new IllegalArgumentException("address '" + address + "' is not host:port");
    }
    int separatorIndex = address.lastIndexOf(':');
    return new InetSocketAddress(
        InetAddress.getAllByName(address.substring(0, separatorIndex))[0],
        Integer.parseInt(address.substring(separatorIndex + 1)));
  }
}
