package io.raceproof.system;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;

/**
 * TCP ports that no concurrent test uses. A UDP socket on the first port is the lock, so a killed
 * test releases it.
 */
final class PortRange implements AutoCloseable {
  private static final int FIRST_PORT = Integer.getInteger("test.base.port", 20_000);
  private static final int PORT_COUNT = 110;
  private static final int RANGE_COUNT = 100;

  private final DatagramSocket lock;

  private PortRange(DatagramSocket lock) {
    this.lock = lock;
  }

  static PortRange reserveRange() {
    for (int index = 0; index < RANGE_COUNT; index++) {
      try {
        return new PortRange(
            new DatagramSocket(FIRST_PORT + index * PORT_COUNT, InetAddress.getLoopbackAddress()));
      } catch (SocketException reserved) {
        // Another test holds this range.
      }
    }
    throw new IllegalStateException(
        "all " + RANGE_COUNT + " port ranges from " + FIRST_PORT + " are reserved");
  }

  int getBasePort() {
    return lock.getLocalPort();
  }

  @Override
  public void close() {
    lock.close();
  }
}
