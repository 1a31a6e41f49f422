package com.woodvale.harness;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports below 16384, which keeps them out of the ephemeral range. */
public final class FreePorts {
  public static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 16_384;
  private static final int MAX_ATTEMPTS = 200;
  private static final int BLOCK_SIZE = 16;

  /** A UDP socket on the first port of a block is the lock of its TCP ports. */
  private static final List<DatagramSocket> LOCKS = new CopyOnWriteArrayList<>();

  private FreePorts() {}

  /**
   * Returns the first of {@code count} consecutive ports that are free on loopback now, and that no
   * other fleet command chooses while this one runs.
   */
  public static int findRange(int count) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS && count < END_PORT - FIRST_PORT; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - count);
      if (reserveRange(basePort, count)) {
        return basePort;
      }
    }
    throw new IllegalStateException(
        "found no "
            + count
            + " consecutive free ports from "
            + FIRST_PORT
            + " to "
            + END_PORT
            + "; set --base-port");
  }

  private static boolean reserveRange(int basePort, int count) {
    List<DatagramSocket> locks = new ArrayList<>();
    try {
      for (int port = basePort - basePort % BLOCK_SIZE;
          port < basePort + count;
          port += BLOCK_SIZE) {
        locks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      // A probe binds its port, which would fail the server of a command that holds the lock.
      if (IntStream.range(basePort, basePort + count).allMatch(FreePorts::isFree)) {
        LOCKS.addAll(locks);
        return true;
      }
    } catch (IOException reserved) {
      // Another command holds a block of this range.
    }
    locks.forEach(DatagramSocket::close);
    return false;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
