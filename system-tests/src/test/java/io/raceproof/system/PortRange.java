package io.raceproof.system;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.stream.IntStream;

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
        PortRange range =
            new PortRange(
                new DatagramSocket(
                    FIRST_PORT + index * PORT_COUNT, InetAddress.getLoopbackAddress()));
        if (IntStream.range(0, PORT_COUNT)
            .allMatch(offset -> isFree(range.getBasePort() + offset))) {
          return range;
        }
        range.close();
      } catch (SocketException reserved) {
        // Another test holds this range.
      }
    }
    throw new IllegalStateException(
        "all " + RANGE_COUNT + " port ranges from " + FIRST_PORT + " are reserved");
  }

  /** A program that takes no lock, or a killed test's orphan, may listen on {@code port}. */
  private static boolean isFree(int port) {
    try (ServerSocket ignored = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException bound) {
      return false;
    }
  }

  int getBasePort() {
    return lock.getLocalPort();
  }

  @Override
  public void close() {
    lock.close();
  }
}
