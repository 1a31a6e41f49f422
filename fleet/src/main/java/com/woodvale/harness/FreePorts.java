package com.woodvale.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports below 16384, which keeps them out of the ephemeral range. */
public final class FreePorts {
  public static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 16_384;
  private static final int MAX_ATTEMPTS = 200;

  private FreePorts() {}

  /** Returns the first of {@code count} consecutive ports that are free on loopback now. */
  public static int findRange(int count) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS && count < END_PORT - FIRST_PORT; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - count);
      if (IntStream.range(basePort, basePort + count).allMatch(FreePorts::isFree)) {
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

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
