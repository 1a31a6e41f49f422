package io.raceproof.protocol.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Chooses ports for servers that must know their port before they start. */
public final class LoopbackPorts {
  private LoopbackPorts() {}

  /** Returns an unbound TCP port. It is not reserved, so another process may bind it first. */
  public static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
